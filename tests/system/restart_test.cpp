#include <poll.h>

#include <csignal>

#include "lab/source/transport_stream.h"
#include "origin/archive/archive_chunk.h"
#include "origin/archive/high_water.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/notes.h"
#include "tests/system/fake_clock.h"
#include "tests/system/stage.h"

namespace mixcast::testing {
namespace {

namespace fs = std::filesystem;

// A running origin may rename a draft between its listing and its copy. A backup tool skips such a file too.
void back_up(const fs::path& folder, const fs::path& backup) {
  fs::create_directory(backup);
  for (const fs::directory_entry& entry : fs::directory_iterator{folder}) {
    std::error_code error;
    if (entry.is_regular_file(error)) fs::copy_file(entry.path(), backup / entry.path().filename(), error);
    EXPECT_TRUE(!error || error == std::errc::no_such_file_or_directory) << error.message();
  }
}

bool says(const Program& program, std::string_view words) {
  return program.errors().find(words) != std::string::npos;
}

class OriginRestart : public Stage {
 protected:
  // `meanwhile` happens while the origin is down.
  void restart(const std::function<void()>& meanwhile, const lab::Command& wrapper = {},
               int list_status = 0) {
    Program& viewer = start_viewer();
    ASSERT_TRUE(plays(viewer, 10));
    first.signal(SIGKILL);
    ASSERT_TRUE(first.wait());
    meanwhile();

    Program& second = start_origin(wrapper);
    ASSERT_TRUE(run_until([&] {
      const auto lines = second.events("published");
      return !lines.empty() && viewer.events("played").back()["segment"] >= lines[0]["segment"];
    })) << second.errors();
    end_input();

    EXPECT_EQ(viewer.wait(), 0);
    EXPECT_GT(second.events("published")[0]["segment"], first.events("published").back()["segment"]);
    expect_exact(viewer, viewer.output());
    expect_archived(second, list_status);
  }

  [[nodiscard]] std::optional<int> export_status() const {
    return Program{{"archive", "export", "--data", data}}.wait();
  }

  Program& first = start_origin();
};

TEST_F(OriginRestart, WithItsDisk) {
  restart([] {});
  expect_archived(first);
}

TEST_F(OriginRestart, WithAnOldDisk) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  back_up(data, scratch / "old");
  restart(
      [&] {
        fs::remove_all(data);
        fs::rename(scratch / "old", data);
      },
      {}, 1);
  Program exported{{"archive", "export", "--data", data}};
  EXPECT_EQ(exported.wait(), 1);
  EXPECT_TRUE(says(exported, "are missing")) << exported.errors();
  Program accepted{{"archive", "export", "--data", data, "--accept-holes"}};
  EXPECT_EQ(accepted.wait(), 0);
  EXPECT_TRUE(says(accepted, "are missing")) << accepted.errors();
  EXPECT_TRUE(exported.output() == accepted.output());
}

TEST_F(OriginRestart, WithAnOldDiskAndAnOldMarkATrackerKnowsWhatIsMissing) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  back_up(data, scratch / "old");
  fs::copy(scratch / "key.used", scratch / "old.used");
  run_for(2s);
  restart(
      [&] {
        fs::remove_all(data);
        fs::rename(scratch / "old", data);
        fs::rename(scratch / "old.used", scratch / "key.used");
      },
      {}, 1);
  Program exported{{"archive", "export", "--data", data}};
  EXPECT_EQ(exported.wait(), 1);
  EXPECT_TRUE(says(exported, "are missing")) << exported.errors();
}

TEST_F(OriginRestart, WithAnOldDiskAndAnOldMarkAViewerKnowsWhatIsMissing) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  first.signal(SIGTERM);
  ASSERT_TRUE(first.wait());
  fs::copy(scratch / "key.used", scratch / "old.used");
  back_up(data, scratch / "old");
  Program& lost = start_origin();
  Program& viewer = start_viewer();
  ASSERT_TRUE(plays(viewer, 10));
  lost.signal(SIGKILL);
  ASSERT_TRUE(lost.wait());
  tracker.reset();
  fs::remove_all(data);
  fs::rename(scratch / "old", data);
  fs::rename(scratch / "old.used", scratch / "key.used");

  Program& second = start_origin();
  ASSERT_TRUE(run_until([&] { return !second.events("published").empty(); }));
  Program exported{{"archive", "export", "--data", data}};
  EXPECT_EQ(exported.wait(), 1);
  EXPECT_TRUE(says(exported, "are missing")) << exported.errors();
}

