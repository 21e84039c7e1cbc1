#include <gmock/gmock.h>

#include "protocol/tracking/announcer/run_start.h"
#include "tests/tracker/restart.h"

namespace mixcast::tracker_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(FirstStart, TakesOneRoundTrip) {
  World world;
  const Host& origin = world.add_origin();
  EXPECT_EQ(time_to_ready(world, origin), 20ms);
  EXPECT_NEAR(*origin.origin->first_segment(), kEpoch.time_since_epoch() / 1ms, 50);
  world.run_for(30s);
  EXPECT_TRUE(origin.warnings.empty());
}

TEST(FirstNumber, MakesUpForALongWaitUnlessAnotherRunBeganInIt) {
  const SegmentId start = kEpoch.time_since_epoch() / 1ms;
  const auto first = [](Duration waited, Duration last_stored_ago) {
    return tracking::first_number(kEpoch, waited, {}, {.last_stored = kEpoch - last_stored_ago});
  };

  EXPECT_EQ(first(5s, 6s), start);
  EXPECT_EQ(first(6s, 6s), start - 500);
  EXPECT_EQ(first(40s, 41s), start - 2000);
  EXPECT_EQ(first(40s, 30s), start);
}

TEST(FirstStart, WaitsOnlyBrieflyForADeadTracker) {
  World world;
  world.kill(world.tracker(0));
  EXPECT_LT(time_to_ready(world, world.add_origin()), 300ms);
}

TEST(FirstStart, WhereNoTwoClocksAgreeOnlyANewKeyBeginsAndByTheEarliestTracker) {
  World world;
  world.restart_tracker(0, 1h);
  world.restart_tracker(1, -1h);
  Host& unsure = world.add_origin();
  EXPECT_EQ(time_to_ready(world, unsure), 30s);
  EXPECT_THAT(unsure.warnings, Contains(HasSubstr("set the wrong one right")));
  world.kill(unsure);

  const Host& origin = world.add_origin({.key_is_new = true});
  EXPECT_EQ(time_to_ready(world, origin), 20ms);
  EXPECT_NEAR(*origin.origin->first_segment(), (kEpoch + 30s - 1h).time_since_epoch() / 1ms, 50);
}

TEST_F(Restart, AKeyThatPassesForNewDoesNotOverruleTheDisk) {
  run_event();
  world.restart_trackers(-1h);
  expect_waiting({.last_stored = last_birth, .key_is_new = true}, "behind what this event has already");
}

TEST_F(Restart, ContinuesTheClockWhateverTheDiskAndTheWallClockSay) {
  run_event();
  for (const Duration error : {0h, -1h, 1h}) {
    for (const auto stored : {std::optional{last_birth}, {last_birth - 10s}, {}}) {
      const Duration jump = jump_of({error, stored});
      EXPECT_GE(jump, 0ms);
      EXPECT_LT(jump, 30ms);
      EXPECT_EQ(waited, 20ms);
      world.run_for(1s);
      EXPECT_TRUE(origin->warnings.empty());
      last_birth = world.event_time(*origin);
      world.kill(*origin);
    }
  }
}

TEST_F(Restart, IsQuickWithATrackerDown) {
  run_event();
  world.kill(world.tracker(1));
  EXPECT_GE(jump_of({.wall_clock_error = -1h}), 0ms);
  EXPECT_LT(waited, 100ms);
}

TEST_F(Restart, WaitsForTheDistantTrackerThatKnowsMore) {
  run_event();
  world.restart_tracker(0, -1h);
  world.tracker(1).line.delay = 100ms;
  EXPECT_GE(jump_of({.wall_clock_error = -1h}), 0ms);
}

TEST_F(Restart, TwoFreshTrackersOutvoteAClockSetBack) {
  run_event();
  world.restart_trackers();
  world.run_for(100ms);
  last_birth += 100ms;
  EXPECT_GE(jump_of({.wall_clock_error = -1h}), -20ms);
}

TEST_F(Restart, ViewersVouchForTheClockWhenEveryWallClockIsSetBack) {
  run_event(3);
  world.restart_trackers(-1h);
  world.run_for(2500ms);
  last_birth += 2500ms;
  const Duration jump = jump_of({.wall_clock_error = -1h});
  EXPECT_GE(jump, 0ms);
  EXPECT_LT(jump, 100ms);
}

TEST_F(Restart, AStrangersWordMovesTheClockOnlyBySeconds) {
  run_event(1);
  world.restart_trackers();
  world.call(*audience[0], [&](Instant now) { audience[0]->viewer->note_birth(now, last_birth + 11h); });
  world.run_for(2500ms);
  last_birth += 2500ms;

  EXPECT_NEAR(to_seconds(jump_of({.last_stored = last_birth - 3s})), 2, 0.1);
}

