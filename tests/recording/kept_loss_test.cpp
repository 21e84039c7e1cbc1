// Kept input that is lost or damaged.

#include "tests/recording/kept.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing {
namespace {

using ::testing::IsEmpty;

TEST_F(Kept, AFileThatIsLostCutShortOrRottenFailsItsOwnEventAndNoOther) {
  const std::array<std::function<void(const Path&)>, 4> faults{
      [](const Path& file) { std::filesystem::remove(file); },
      [](const Path& file) { std::filesystem::resize_file(file, 0); },
      [](const Path& file) { flip_bit(file, std::filesystem::file_size(file) - 100); },
      [](const Path& file) { flip_bit(file, 5000); }};
  // Kept input is the second event's opening, its middle and its tail.
  for (const bool alone : {true, false}) {
    std::filesystem::remove_all(folder);
    last = 0;
    start(alone);
    store(0, 50);
    end_at(50);
    for (const int from : {100, 200, 300}) {
      start(alone);
      read(show, from, from + 40);
      sweep();
      if (from < 300) store(from + 50, from + 75);
    }
    end_at(350);
    store(400, 500);
    end_at(500);
    ASSERT_EQ(files().size(), 3);
    EXPECT_THAT(holes({}), IsEmpty());
    for (const Path& file : files()) {
      const Bytes whole = contents(file);
      for (const auto& fault : faults) {
        fault(file);
        start(alone);
        sweep();
        for (const std::string event : {"", "1", "2", "3"})
          EXPECT_EQ(holes({.event = event}).empty(), event == "1" || event == "3")
              << alone << file << &fault - faults.data() << " in event " << event;
        put(file, whole);
      }
    }
  }
}

TEST_F(Kept, AFileThatIsLostWithItsMarkOrItsFolderIsMissed) {
  start(true);
  store(0, 100);
  end_at(100);
  read(show, 125, 200);
  sweep();
  store(250, 300);
  const Path file = files().at(0);
  for (const Path& lost : {held_beside(file), kept_in(folder)}) {
    std::filesystem::remove(file);
    std::filesystem::remove_all(lost);
    start(true);
    sweep();
    EXPECT_THAT(holes({.event = "2"}), ::testing::ElementsAre(::testing::HasSubstr("is missing")));
    EXPECT_THAT(holes({.event = "1"}), IsEmpty());
  }
}

TEST_F(Kept, WhatAnExportEndsWithIsMissedIfItGoesMeanwhile) {
  start(true);
  store(0, 100);
  read(show, 125, 200);
  sweep();
  const Path file = files().at(0);
  const Bytes whole = contents(file);
  const auto misses = [&](const Excerpt& excerpt, const std::function<void()>& fault) {
    put(file, whole);
    Recording recording = Recording::open(folder, excerpt).value();
    fault();
    EXPECT_TRUE(recording.play([](const Segment&) { return Result<>{}; }));
    return !recording.holes().empty();
  };
  // An export holds its files open, so only what is emptied is gone for it.
  const auto empty = [&] { std::filesystem::resize_file(file, 0); };
  EXPECT_TRUE(misses({}, empty));
  EXPECT_TRUE(misses({}, [&] { empty(), std::filesystem::remove(file); }));
  EXPECT_TRUE(misses({.to = "0:06"}, [&] { empty(), remove_kept(file); }));
  EXPECT_FALSE(misses({}, [&] { empty(), remove_kept(file); }))
      << "the newest seconds have been published since";
}

TEST_F(Kept, AnOldShowThatWasOnlyKeptGivesWayBeforeTheNext) {
  start(true);
  read(show, 0, 100, -168h);
  sweep();
  for (const int from : {200, 300}) store(from, from + 100);
  ASSERT_TRUE(Retention{.oldest_gives_way = true}.give_way(folder, 1, disk));
  EXPECT_THAT(files(), IsEmpty());
  EXPECT_TRUE(exports(show.frames(200, 400), {.event = "last"}));
  EXPECT_THAT(holes({.event = "last"}), IsEmpty());
  EXPECT_TRUE(Recording::open(folder, {.event = "last", .from = "0:01"}));
}

TEST_F(Kept, APruneFreesAnOldShowThatWasOnlyKept) {
  start(true);
  read(show, 0, 100, -168h);
  sweep();
  for (const int from : {200, 300}) store(from, from + 100);
  ASSERT_TRUE(prune_archive(folder, 0));
  EXPECT_THAT(files(), IsEmpty());
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(Kept, APruneOfAPairsKeptInputFailsNoExport) {
  start(false);
  read(show, 0, 100, -168h);
  sweep();
  store(200, 300);
  ASSERT_TRUE(write_note(folder, NoteKind::kBreak, last));
  store(400, 500);
  ASSERT_TRUE(prune_archive(folder, 0));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(Kept, APartnerDoesNotSendBackWhatWasPrunedButSendsTheRest) {
  start(false);
  read(show, 0, 100, -168h);
  sweep();
  for (const int from : {200, 300}) store(from, from + 100);
  start(false);
  read(show, 425, 500);
  sweep();
  const Path newer = files().at(1);
  std::filesystem::copy(folder, scratch / "partner", std::filesystem::copy_options::recursive);
  ASSERT_TRUE(prune_archive(folder, 0));
  ASSERT_THAT(files(), ::testing::ElementsAre(newer));
  std::filesystem::remove(newer);
  copy_kept(scratch / "partner", folder);
  EXPECT_THAT(files(), ::testing::ElementsAre(newer));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(Kept, ABackupThatGotAFileBeforeItsMarkGetsTheRestFromThePartnerAtOnce) {
  start(false);
  store(0, 100);
  read(show, 125, 150);
  sweep();
  const Path file = files().at(0);
  const std::size_t copied = size_of(file);
  read(show, 150, 175);
  sweep();
  const Bytes whole = contents(file);
  ASSERT_GT(whole.size(), copied);
  std::filesystem::copy(folder, scratch / "partner", std::filesystem::copy_options::recursive);
  for (const std::size_t bytes : {copied, copied + 100, std::size_t{100}}) {
    std::filesystem::resize_file(file, bytes);
    start(false);
    EXPECT_THAT(holes({}), ::testing::Contains(::testing::HasSubstr("is damaged"))) << bytes;
    copy_kept(scratch / "partner", folder);
    EXPECT_THAT(holes({}), IsEmpty()) << bytes;
    EXPECT_EQ(size_of(file), whole.size());
  }
}

// The backup got the twin, and came too late for the file.
TEST_F(Kept, ABackupTakenWhileKeptInputIsPublishedIsWhole) {
  start(true);
  read(show, 0, 100);
  sweep();
  const Path twin = folder / files().at(0).filename().replace_extension(".owed");
  const Bytes copied = contents(twin);
  store(0, 100);
  remove_kept(files().at(0));
  ASSERT_THAT(holes({}), IsEmpty());
  put(twin, copied);
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(Kept, WhatHasFilledTheDiskGivesWayToTheFirstSegment) {
  struct FilledDisk : Disk {
    bool write(const Fd& file, std::size_t offset, ByteView bytes) override {
      return list_kept(data)->size() < 2 ? Disk::write(file, offset, bytes) : (errno = ENOSPC, false);
    }
    std::optional<std::uint64_t> free_bytes(const Path&) override { return 0; }
    Path data;
  } filled;
  filled.data = folder;
  for (const int from : {0, 100}) {
    start(true);
    read(show, from, from + 50);
    sweep();
  }
  const Path newer = files().at(1);
  const std::vector<Segment> segments = numbered(show.cuts(show.starts[200], show.starts[250]), 1, 0);
  ASSERT_TRUE(Archive::open(folder, filled, {.oldest_gives_way = true})->commit(segments));
  EXPECT_THAT(files(), ::testing::ElementsAre(newer));
  EXPECT_THAT(holes({}), ::testing::ElementsAre(::testing::HasSubstr("to make room")));
}

TEST_F(Kept, AFileThatHasLostItsEndIsNotTakenForPublished) {
  start(true);
  read(show, 0, 50);
  sweep();
  const auto size = std::filesystem::file_size(files().at(0));
  read(show, 50, 100);
  sweep();
  std::filesystem::resize_file(files().at(0), size);
  start(true);
  store(0, 50);
  sweep();
  EXPECT_THAT(holes({}), ::testing::Contains(::testing::HasSubstr("is damaged")));
}

TEST_F(Kept, APartnerLearnsOfWhatWasLostBeforeItGotItsCopy) {
  for (const bool is_gone : {true, false}) {
    for (const Path& each : {folder, scratch / "partner"}) std::filesystem::remove_all(each);
    last = 0;
    start(false);
    store(0, 100);
    read(show, 125, 200);
    sweep();
    store(250, 300);
    const Path file = files().at(0);
    is_gone ? void(std::filesystem::remove(file))
            : std::filesystem::resize_file(file, std::filesystem::file_size(file) / 2);
    start(false);
    std::filesystem::copy(folder, scratch / "partner");
    std::filesystem::remove(scratch / "partner" / file.filename().replace_extension(".owed"));
    copy_kept(folder, scratch / "partner");
    const Path own = std::exchange(folder, scratch / "partner");
    EXPECT_THAT(holes({}), ::testing::Contains(::testing::HasSubstr("kept input"))) << is_gone;
    folder = own;
  }
}

TEST_F(Kept, ACopyThatBreaksOffFailsTheExportUntilTheRestComes) {
  start(false);
  store(0, 100);
  std::filesystem::copy(folder, scratch / "partner", std::filesystem::copy_options::recursive);
  for (const int from : {125, 200}) {
    start(false);
    read(show, from, from + 50);
    sweep();
  }
  const Path own = std::exchange(folder, scratch / "partner");
  copy_kept(own, folder, true);
  EXPECT_THAT(holes({}), ::testing::Contains(::testing::HasSubstr("kept input")));

  copy_kept(own, folder);
  EXPECT_THAT(holes({}), IsEmpty());
  EXPECT_EQ(files().size(), 2);
}

TEST_F(Kept, NoTimeCountsFromAnOpeningThatIsLost) {
  for (const int from : {0, 100}) {
    start(true);
    read(show, from, from + 50);
    sweep();
  }
  store(200, 600);
  const std::vector<Path> both = files();
  std::filesystem::remove(both.at(1));
  EXPECT_TRUE(exports(show.frames(250, 600), {.from = "0:11"}));
  std::filesystem::remove(both.at(0));
  EXPECT_FALSE(Recording::open(folder, {.from = "0:11"}));
}

TEST_F(Kept, AnEventAnswersForALostOpeningThatEndsBetweenKeyframes) {
  start(true);
  read(show, 0, 60);
  sweep();
  std::filesystem::remove(files().at(0));
  store(60, 200);
  EXPECT_THAT(holes({.event = "last"}), ::testing::Contains(::testing::HasSubstr("is missing")));
}

TEST_F(Kept, WhatGivesWayLeavesAHoleThatTheExportNames) {
  show = film({}, 2100);
  start(true, {.keep_bytes = 1});
  store(0, 100);
  read(show, 125, 2000);
  sweep();
  store(2025, 2100);
  ASSERT_EQ(files().size(), 2);
  EXPECT_THAT(holes({}), ::testing::ElementsAre(::testing::HasSubstr("is missing")));
  EXPECT_THAT(holes({.from = "1:23"}), IsEmpty());
}

TEST_F(Kept, ItCountsTowardsWhatIsToBeKept) {
  constexpr std::uint64_t kAllowed = 700'000;
  start(true, {.keep_bytes = kAllowed});
  for (int from = 0; from < 300; from += 10) store(from, from + 10);
  read(show, 300, 600);
  sweep();
  ASSERT_TRUE(prune_archive(folder, kAllowed, Zeros::kLeaveOut));
  std::uint64_t bytes = 0;
  const Recording stored = Recording::open(folder).value();
  for (const Clip& clip : stored.clips()) bytes += clip.size;
  for (const Path& file : files()) bytes += std::filesystem::file_size(file);
  EXPECT_LE(bytes, kAllowed * 17 / 16);
  EXPECT_GE(archive_bytes(folder) + size_of(files().at(0)), kAllowed);
}

TEST_F(Kept, APartnerIsToldHowFarBackALossWithoutAKnownStartReaches) {
  KeptLoss loss = unread_input(folder, kShowBegins, 0);
  loss.held.first.born = Held{}.first.born;
  note_unread(loss);
  const Path other = scratch / "other";
  ASSERT_TRUE(Archive::open(other, disk));
  copy_kept(folder, other);
  const std::set<EventTime> births = births_of_kept(other).value();
  ASSERT_EQ(births.size(), 2);
  EXPECT_LE(*births.begin(), kShowBegins - 24h);
}

TEST_F(Kept, DamageFailsTheExport) {
  start(true);
  read(show, 0, 50);
  sweep();
  read(show, 50, 100);
  sweep();
  Bytes bytes = contents(files().at(0));
  bytes[5000] ^= 1;
  put(files().at(0), bytes);
  Recording recording = Recording::open(folder).value();
  EXPECT_TRUE(recording.play([](const Segment&) { return Result<>{}; }));
  EXPECT_THAT(recording.holes(), ::testing::Contains(::testing::HasSubstr("is damaged")));
}

}  // namespace
}  // namespace mixcast::testing