TEST_F(OriginRestart, AViewerThatWasPausedMeanwhileStillSaysWhatIsMissing) {
  Program& viewer = start_viewer();
  ASSERT_TRUE(plays(viewer, 10));
  viewer.signal(SIGSTOP);
  first.signal(SIGKILL);
  ASSERT_TRUE(first.wait());
  fs::remove_all(data);
  fs::remove(scratch / "key.used");
  tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});

  Program& second = start_origin();
  ASSERT_TRUE(run_until([&] { return !second.events("published").empty(); }));
  ASSERT_EQ(export_status(), 0);
  viewer.signal(SIGCONT);
  EXPECT_TRUE(run_until([&] { return export_status() == 1; }));
}

TEST_F(OriginRestart, AnOldDiskIsHeldToTheMarkThoughNothingNewIsPublished) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  back_up(data, scratch / "old");
  ASSERT_TRUE(run_until([&, before = published().size()] { return published().size() > before + 10; }));
  end_input();
  ASSERT_EQ(first.wait(), 0);
  fs::remove_all(data);
  fs::rename(scratch / "old", data);
  tracker.reset();

  Pipe silence = Pipe::open();
  const Program second{origin_command(origin_address), {.input = std::move(silence.reading)}};
  ASSERT_TRUE(run_until([&] { return says(second, "no tracker answers"); }));
  EXPECT_EQ(export_status(), 1);
}

TEST_F(OriginRestart, ANewFolderAfterAnEndedEventIsWhole) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  end_input();
  ASSERT_EQ(first.wait(), 0);
  // Each time one witness of the end is left.
  for (const bool by_tracker : {true, false}) {
    fs::remove_all(data);
    if (by_tracker) fs::remove(scratch / "key.used");
    if (!by_tracker)
      tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});
    // A run without input replaces the beacon that tells of the end.
    Pipe silence = Pipe::open();
    Program idle{origin_command(origin_address), {.input = std::move(silence.reading)}};
    ASSERT_TRUE(run_until([&] { return idle.events("stats").size() >= 2; }));
    idle.signal(SIGTERM);
    ASSERT_EQ(idle.wait(), 0);
    Program& next = start_origin();
    ASSERT_TRUE(run_until([&] { return !next.events("published").empty(); }));
    end_input();
    ASSERT_EQ(next.wait(), 0);
    EXPECT_EQ(export_status(), 0) << by_tracker;
    expect_archived(next);
  }
}

TEST_F(OriginRestart, ThatEndsTheEventWithoutPublishingStillEndsIt) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  first.signal(SIGTERM);
  ASSERT_EQ(first.wait(), 0);
  Program& second = start_origin();
  end_input();
  ASSERT_EQ(second.wait(), 0);
  EXPECT_EQ(read_notes(data)->last_end(), read_high_water(data)->number);
}

TEST_F(OriginRestart, WithAnEmptyDiskAndAFreshTracker) {
  restart(
      [&] {
        fs::remove_all(data);
        tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});
      },
      {}, 1);
  Program exported{{"archive", "export", "--data", data}};
  EXPECT_EQ(exported.wait(), 1);
  EXPECT_TRUE(says(exported, "its beginning is missing")) << exported.errors();
}

TEST_F(OriginRestart, WithAnEmptyDiskNoMarkAFreshTrackerAndItsClockSetBack) {
  const FakeClock clock;
  clock.set("-1h");
  restart(
      [&] {
        fs::remove_all(data);
        fs::remove(scratch / "key.used");
        tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});
      },
      clock.wrapper(), 1);
}

TEST_F(OriginRestart, WhatItReadWhileItWaitedForATrackerOutlastsAKill) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  first.signal(SIGKILL);
  ASSERT_TRUE(first.wait());
  tracker.reset();
  Program& second = start_origin();
  ASSERT_TRUE(run_until([&] { return fed.size() > 1'000'000; }));
  const Bytes read{fed.end() - 20'000, fed.end()};
  const auto exports_it = [&] {
    Program exported{{"archive", "export", "--data", data}};
    const Bytes output = exported.wait() ? exported.output() : Bytes{};
    return !std::ranges::search(output, read).empty();
  };
  EXPECT_TRUE(run_until(exports_it));
  second.signal(SIGKILL);
  ASSERT_TRUE(second.wait());
  EXPECT_THAT(second.events("published"), ::testing::IsEmpty());
  EXPECT_TRUE(exports_it());
}

