// When an archive notes that it may lack something, on the simulator's stage.

#include "origin/archive/edit_list.h"
#include "tests/standby/show.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab::failover {
namespace {

using standby::Request;

TEST(Failover, ACopyThatCouldNotBeStoredLeavesTheArchiveMarked) {
  Show show{{.own_trackers = false, .latency = 10ms, .input_lag = {0s, 2s}}};
  show.start(kA);
  show.start(kB);
  while (show.machine(kA).disk.segments.empty()) show.run_for(kStep);
  show.cut(kA, {kB}, Paths::kUdp);  // So only the copy tells B of the segment.
  show.machine(kB).full = 1;
  show.run_for(kStep);
  show.kill(kA);
  show.run_for(300ms);
  show.machine(kB).full = 0;
  show.run_for(5s);
  EXPECT_TRUE(show.acts(kB) && has_holes(show.machine(kB).disk));
  show.heal_and_check();
}

TEST(Failover, AFewFramesThatOnlyTheDeadOriginHadLeaveTheArchiveMarked) {
  for (const Duration unfed : {Duration{0ms}, kFrameTime, Duration{200ms}}) {
    Show show;
    show.open();
    show.cut(kA, {kB});
    show.run_for(100ms);
    show.machine(kB).unfed = 1;
    show.run_for(unfed);
    show.machine(kB).unfed = 0;
    show.run_for(100ms);
    show.kill(kA);
    show.run_for(5s);
    EXPECT_TRUE(show.acts(kB));
    EXPECT_EQ(has_holes(show.machine(kB).disk), unfed > 0ms) << to_ms(unfed);
    show.checkers.check_export(kB, show.machine(kB).disk, true);
    show.heal_and_check();
  }
}

TEST(Failover, AnEncoderThatSkipsFramesCostsNeitherAHandoverNorATakeover) {
  Show show{{.latency = 10ms, .disk_time = 50ms}};
  // Returns how long a viewer has no picture, beyond the frames that were skipped.
  const auto skip_frames = [&](int count) {
    Duration pause{};
    for (int i = 0; i < count; ++i) {
      show.machine(kA).unfed = show.machine(kB).unfed = 1;
      pause += show.pause_in(kFrameTime) - kFrameTime;
      show.machine(kA).unfed = show.machine(kB).unfed = 0;
      pause += show.pause_in(2s - kFrameTime);
    }
    return pause;
  };
  show.open();
  EXPECT_LT(skip_frames(3), 200ms);
  show.ask(kA, Request::kHandOver);
  EXPECT_LT(skip_frames(4), 200ms);
  ASSERT_TRUE(show.acts(kB) && show.ready(kA));

  show.kill(kB);
  EXPECT_LT(skip_frames(2), 2s);
  ASSERT_TRUE(show.acts(kA));
  show.start(kB);
  skip_frames(5);

  show.cut(kA, {kB}, Paths::kCopies);
  skip_frames(2);
  show.kill(kA);
  EXPECT_LT(skip_frames(2), 2s) << "its own input makes good what it could not copy";
  EXPECT_TRUE(show.acts(kB) && has_holes(show.machine(kB).disk));
  show.heal_and_check();
}

TEST(Failover, ABreakIsAHoleWhileTheOriginCannotKnowWhetherItWasReplaced) {
  Show show{{.disk_time = 50ms}};
  show.open();
  show.kill(kB);
  show.run_for(1s);
  show.cut(kA, {kEtcd});
  show.machine(kA).unfed = 1;
  show.run_for(2s);
  const Disk& disk = show.machine(kA).disk;
  const std::size_t before = disk.segments.size();
  show.machine(kA).unfed = 0;
  while (disk.segments.size() == before) show.run_for(kStep);
  EXPECT_TRUE(has_holes(disk));
  show.paths = {};
  show.run_for(2s);
  EXPECT_TRUE(has_holes(disk)) << "etcd may have been rolled back";
  show.heal_and_check();
  EXPECT_TRUE(is_proved(disk));
}

TEST(Failover, AThirdServerIsMarkedBeforeItStoresWhatFollowsABreakThoughItWasLevelJustNow) {
  constexpr Host kC = 2;
  Show show{{.servers = 3}};
  show.open();
  show.start(kC);
  show.run_for(4600ms);
  show.machine(kB).unfed = 1;
  show.run_for(800ms);
  show.cut(kA, {kB, kEtcd});
  show.run_for(300ms);
  ASSERT_TRUE(is_proved(show.machine(kC).disk));
  show.cut(kA, {kC}, Paths::kCopies);
  show.run_for(200ms);
  show.machine(kB).unfed = 0;
  show.ask(kB, Request::kForce);
  for (Duration time{}; time < 1s; time += kStep) {
    show.run_for(kStep);
    show.checkers.check_export(kC, show.machine(kC).disk, true);
  }
  show.heal_and_check();
}

TEST(Failover, AFirstOriginThatIsOutOfTouchWhenItsInputBeginsIsMarked) {
  for (const bool partner_was_heard : {true, false}) {
    Show show{{.own_trackers = false}};
    show.machine(kA).unfed = 1;
    show.start(kA);
    show.run_for(3500ms);
    ASSERT_TRUE(show.acts(kA));
    show.start(kB);
    if (partner_was_heard) show.run_for(200ms);
    show.cut(kA, {kB, kEtcd, kAudience});
    while (show.checkers.published() == 0) show.run_for(kStep);
    show.machine(kA).unfed = 0;
    while (show.machine(kA).disk.segments.empty()) show.run_for(kStep);
    EXPECT_TRUE(has_holes(show.machine(kA).disk)) << partner_was_heard;
    show.heal_and_check();
  }
}

TEST(Failover, TheLackOfAPartnersLastSegmentsIsNotForgottenWhenThatOneActsAgain) {
  Show show{{.input_lag = {0s, 2s}}};
  show.open();
  show.cut(kA, {kB}, Paths::kCopies);
  show.run_for(100ms);
  show.ask(kB, Request::kForce);
  show.run_for(1500ms);
  ASSERT_TRUE(show.acts(kB) && has_holes(show.machine(kB).disk));
  show.ask(kA, Request::kForce);
  for (Duration time{}; time < 2s; time += kStep) {
    show.run_for(kStep);
    ASSERT_TRUE(has_holes(show.machine(kB).disk));
  }
  show.heal_and_check();
}

TEST(Failover, AtTheEndAStandbyStaysUntilBothArchivesAreComplete) {
  for (const Host lacking : {kA, kB}) {
    Show show{{.copy_rate = Rate::kbps(10)}};
    show.open();
    if (lacking == kB) show.restart(kB, {});
    if (lacking == kA) show.machine(kA).unfed = show.machine(kB).unfed = 1;
    if (lacking == kA) show.cut(kA, {kB}, Paths::kTcp);
    if (lacking == kA) show.restore_etcd({});
    show.run_for(2s);
    show.paths = {};
    show.machine(kA).unfed = show.machine(kB).unfed = 0;
    show.run_for(200ms);
    ASSERT_TRUE(has_holes(show.machine(lacking).disk));

    show.end_event(kA);
    for (int i = 0; i < 600 && !show.machine(kB).server->partnership().dismissal(); ++i) show.run_for(kStep);
    show.run_for(kStep);
    EXPECT_TRUE(show.machine(kB).server->partnership().dismissal());
    show.kill(kB);
    show.run_for(2s);
    EXPECT_TRUE(is_proved(show.machine(kA).disk) && is_proved(show.machine(kB).disk));
  }
}

TEST(Failover, AStandbyWhoseInputEndsBeforeItHasTakenOverPublishesTheRest) {
  Show show;
  show.open();
  Partnership& standby = show.machine(kB).server->partnership();
  const std::size_t stored = show.machine(kB).disk.segments.size();
  show.kill(kA);
  show.run_for(300ms);
  show.machine(kB).unfed = 1;
  standby.end_input();
  show.run_for(5s);
  EXPECT_FALSE(standby.dismissal());
  EXPECT_TRUE(standby.may_end());
  EXPECT_GT(show.machine(kB).disk.segments.size(), stored + 1);
  EXPECT_TRUE(show.holds_every_frame(kB));
}

TEST(Failover, AStandbyThatGetsTheFirstInputPublishesItsBeginning) {
  Show show;
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.start(kA);
  show.run_for(3s);
  show.start(kB);
  show.run_for(6900ms);
  ASSERT_TRUE(show.acts(kA));
  show.machine(kB).unfed = 0;
  show.run_for(4s);
  ASSERT_TRUE(show.acts(kB));
  EXPECT_TRUE(show.holds_every_frame(kB, 10s / kFrameTime));
}

TEST(Failover, AfterAnExactSpliceViewersDoNotWaitForAKeyframeThatIsFar) {
  Show show{{.keyframe_interval = 10s}};
  show.start(kA);
  show.run_for(2s);
  show.start(kB);
  show.run_for(19s);
  ASSERT_TRUE(show.acts(kA) && show.ready(kB));
  show.kill(kA);
  EXPECT_LT(show.pause_in(8s), 1s);
  EXPECT_THAT(show.checkers.violations(), ::testing::IsEmpty());
}

TEST(Failover, NorDoTheyLackTheFramesThatItsOriginWasPushingAsItDied) {
  Show show{{.keyframe_interval = 10s}};
  show.open();
  show.kill(kA);
  const auto& old = show.machine(kA).disk.segments;
  show.run_for(3s);
  const auto& all = show.machine(kB).disk.segments;
  const auto first = all.upper_bound(old.rbegin()->first);
  ASSERT_NE(first, all.end());
  EXPECT_EQ(first->second.media, old.at(first->second.previous + 1).media);
  EXPECT_GE(old.rbegin()->second.born - old.at(first->second.previous).born, 200ms);
  show.heal_and_check();
}

// How much more than two seconds of the stream is pushed in the two seconds after a handover from late input.
Duration backlog_after_handover(Duration lag) {
  Show show{{.input_lag = {lag, 0s}}};
  show.start(kA);
  show.run_for(6s);
  show.start(kB);
  show.run_for(10s);
  show.ask(kA, Request::kHandOver);
  const Duration pause = show.pause_in(2s);
  EXPECT_TRUE(show.acts(kB));
  return -pause;
}

TEST(Failover, AHandoverFromLateInputPushesNothingThatViewersWouldPlayTooOld) {
  EXPECT_LT(backlog_after_handover(4s), 300ms);
}

TEST(Failover, AfterAHandoverFromLateInputEachSegmentTellsViewersItsTrueAge) {
  Show show{{.input_lag = {1500ms, 0s}}};
  show.open();
  std::vector<Segment> pushed;
  show.on_push = [&](Host host, const Segment& segment) {
    if (host == kB) pushed.push_back(segment);
  };
  show.ask(kA, Request::kHandOver);
  show.run_for(2s);
  ASSERT_GT(pushed.size(), 40);
  for (const Segment& segment : pushed) {
    const EventTime read = wall_clock_at(kStart + show.footage.frames_in(segment.media).front() * kFrameTime);
    EXPECT_LT(segment.born - segment.dealing->waited_steps * Dealing::kWaitingStep - read, 100ms);
  }
}

TEST(KnownIssue, AHandoverThatWaitsForASlowDiskCostsViewersFrames) {
  Show show{{.delay = 900ms}};
  show.open();
  show.ask(kA, Request::kHandOver);
  while (!show.acts(kB)) show.run_for(kStep);
  show.machine(kB).hung = 1;
  show.run_for(900ms);
  show.machine(kB).hung = 0;
  show.run_for(3s);
  ASSERT_TRUE(show.acts(kB) && show.holds_every_frame(kB));
  const std::vector<int>& played = show.checkers.played();
  EXPECT_LE(played.back() - played.front() + 1 - std::ssize(played), 30) << "a second of frames at most";
  known_issue([&] { EXPECT_EQ(played.back() - played.front() + 1, std::ssize(played)); });
}

TEST(KnownIssue, AnotherEncoderThatIsLaterThanViewersWaitRepeatsAMoment) {
  Show show{{.input_lag = {0s, 3s}, .two_encoders = true, .sabotage = Sabotage::kViewerTakesAll}};
  show.open();
  show.kill(kA);
  ASSERT_LT(show.pause_in(5s), 3s);
  const std::vector<int>& played = show.checkers.played();
  known_issue([&] { EXPECT_EQ(std::ranges::adjacent_find(played, std::greater_equal{}), played.end()); });
}

TEST(KnownIssue, WithoutAnExactSpliceViewersWaitForAKeyframeHoweverFar) {
  Show show{{.keyframe_interval = 10s, .two_encoders = true}};
  show.open();
  show.kill(kA);
  const Duration pause = show.pause_in(10s);
  ASSERT_TRUE(show.acts(kB));
  EXPECT_LE(show.pause_in(5s), 1s) << "the next keyframe ends the wait";
  known_issue([&] { EXPECT_LE(pause, 3s); });
}

TEST(Failover, AFrameThatTheEncoderSkipsWhileThePartnerIsDownLeavesNoMark) {
  Show show;
  show.open();
  show.kill(kB);
  show.run_for(3s);
  ASSERT_TRUE(only_awaits_partner(show.machine(kA).disk));
  show.machine(kA).unfed = 1;
  show.run_for(kFrameTime);
  show.machine(kA).unfed = 0;
  show.run_for(5s);
  EXPECT_TRUE(only_awaits_partner(show.machine(kA).disk));
  show.expect_proof_with_partner(kA);
}

TEST(Failover, ABreakIsNoHoleThoughThePartnerHasBeenAwaySinceTheElection) {
  Show show;
  show.open();
  show.stop_encoder();
  show.run_for(100ms);
  for (const Host host : {kB, kA}) show.kill(host);
  show.machine(kA).unfed = 0;
  show.start(kA);
  show.run_for(8s);
  show.stop_encoder();
  show.run_for(2s);
  show.machine(kA).unfed = 0;
  show.run_for(3s);
  EXPECT_TRUE(only_awaits_partner(show.machine(kA).disk));
  EXPECT_GT(show.machine(kA).disk.vouched_until, show.agenda.now());
  show.expect_proof_with_partner(kA);
}

TEST(Failover, ATakeoverSecondsAfterABreakInTheInputLeavesNoMark) {
  Show show;
  show.open();
  for (const Host host : {kA, kB}) show.machine(host).unfed = 1;
  show.run_for(20s);
  for (const Host host : {kA, kB}) show.machine(host).unfed = 0;
  show.run_for(3s);
  show.kill(kA);
  show.run_for(12s);
  ASSERT_TRUE(show.acts(kB));
  EXPECT_TRUE(only_awaits_partner(show.machine(kB).disk));
  show.start(kA);
  show.run_for(12s);
  EXPECT_TRUE(is_proved(show.machine(kB).disk));
}

// Viewers cannot tell one encoder's pictures in the other's, so the model takes all that is pushed.
TEST(Failover, AnotherEncoderThatIsLateRepeatsNoMomentAndItsExportSaysThatItMay) {
  for (const auto& [interval, lag] : {std::pair{1000ms, 1400ms}, {2000ms, 480ms}}) {
    for (Duration phase = 0s; phase < interval; phase += interval / 4) {
      for (const bool killed : {true, false}) {
        Show show{{.input_lag = {0s, lag},
                   .keyframe_interval = interval,
                   .two_encoders = true,
                   .sabotage = Sabotage::kViewerTakesAll}};
        show.open();
        show.run_for(24s + phase);
        killed ? show.kill(kA) : show.ask(kA, Request::kHandOver);
        EXPECT_LT(show.pause_in(4s), 2700ms);
        const std::vector<int>& played = show.checkers.played();
        EXPECT_EQ(std::ranges::adjacent_find(played, std::greater_equal{}), played.end());
        Editor editor;
        for (const auto& entry : show.machine(kB).disk.segments) editor.add(entry.second);
        EXPECT_FALSE(editor.finish().guesses.empty());
      }
    }
  }
}

TEST(Failover, AStandbyWhoseInputEndedEarlierDoesNotEndTheEventAndGivesUp) {
  for (const Duration earlier : {500ms, 10'000ms}) {
    Show show;
    show.open();
    Partnership& standby = show.machine(kB).server->partnership();
    show.machine(kB).unfed = 1;
    standby.end_input();
    show.run_for(earlier);
    show.kill(kA);
    show.run_for(30s);
    EXPECT_FALSE(show.acts(kB) || standby.gives_up(show.agenda.now()));
    show.run_for(32s);
    EXPECT_FALSE(standby.dismissal());
    EXPECT_TRUE(standby.gives_up(show.agenda.now()));
  }
}

TEST(Failover, AnArchiveIsMarkedWhileItLacksTheLastSegmentsOfADeposedOrigin) {
  Show show{{.own_trackers = false}};
  show.open();
  show.cut(kA, {kB}, Paths::kCopies);
  show.run_for(200ms);
  show.ask(kB, Request::kForce);
  show.run_for(5s);
  EXPECT_TRUE(show.acts(kB) && has_holes(show.machine(kB).disk));
  show.heal_and_check();
}

TEST(Failover, AnArchiveIsMarkedUntilALateInputHasMadeGoodWhatADeadOriginNeverSent) {
  Show show{{.input_lag{0s, 2s}}};
  show.open();
  show.cut(kA, {kB}, Paths::kCopies);
  show.run_for(3s);
  show.kill(kA);
  show.run_for(1500ms);
  EXPECT_TRUE(show.acts(kB) && has_holes(show.machine(kB).disk));
  show.run_for(8s);
  EXPECT_TRUE(only_awaits_partner(show.machine(kB).disk));
  show.heal_and_check();
}

TEST(Failover, OnceEtcdHasForgottenABreakIsAHoleEverywhereUntilEveryPartnerHasBeenHeard) {
  constexpr Host kC = 2;
  Show show{{.servers = 3}};
  show.open();
  show.restore_etcd({});
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.run_for(2s);
  show.machine(kA).unfed = show.machine(kB).unfed = 0;
  show.run_for(10s);
  EXPECT_TRUE(has_holes(show.machine(kA).disk) && has_holes(show.machine(kB).disk));
  show.start(kC);
  show.heal_and_check();
}

}  // namespace
}  // namespace mixcast::lab::failover
