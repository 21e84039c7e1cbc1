// Ends, floors and refused reads between partners, on the simulator's stage.

#include "origin/failover/scrubber.h"
#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

using ::testing::ElementsAre;

SegmentId newest_on(const Disk& disk) { return disk.segments.rbegin()->first; }

// Removes the older half, and returns the floor.
SegmentId prune(Disk& disk) {
  const auto kept = std::next(disk.segments.begin(), std::ssize(disk.segments) / 2);
  disk.notes.add(NoteKind::kFloor, kept->first - 1);
  disk.segments.erase(disk.segments.begin(), kept);
  return disk.notes.floor();
}

TEST(Notes, AnEndReachesAPartnerThatWasAway) {
  Show show;
  show.open();
  show.kill(kB);
  const SegmentId last = newest_on(show.machine(kA).disk);
  show.machine(kA).disk.notes.ends.insert(last);
  show.restart(kA, show.machine(kA).disk);
  show.start(kB);
  show.run_for(3s);
  EXPECT_THAT(show.machine(kB).disk.notes.ends, ElementsAre(last));
  EXPECT_EQ(show.machine(kA).server->partnership().member().copier().partners_last_end(0), last);
}

TEST(Notes, TheNextEventsFirstSegmentTellsOfAnEndToo) {
  Show show;
  show.open();
  for (const Host host : {kB, kA}) show.kill(host);
  Disk& disk = show.machine(kA).disk;
  const SegmentId last = newest_on(disk);
  disk.notes.ends.insert(last);
  show.run_for(5s);
  for (const Host host : {kA, kB}) show.start(host);
  show.run_for(10s);
  EXPECT_THAT(ends_in_segments(show.machine(kB).disk), ElementsAre(last));
}

TEST(Notes, APartnerNeitherUndoesAPruneNorFollowsIt) {
  Show show;
  show.open();
  const SegmentId first = show.machine(kB).disk.segments.begin()->first;
  show.kill(kA);
  const SegmentId floor = prune(show.machine(kA).disk);
  show.start(kA);
  show.run_for(10s);
  EXPECT_TRUE(show.ready(kA));
  EXPECT_GT(show.machine(kA).disk.segments.begin()->first, floor);
  EXPECT_EQ(show.machine(kB).disk.segments.begin()->first, first);
  EXPECT_EQ(show.machine(kB).disk.notes.floor(), 0);
}

TEST(Scrubbing, DamageIsInTheStatusUntilAPartnerHasMendedIt) {
  Show show;
  show.open();
  show.kill(kB);
  const SegmentId rotten = show.machine(kA).disk.segments.begin()->first;
  show.machine(kA).disk.segments.erase(rotten);
  show.machine(kA).server->partnership().member().handle(show.agenda.now(),
                                                         standby::WasRead{{.first = rotten, .last = rotten}});
  show.run_for(3s);
  EXPECT_EQ(show.status(kA).damaged, 1);
  show.start(kB);
  show.run_for(5s);
  EXPECT_EQ(show.status(kA).damaged, 0);
}

TEST(Scrubbing, WhatHasRottedIsCopiedAgainWithoutARestart) {
  for (const Host host : {kA, kB}) {
    Show show;
    show.open();
    auto& segments = show.machine(host).disk.segments;
    const SegmentId rotten = segments.begin()->first;
    segments.erase(rotten);
    show.machine(host).server->partnership().member().handle(
        show.agenda.now(), standby::WasRead{{.first = rotten, .last = rotten}});
    show.run_for(3s);
    EXPECT_TRUE(segments.contains(rotten));
    EXPECT_TRUE(show.ready(kB));
  }
}

TEST(Scrubbing, ComesRoundToEverySegmentThoughMoreAreStored) {
  standby::Scrubber scrubber;
  standby::Numbers held{standby::from_to(10, 1000)};
  standby::Numbers read;
  int rounds = 0;
  for (int second = 0; second < 200; ++second) {
    held.add(standby::from_to(5000, 5000 + 30 * second));
    const auto next = scrubber.poll(Instant{second * 1s}, held);
    if (!next) continue;
    EXPECT_LT(next->last - next->first, standby::Scrubber::kMostInRead);
    read.add(standby::from_to(next->first, next->last));
    rounds += next->first == 10;
  }
  EXPECT_TRUE(contains(held, read));
  EXPECT_TRUE(contains(read, held & standby::from_to(0, 6000)));
  EXPECT_GT(rounds, 1);
}