TEST_F(OriginRestart, WithATornLastRecord) {
  restart([&] { std::ofstream{list_chunks(data)->back(), std::ios::app} << "MXSG and no more"; });
  expect_archived(first);
}

TEST_F(OriginRestart, WithAnEmptyDiskAFreshTrackerAndEveryClockSetBackItGoesOnFromItsMark) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  first.signal(SIGKILL);
  ASSERT_TRUE(first.wait());
  fs::remove_all(data);
  const FakeClock clock;
  clock.set("-1h");
  tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address}, lab::Streams{},
                  clock.wrapper());

  Program& second = start_origin(clock.wrapper());
  ASSERT_TRUE(run_until([&] { return !second.events("published").empty(); }));
  EXPECT_GT(second.events("published")[0]["segment"], first.events("published").back()["segment"]);
}

TEST_F(OriginRestart, WithOnlyACopyOfItsMarkAndEveryClockSetBackItWaitsAndSaysWhy) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  first.signal(SIGKILL);
  ASSERT_TRUE(first.wait());
  fs::remove_all(data);
  fs::rename(scratch / "key.used", scratch / "old.used");
  fs::copy(scratch / "old.used", scratch / "key.used");
  const FakeClock clock;
  clock.set("-1h");
  const lab::Command track{"tracker", "--channel", channel, "--listen", tracker_address};
  tracker.emplace(track, lab::Streams{}, clock.wrapper());

  Program& second = start_origin(clock.wrapper());
  const auto has_published = [&] { return !second.events("published").empty(); };
  ASSERT_TRUE(
      run_until([&] { return has_published() || says(second, "behind what this event has already"); }));
  EXPECT_FALSE(has_published());

  second.signal(SIGKILL);
  ASSERT_TRUE(second.wait());
  tracker.emplace(track);
  Program& third = start_origin();
  ASSERT_TRUE(run_until([&] { return !third.events("published").empty(); }));
  EXPECT_GT(third.events("published")[0]["segment"], first.events("published").back()["segment"]);
}

TEST_F(OriginRestart, WithEveryClockSetBackItGoesOnOnceTheyAreSetRight) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  first.signal(SIGKILL);
  ASSERT_TRUE(first.wait());
  const FakeClock clock;
  clock.set("-1h");
  tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address}, lab::Streams{},
                  clock.wrapper());
  Program& second = start_origin(clock.wrapper());
  ASSERT_TRUE(run_until([&] { return says(second, "set them right"); }));

  clock.set("+0");
  ASSERT_TRUE(run_until([&] { return !second.events("published").empty(); }));
  EXPECT_GT(second.events("published")[0]["segment"], first.events("published").back()["segment"]);
}

TEST_F(OriginRestart, WithAnEmptyDiskAndNoTrackerItAsksItsViewers) {
  restart(
      [&] {
        fs::remove_all(data);
        tracker.reset();
      },
      {}, 1);
}

TEST_F(OriginRestart, WithNobodyToAskItKeepsItsInputUntilATrackerIsUp) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  first.signal(SIGKILL);
  ASSERT_TRUE(first.wait());
  tracker.reset();
  fs::remove_all(data);

  Program& second = start_origin();
  run_for(7s);
  EXPECT_TRUE(says(second, "no tracker answers"));
  EXPECT_TRUE(second.events("published").empty());
  tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});
  Program& viewer = start_viewer();
  ASSERT_TRUE(plays(viewer, 30));
  end_input();
  ASSERT_EQ(second.wait(), 0);
  ASSERT_EQ(viewer.wait(), 0);

  Program stored{{"archive", "export", "--data", data}};
  ASSERT_EQ(stored.wait(), 1);
  EXPECT_TRUE(says(stored, "its beginning is missing")) << stored.errors();
  const Bytes archived = stored.output();
  EXPECT_TRUE(archived.size() <= fed.size() && std::equal(archived.rbegin(), archived.rend(), fed.rbegin()));
  // It may wait for a keyframe, which comes each second.
  EXPECT_LT(std::ssize(fed) - std::ssize(archived), Rate::kbps(2'500).bytes_in(1500ms));
  EXPECT_GT(second.events("published")[0]["segment"], first.events("published").back()["segment"]);
  expect_exact(viewer, viewer.output());
}

TEST_F(OriginRestart, AnEndIsStoredEvenIfNoRunCouldBegin) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  first.signal(SIGKILL);
  ASSERT_TRUE(first.wait());
  const FakeClock clock;
  clock.set("-1h");
  tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address}, lab::Streams{},
                  clock.wrapper());
  Program& second = start_origin(clock.wrapper());
  end_input();
  ASSERT_EQ(second.wait(), 0);
  EXPECT_EQ(read_notes(data)->ends, std::set{read_high_water(data)->number});
}