TEST_F(Restart, AViewerProvesToFreshTrackersWhatWasPublished) {
  run_event(1);
  const SegmentId last = give_receipt(*audience[0]);
  world.restart_trackers();
  world.run_for(2500ms);
  last_birth += 2500ms;
  jump_of({});
  EXPECT_EQ(origin->origin->published_before(), last);
}

TEST_F(Restart, AViewerThatComesBackLateProvesItToo) {
  run_event(1);
  const SegmentId last = give_receipt(*audience[0]);
  audience[0]->line.cut = true;
  world.restart_trackers();
  jump_of({});
  world.run_for(10s);
  ASSERT_EQ(origin->origin->published_before(), 0);
  audience[0]->line.cut = false;
  world.run_for(10s);
  EXPECT_EQ(origin->origin->published_before(), last);

  world.wiretap = [&](const Packet& packet) {
    const auto message = tracking::decode(world.key().channel, packet.bytes).value();
    const auto* request = std::get_if<tracking::Request>(&message);
    EXPECT_FALSE(request && request->receipt) << "once is enough";
  };
  world.run_for(5s);
}

TEST_F(Restart, AViewerProvesToARunOfAnotherTermWhatTheTrackersWereNeverTold) {
  run_event(1);
  const SegmentId last = give_receipt(*audience[0]);
  jump_of({.last_term = 2});
  world.run_for(10s);
  EXPECT_EQ(origin->origin->published_before(), last);
}

TEST_F(Restart, AForgedReceiptOrThatOfAnEventsEndProvesNothing) {
  run_event(2);
  Receipt receipt{audience[0]->viewer->beacon()->first_segment + 1800, last_birth};
  audience[0]->viewer->keep_receipt(receipt);
  receipt.signature = sign_receipt(real_crypto(), world.key(), receipt, Signed::kEnd);
  audience[1]->viewer->keep_receipt(receipt);
  world.restart_trackers();
  world.run_for(2500ms);
  last_birth += 2500ms;
  jump_of({});
  world.run_for(5s);
  EXPECT_EQ(origin->origin->published_before(), 0);
}

TEST_F(Restart, WaitsWhileOneFreshTrackerDisagreesAndGoesOnWhenViewersReturn) {
  run_event(1);
  audience[0]->line.cut = true;
  world.kill(world.tracker(1));
  world.restart_tracker(0);
  expect_waiting({.wall_clock_error = -1h}, "-3600 s");

  audience[0]->line.cut = false;
  EXPECT_LT(time_to_ready(world, *origin), 3s);
  EXPECT_GT(world.event_time(*origin), last_birth + 20s);
}

TEST_F(Restart, WaitsWhenAllClocksAreBehindTheDisk) {
  run_event();
  world.restart_trackers(-1h);
  expect_waiting({-1h, last_birth - 10s}, "behind what this event has already published");
}

TEST(Partners, GoByTheEarlierOfTheirClocksUnlessTheDiskRefutesIt) {
  const auto start = [](Duration ours, Duration theirs) {
    const std::vector<tracking::Testimony> told{{.wall_clock = kEpoch + ours, .is_own = true},
                                                {.wall_clock = kEpoch + theirs}};
    return tracking::choose_run_start(
        {}, told, {.wall_clock = kEpoch + ours, .last_stored = kEpoch - 5s, .has_partners = true});
  };
  EXPECT_EQ(start(1h, 0h), kEpoch + 1ms);
  EXPECT_EQ(start(0h, 1h), kEpoch + 1ms);
  EXPECT_EQ(start(0h, -1h), kEpoch + 1ms);
}

TEST_F(Restart, WaitsWhileNoTrackerAnswersEvenWithADisk) {
  run_event();
  world.kill(world.tracker(0));
  world.kill(world.tracker(1));
  expect_waiting({.last_stored = last_birth}, "no tracker answers");
  world.restart_tracker(1);
  EXPECT_LT(time_to_ready(world, *origin), 500ms);
}

TEST_F(Restart, ViewersLearnTheNewRunAndItsOrigin) {
  run_event(3);
  jump_of({});
  world.run_for(2200ms);
  for (const Host* viewer : audience) {
    EXPECT_EQ(viewer->viewer->beacon()->first_segment, origin->origin->first_segment());
    EXPECT_EQ(viewer->viewer->origin(), origin->contact);
    EXPECT_LT(std::chrono::abs(world.event_time(*viewer) - world.event_time(*origin)), 2ms);
  }
}

