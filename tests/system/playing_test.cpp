#include <csignal>
#include <thread>

#include "origin/export/recording.h"
#include "platform/net/udp_socket.h"
#include "tests/system/stage.h"

namespace mixcast::testing {
namespace {

using Playing = Stage;

struct PlayingOverIpv6 : Stage {
  PlayingOverIpv6() : Stage("[::1]") {}
};

TEST_F(Playing, ViewersPlayTheInputToItsEndAndEverybodyExits) {
  Program& origin = start_origin();
  const std::array viewers{&start_viewer(), &start_viewer(), &start_viewer()};
  for (Program* viewer : viewers) ASSERT_TRUE(plays(*viewer, 20));
  expect_archived(origin);
  end_input();

  EXPECT_EQ(origin.wait(), 0);
  for (Program* viewer : viewers) {
    EXPECT_EQ(viewer->wait(), 0);
    expect_exact(*viewer, viewer->output());
    EXPECT_EQ(viewer->events("played").back()["segment"], published().back()["segment"]);
    EXPECT_EQ(viewer->events().back()["event"], "stats");
  }
  Program exported{{"archive", "export", "--data", data}};
  EXPECT_EQ(exported.wait(), 0);
  EXPECT_TRUE(exported.output() == fed);
}

TEST_F(PlayingOverIpv6, Works) {
  start_origin();
  Program& viewer = start_viewer();
  ASSERT_TRUE(plays(viewer, 20));
  end_input();

  EXPECT_EQ(viewer.wait(), 0);
  expect_exact(viewer, viewer.output());
}

TEST_F(Playing, AStuckPlayerGetsASkipAndThenLiveVideo) {
  start_origin();
  Pipe player = Pipe::open();
  Program& viewer = start_viewer(std::move(player.writing));
  ASSERT_TRUE(
      run_until([&] { return !viewer.events("played").empty() && viewer.events("skipped").size() > 30; }));

  Bytes output;
  const std::size_t before = viewer.events("played").size();
  ASSERT_TRUE(run_until([&] {
    read_available(player.reading, output);
    return viewer.events("played").size() > before + 60;
  }));
  viewer.signal(SIGTERM);
  EXPECT_EQ(viewer.wait(), 0);
  read_available(player.reading, output);
  expect_exact(viewer, output);
}

TEST_F(Playing, InputThatWaitedForASlowStartIsDatedWhenItCame) {
  const EventTime started = wall_clock();
  Program& origin = start_origin({"sh", "-c", R"(sleep 4; exec "$@")", "sh"});
  ASSERT_TRUE(run_until([&] { return !origin.events("published").empty(); }));
  origin.signal(SIGTERM);
  ASSERT_EQ(origin.wait(), 0);

  EventTime first = EventTime::max();
  ASSERT_TRUE(Recording::open(data).value().play([&](const Segment& segment) -> Result<> {
    first = std::min(first, segment.born);
    return {};
  }));
  EXPECT_LT(first, started + 2s);
}

TEST_F(Playing, WhatAStuckPlayerMissesIsNotCountedAsPlayed) {
  start_origin();
  Pipe player = Pipe::open();
  Program& viewer = start_viewer(std::move(player.writing));
  ASSERT_TRUE(run_until([&] { return viewer.events("skipped").size() > 60; }));
  const Json stats = viewer.events("stats").back();
  EXPECT_LE(stats["played"].get<std::size_t>(), viewer.events("played").size());
}

TEST_F(Playing, APausedViewerPlaysNothingOld) {
  start_origin();
  Program& viewer = start_viewer();
  ASSERT_TRUE(plays(viewer, 10));
  viewer.signal(SIGSTOP);
  run_for(1s);
  const Json too_old = published().back()["segment"];
  const std::size_t before = viewer.events("played").size();
  run_for(6s);
  viewer.signal(SIGCONT);
  ASSERT_TRUE(plays(viewer, 10));
  end_input();

  EXPECT_EQ(viewer.wait(), 0);
  expect_exact(viewer, viewer.output());
  EXPECT_GT(viewer.events("played").at(before)["segment"], too_old);
}

TEST_F(Playing, InputThatWaitedForAPausedOriginIsNotPlayedAsLive) {
  Program& origin = start_origin();
  Program& viewer = start_viewer();
  ASSERT_TRUE(plays(viewer, 10));
  origin.signal(SIGSTOP);
  run_for(300ms);
  const std::size_t too_old_at = fed.size();
  run_for(300ms);
  const Bytes too_old{fed.begin() + std::ptrdiff_t(too_old_at),
                      fed.begin() + std::ptrdiff_t(too_old_at) + 1'000};
  const Instant born = host_now();
  run_for(2s);  // Most of what the pipe holds.
  std::this_thread::sleep_for(born + 6s - host_now());
  origin.signal(SIGCONT);
  ASSERT_TRUE(plays(viewer, 30));
  end_input();

  EXPECT_EQ(viewer.wait(), 0);
  expect_exact(viewer, viewer.output());
  const Bytes output = viewer.output();
  EXPECT_TRUE(std::ranges::search(output, too_old).empty());
}

TEST_F(Playing, WithUploadToSpareAShortStallOfTheEncoderCostsNoFrame) {
  origin_kbps = 200'000;
  delay_ms = 4000;
  start_origin();
  Program& viewer = start_viewer();
  ASSERT_TRUE(plays(viewer, 30));
  std::this_thread::sleep_for(1300ms);  // The source writes only while run_until() runs.
  ASSERT_TRUE(plays(viewer, 90));
  EXPECT_TRUE(viewer.events("skipped").empty());
}

TEST_F(Playing, WhatAStalledEncoderHeldBackIsArchivedButNotPlayedAsLive) {
  Program& origin = start_origin();
  Program& viewer = start_viewer();
  ASSERT_TRUE(plays(viewer, 30));
  const std::ptrdiff_t stalled_at = std::ssize(fed);
  std::this_thread::sleep_for(3s);  // The source writes only while run_until() runs.
  ASSERT_TRUE(run_until([&] { return origin.errors().find("the encoder stalled") != std::string::npos; }));
  ASSERT_TRUE(plays(viewer, 60));
  end_input();

  EXPECT_EQ(viewer.wait(), 0);
  expect_exact(viewer, viewer.output());
  const Bytes too_old{fed.begin() + stalled_at + 50'000, fed.begin() + stalled_at + 51'000};
  Program stored{{"archive", "export", "--data", data}};
  ASSERT_EQ(stored.wait(), 0);
  const Bytes output = viewer.output();
  const Bytes archived = stored.output();
  EXPECT_TRUE(std::ranges::search(output, too_old).empty());
  EXPECT_FALSE(std::ranges::search(archived, too_old).empty());
}

TEST_F(Playing, GoesOnUnderAFloodOfJunkAtEveryRole) {
  Program& origin = start_origin();
  const std::string viewer_address = free_address();
  Program viewer{view_command(viewer_address)};
  UdpSocket attacker = UdpSocket::bind(Address::parse(free_address()).value()).value();
  Random random{1};
  ASSERT_TRUE(run_until([&] {
    for (const std::string& victim : {tracker_address, origin_address, viewer_address}) {
      for (int i = 0; i < 100; ++i) {
        const Bytes junk = noise(random.below(kMaxDatagram + 1) >> random.below(8), random.next());
        std::ranges::copy(junk, attacker.send_buffer().begin());
        attacker.queue(Address::parse(victim).value(), junk.size());
      }
    }
    return viewer.events("played").size() > 90;
  }));
  end_input();

  EXPECT_EQ(viewer.wait(), 0);
  EXPECT_EQ(origin.wait(), 0);
  EXPECT_FALSE(tracker->status());
  expect_exact(viewer, viewer.output());
  EXPECT_GT(viewer.events("stats").back()["dropped"], 1'000);
  EXPECT_GT(origin.events("stats").back()["dropped"], 1'000);
}

TEST_F(Playing, AViewerWithNoEventToJoinSaysSo) {
  tracker.reset();
  Program& viewer = start_viewer();
  ASSERT_TRUE(run_until([&] { return !viewer.events("retry_later").empty(); }));
  EXPECT_LE(viewer.events("retry_later")[0]["after_ms"], 5'000);
}

TEST_F(Playing, SigtermStopsEveryRoleEvenWithAStuckPlayer) {
  Program& origin = start_origin();
  Pipe player = Pipe::open();
  Program& viewer = start_viewer(std::move(player.writing));
  ASSERT_TRUE(
      run_until([&] { return !viewer.events("played").empty() && !viewer.events("skipped").empty(); }));

  for (Program* program : {&viewer, &origin, &*tracker}) {
    program->signal(SIGTERM);
    EXPECT_EQ(program->wait(2s), 0);
  }
}

TEST_F(Playing, AViewerStopsWhenItsPlayerHasGone) {
  start_origin();
  Program& viewer = start_viewer(Pipe::open().writing);
  ASSERT_TRUE(run_until([&] { return viewer.status().has_value(); }));
  EXPECT_THAT(viewer.errors(), ::testing::HasSubstr("Broken pipe"));
}

}  // namespace
}  // namespace mixcast::testing