TEST_F(OriginRestart, BesideOneThatStillRunsBothSaySo) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  lab::Command command = origin_command(free_address());
  std::ranges::replace(command, data.string(), (scratch / "other").string());
  Pipe silence = Pipe::open();
  const Program second{command, {.input = std::move(silence.reading)}};

  EXPECT_TRUE(run_until([&] { return says(first, "another origin") && says(second, "another origin"); }));
}

TEST_F(OriginRestart, OneThatTakesItsAudienceBackLacksWhatTheOtherPublished) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  lab::Command command = origin_command(free_address());
  std::ranges::replace(command, data.string(), (scratch / "other").string());
  fs::copy(scratch / "key", scratch / "copy");
  std::ranges::replace(command, (scratch / "key").string(), (scratch / "copy").string());
  Pipe source = Pipe::open();
  ASSERT_GT(::write(source.writing.get(), stream.data(), 300 * 188), 0);
  Program second{command, {.input = std::move(source.reading)}};
  ASSERT_TRUE(run_until([&] { return export_status() == 1; }));
  const SegmentId theirs = second.events("published").at(0)["segment"];
  second.signal(SIGKILL);

  ASSERT_TRUE(run_until([&] { return first.events("published").back()["segment"] > theirs; }));
  end_input();
  ASSERT_EQ(first.wait(), 0);
  EXPECT_EQ(export_status(), 1);
  expect_archived(first, 1);
}

using FirstStart = Stage;

// An origin that has no tracker is given three minutes of input, which a live encoder could not hold back.
class LongWait : public Stage {
 protected:
  void SetUp() override {
    tracker.reset();
    Pipe source = Pipe::open();
    fcntl(source.writing.get(), F_SETFL, O_NONBLOCK);
    origin.emplace(origin_command(origin_address), lab::Streams{.input = std::move(source.reading)});
    ASSERT_GT(input.size(), 52U << 20);
    for (ByteView rest = input; !rest.empty();) {
      pollfd writable{source.writing.get(), POLLOUT};
      ASSERT_EQ(poll(&writable, 1, 60'000), 1) << rest.size() << " bytes were not read";
      const ssize_t count = ::write(source.writing.get(), rest.data(), rest.size());
      ASSERT_GT(count, 0);
      rest = rest.subspan(count);
    }
  }
  void bring_tracker() {
    tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});
    ASSERT_EQ(origin->wait(3min), 0) << origin->errors();
  }

  const Bytes input = lab::render_stream(lab::plan_frames({}, 3min, 1), 1);
  std::optional<Program> origin;
};

TEST_F(LongWait, WhatTheDiskLosesMeanwhileIsAHoleInTheChain) {
  ASSERT_TRUE(run_until([&] { return list_kept(data)->size() > 40; }));
  run_for(6s);  // What is too old to play leaves the memory.
  fs::remove(list_kept(data)->at(12));
  ASSERT_NO_FATAL_FAILURE(bring_tracker());
  Program list{{"archive", "list", "--data", data}};
  EXPECT_EQ(list.wait(3min), 1);
}

TEST_F(LongWait, AllIsReadAndThenPublished) {
  ASSERT_NO_FATAL_FAILURE(bring_tracker());
  std::size_t bytes = 0;
  for (const Json& line : origin->events("published")) bytes += line["bytes"].get<std::size_t>();
  EXPECT_EQ(bytes, input.size());
  Program exported{{"archive", "export", "--data", data}};
  ASSERT_EQ(exported.wait(3min), 0) << exported.errors();
  EXPECT_TRUE(exported.output() == input);
}

TEST_F(FirstStart, ANewKeyNeedsNoTwoClocksThatAgree) {
  const FakeClock clock;
  clock.set("+1h");
  start_origin(clock.wrapper());
  EXPECT_TRUE(plays(start_viewer(), 10));
}

}  // namespace
}  // namespace mixcast::testing