TEST_F(Restart, ATrackerThatMissedItLearnsFromViewersAndMisleadsNobody) {
  run_event(1);
  world.tracker(1).line.cut = true;
  jump_of({});
  world.run_for(3s);
  const Contact current = origin->contact;
  world.kill(*origin);
  world.kill(world.tracker(0));
  world.tracker(1).line.cut = false;
  world.run_for(4s);
  EXPECT_EQ(audience[0]->viewer->origin(), current);
  EXPECT_TRUE(world.ask(*audience[0]).empty());
}

// The origin comes back at its address while no tracker is up.
class LastResort : public Restart {
 protected:
  void restart(const OriginOptions& options) {
    run_event(2);
    world.kill(world.tracker(0));
    world.kill(world.tracker(1));
    for (Host* viewer : audience)
      world.call(*viewer, [&](Instant now) { viewer->viewer->want_candidates(now); });
    world.run_for(3s);
    last_birth += 3s;
    origin = &world.host_at(audience[0]->viewer->origin()->address);
    world.restart_origin(*origin, options);
  }
  void miss_origin(Host& viewer, Duration span) {
    for (; span > 0s; span -= 200ms, last_birth += 200ms) {
      world.call(viewer, [&](Instant now) { viewer.viewer->miss_origin(now); });
      world.run_for(200ms);
    }
  }
  // One request of that viewer's, which does not get through.
  tracking::Request overhear(Host& viewer) {
    Bytes bytes;
    world.wiretap = [&](const Packet& packet) {
      if (packet.to == origin->contact.address) bytes = packet.bytes;
    };
    viewer.line.cut = true;
    world.call(viewer, [&](Instant now) { viewer.viewer->miss_origin(now); });
    viewer.line.cut = false;
    world.wiretap = nullptr;
    return std::get<tracking::Request>(tracking::decode(world.key().channel, bytes).value());
  }
  std::size_t send(const Host& from, const tracking::Request& request) {
    Bytes bytes(tracking::kPaddedBytes);
    bytes.resize(tracking::encode(world.key().channel, request, bytes));
    world.inject({from.contact.address, origin->contact.address, bytes});
    return bytes.size();
  }
  void expect_clock_to_go_on() {
    ASSERT_TRUE(origin->origin->first_segment());
    EXPECT_LT(std::chrono::abs(world.event_time(*origin) - last_birth), 50ms);
    EXPECT_EQ(audience[0]->viewer->origin(), origin->contact);
  }
};

TEST_F(LastResort, AViewerBringsTheClockToAnOriginThatHasLostItsDiskAndItsTime) {
  restart({.wall_clock_error = -1h});
  miss_origin(*audience[0], 800ms);
  expect_clock_to_go_on();
}

TEST_F(LastResort, AViewerProvesWhatWasPublished) {
  restart({});
  const SegmentId last = give_receipt(*audience[1]);
  miss_origin(*audience[0], 800ms);
  ASSERT_TRUE(origin->origin->first_segment());
  miss_origin(*audience[1], 400ms);
  EXPECT_EQ(origin->origin->published_before(), last);
}

TEST_F(LastResort, AFastWallClockDoesNotLeaveTheOtherViewersBehind) {
  restart({.wall_clock_error = 1h, .last_stored = kEpoch});
  miss_origin(*audience[0], 800ms);
  expect_clock_to_go_on();
}

TEST_F(LastResort, ALiarThatComesFirstDoesNotSetTheEventBack) {
  restart({.wall_clock_error = -1h});
  tracking::Request lie = overhear(*audience[1]);
  lie.retelling->latest -= 50s;
  send(*audience[1], lie);
  world.run_for(150ms);
  last_birth += 150ms;
  miss_origin(*audience[0], 800ms);
  expect_clock_to_go_on();
}

TEST_F(LastResort, ALiarMovesTheClockOnlyBySeconds) {
  restart({.last_stored = kEpoch + 59s});
  tracking::Request lie = overhear(*audience[1]);
  lie.retelling->latest += 23h;
  send(*audience[1], lie);
  world.run_for(2s);

  ASSERT_TRUE(origin->origin->first_segment());
  EXPECT_LT(world.event_time(*origin), last_birth + 2s + 2100ms);
}

TEST_F(LastResort, ALiarAloneIsRefutedByTheMark) {
  restart({.last_stored = kEpoch + 59s});
  tracking::Request lie = overhear(*audience[1]);
  lie.retelling->latest -= 50s;
  send(*audience[1], lie);
  world.run_for(2s);
  EXPECT_FALSE(origin->origin->first_segment());
}