TEST(Notes, AnEmptyDiskTakesItsPartnersFloor) {
  Show show;
  show.open();
  show.kill(kA);
  const SegmentId floor = prune(show.machine(kA).disk);
  show.start(kA);
  show.restart(kB, {});
  show.run_for(10s);
  EXPECT_EQ(show.machine(kB).disk.notes.floor(), floor);
}

TEST(Notes, AnEmptyDiskTakesItsPartnersBreaksAndAllItsFloors) {
  Show show;
  show.open();
  show.kill(kA);
  Notes& notes = show.machine(kA).disk.notes;
  notes.add(NoteKind::kBreak, 100);
  notes.add(NoteKind::kFloor, 200);
  notes.add({NoteKind::kFloor, 2000, 0, 1000});
  show.start(kA);
  show.restart(kB, {});
  show.run_for(10s);
  EXPECT_EQ(show.machine(kB).disk.notes.breaks, notes.breaks);
  EXPECT_EQ(show.machine(kB).disk.notes.pruned, notes.pruned);
}

TEST(Notes, AServerVouchesForItsEndOnlyWhileItWouldHearOfMore) {
  Show show;
  const auto vouches = [&](Host host) { return show.machine(host).disk.vouched_until > show.agenda.now(); };
  show.open();
  EXPECT_TRUE(vouches(kA) && vouches(kB));
  show.cut(kB, {kA, kEtcd, kAudience});
  show.run_for(3s);
  EXPECT_TRUE(vouches(kA));
  EXPECT_FALSE(vouches(kB));
  show.cut(kA, {kEtcd});
  show.run_for(3s);
  EXPECT_FALSE(vouches(kA));
}

TEST(Notes, TheServerThatEndsAnEventStaysUntilBothArchivesAreComplete) {
  Show show;
  show.open();
  show.cut(kA, {kB});
  show.run_for(3s);
  Partnership& ender = show.machine(show.acts(kB) ? kB : kA).server->partnership();
  ender.member().copier().note_term({NoteKind::kCutOff, 1});
  show.end_event(show.acts(kB) ? kB : kA);
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.run_for(1s);
  EXPECT_FALSE(ender.stays_for_copies(show.agenda.now())) << "nobody is there to stay for";
  show.paths = {};
  show.run_for(500ms);
  ASSERT_TRUE(ender.stays_for_copies(show.agenda.now()));
  while (ender.stays_for_copies(show.agenda.now())) show.run_for(kStep);
  show.run_for(50ms);
  EXPECT_TRUE(is_proved(show.machine(kA).disk) && is_proved(show.machine(kB).disk));
}

TEST(Notes, ABreakIsOfferedOnceWhatItFollowsIsPruned) {
  using namespace standby;
  Copier copier{{}, {}};
  copier.handle(kStart, Stock{Numbers{from_to(10, 20)}});
  copier.handle(kStart,
                WasRead{.read{.first = 10, .last = 15}, .pruned = Numbers{from_to(0, 15)}, .breaks{15}});
  EXPECT_TRUE(copier.shelf().notes().breaks.contains(15));
}

TEST(Notes, WhatTheDiskRefusedToReadIsLentLater) {
  using namespace standby;
  Copier copier{{}, {}};
  const standby::LinkId link{2};
  copier.handle(kStart, Stock{Numbers{from_to(10, 20)}});
  int reads = 0;
  for (Instant now = kStart; now < kStart + 1500ms; now += kStep) {
    copier.handle(now, standby::LinkMessage{link, encode(Numbers{})});
    while (const auto output = copier.poll(now, {})) {
      const Read* read = std::get_if<Read>(&*output);
      if (read != nullptr && ++reads == 1) copier.handle(now, WasRead{.read = *read, .failed = true});
    }
  }
  EXPECT_EQ(reads, 2);
  EXPECT_TRUE(contains(copier.shelf().offered(), from_to(10, 20)));
}

}  // namespace
}  // namespace mixcast::lab::failover