TEST_F(LastResort, ForgedRequestsDrawFewAnswersAndNoLongerOnes) {
  restart({});
  const tracking::Request request = overhear(*audience[1]);
  miss_origin(*audience[0], 800ms);
  const Host& victim = world.add_host();
  std::size_t size = 0;
  for (int i = 0; i < 1'000; ++i) size = send(victim, request);
  world.run_for(1s);

  ASSERT_THAT(victim.inbox.size(), testing::AllOf(testing::Gt(0), testing::Le(50)));
  EXPECT_LT(victim.inbox[0].bytes.size(), size);
}

TEST(Rivals, BothOriginsReportTheOther) {
  World world;
  const Host& first = world.start_event();
  const Host& second = world.start_event();
  world.run_for(1s);
  EXPECT_THAT(first.warnings, Contains(HasSubstr("another origin")));
  EXPECT_THAT(second.warnings, Contains(HasSubstr("another origin")));
  EXPECT_EQ(world.add_audience(1)[0]->viewer->origin(), second.contact);
}

TEST(Rivals, TheFirstNamesTheOtherAndTakesItsAudienceBackWhenThatHasGone) {
  World world;
  const Host& first = world.start_event();
  const Host& viewer = *world.add_audience(1)[0];
  Host& second = world.start_event();
  world.run_for(30s);
  EXPECT_EQ(first.origin->rival(world.clock_of(first)), second.contact.address);
  EXPECT_EQ(viewer.viewer->origin(), second.contact);

  const EventTime last_birth = world.event_time(second);
  world.kill(second);
  world.run_for(6s);
  EXPECT_EQ(viewer.viewer->origin(), first.contact);
  EXPECT_GT(first.origin->first_segment(), last_birth.time_since_epoch() / 1ms);
  EXPECT_GE(world.event_time(first), last_birth + 6s);
  EXPECT_FALSE(first.origin->rival(world.clock_of(first)));
}

TEST(Rivals, TheFirstUsesNoNumberUntilTheOtherHasGoneEvenIfTheTrackersForgetThatOne) {
  World world;
  const Host& first = world.start_event();
  Host& second = world.start_event();
  world.run_for(1s);
  EXPECT_TRUE(first.origin->has_lost());
  EXPECT_FALSE(second.origin->has_lost());

  const EventTime last_birth = world.event_time(second);
  world.kill(second);
  world.restart_trackers();
  world.run_for(3s);
  EXPECT_FALSE(first.origin->has_lost());
  EXPECT_GT(first.origin->first_segment(), last_birth.time_since_epoch() / 1ms);
}

TEST(NewMachine, ItsSlowClockIsNotConfirmedByItsOwnTrackerWhileViewersKnowBetter) {
  World world{1};
  Host& origin = world.start_event();
  const auto audience = world.add_audience(3);
  world.run_for(10s);
  const EventTime last_birth = world.event_time(origin);
  world.restart_tracker(0, -60s);
  world.restart_origin(origin, {.wall_clock_error = -60s, .own_tracker = world.tracker(0).contact.address});
  world.run_for(400ms);
  for (Host* viewer : audience) world.call(*viewer, [&](Instant now) { viewer->viewer->check_origin(now); });
  time_to_ready(world, origin);
  EXPECT_GT(origin.origin->first_segment(), last_birth.time_since_epoch() / 1ms);
}

TEST(End, AnEarlyViewerOfTheNextEventWaitsForIt) {
  World world;
  Host& origin = world.start_event();
  world.call(origin,
             [&](Instant now) { origin.origin->end_event(now, *origin.origin->first_segment() + 9); });
  world.run_for(1s);
  world.kill(origin);
  world.run_for(3s);
  const Host& early = world.add_viewer();
  world.run_for(10s);
  EXPECT_FALSE(early.viewer->beacon());
  EXPECT_THAT(early.retries.at(0).reason, HasSubstr("has not begun"));

  const Host& next = world.start_event();
  world.run_for(1s);
  EXPECT_EQ(early.viewer->origin(), next.contact);
}

TEST(End, ReachesViewersAndANewRunFollows) {
  World world;
  Host& origin = world.start_event();
  const auto audience = world.add_audience(2);
  const SegmentId end = *origin.origin->first_segment() + 90;
  world.call(origin, [&](Instant now) { origin.origin->end_event(now, end); });
  world.run_for(20ms);
  world.ask(*audience[0]);
  EXPECT_EQ(audience[0]->viewer->beacon()->end, end);
  world.run_for(2100ms);
  EXPECT_EQ(audience[1]->viewer->beacon()->end, end);

  world.kill(origin);
  const Host& next = world.start_event();
  EXPECT_GT(next.origin->first_segment(), end);
  EXPECT_EQ(next.origin->published_before(), end - 1);
  EXPECT_EQ(next.origin->ended_before(), end);
  EXPECT_FALSE(world.add_audience(1)[0]->viewer->beacon()->end);
  EXPECT_FALSE(audience[0]->viewer->beacon()->end);
}

}  // namespace
}  // namespace mixcast::tracker_test
