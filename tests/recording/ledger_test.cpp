// An event's number is in its records, and its state and recording are read from there.

#include "origin/archive/ledger.h"

#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/archive/kept/keeper.h"
#include "origin/control/seat.h"
#include "tests/recording/aging.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing {
namespace {

class Numbered : public Shows {
 protected:
  // A run of one segment in a new term. No end is stored, as on a disk that has missed it.
  EventId run(const Occasion& occasion, Joint joint = Joint::kLoose) {
    std::filesystem::create_directories(data);
    ++term_;
    Segment segment = numbered(show.cuts(show.starts[0], show.starts[50]), term_).front();
    segment.born += term_ * 10s + later;
    segment.id = number_at(segment.born, term_);
    segment.previous = std::exchange(last, segment.id);
    segment.joint = joint;
    segment.run.term = term_;
    segment.run = {segment.id, term_, drawn.value_or(choose_event(data, segment, occasion).value())};
    Archive copies = Archive::open_copies(data, disk).value();
    copies.end_chunk();
    EXPECT_TRUE(copies.commit(std::vector{segment}));
    return segment.run.event;
  }
  [[nodiscard]] Catalog catalog() const { return read_catalog(data).value(); }

  Duration later{};
  std::optional<EventId> drawn;

 private:
  Term term_ = 0;
};

TEST_F(Numbered, RunsOfTwoEventsAreNeverOneRecordingThoughTheEndIsMissing) {
  const EventId first = run({1});
  EXPECT_EQ(run({1}), first);
  const EventId second = run({3});
  EXPECT_EQ(second.ordinal, 2);
  EXPECT_EQ(run({3}), second);
  ASSERT_EQ(catalog().events().size(), 2);
  EXPECT_EQ(catalog().events().back().number, 3);
}

TEST_F(Numbered, ASuccessorWhoseClockIsAnHourFastStaysInTheRecording) {
  const EventId first = run({1});
  later = 1h;
  EXPECT_EQ(run({1}), first);
  EXPECT_EQ(catalog().events().size(), 1);
  EXPECT_TRUE(catalog().notes().breaks.empty());
}

TEST_F(Numbered, NoBreakPartsAnEventWithAnId) {
  const EventId first = run({1});
  later = 20h;
  EXPECT_EQ(run({1}), first);
  later = 21h;
  EXPECT_EQ(run({1}, Joint::kRestarts), first);
  EXPECT_EQ(open({.event = "1"}).clips().size(), 3);
  EXPECT_TRUE(catalog().notes().breaks.empty());
}

TEST_F(Numbered, NoBreakPartsAnEventWithoutTheApi) {
  const EventId first = run({}, Joint::kBeginsEvent);
  later = 80min;
  EXPECT_EQ(run({}, Joint::kRestarts), first);
  later += 100h;
  EXPECT_EQ(run({}), first);
  EXPECT_EQ(open({.event = "last"}).clips().size(), 3);
  EXPECT_TRUE(catalog().notes().breaks.empty());
  end();
  EXPECT_EQ(run({}, Joint::kBeginsEvent).ordinal, 2);
}

TEST_F(Numbered, ALongBreakStillEndsAnEventThatFormatFourBeganWithoutTheApi) {
  drawn = {1, 0xabc1};
  run({}, Joint::kBeginsEvent);
  drawn.reset();
  later = 80min;
  EXPECT_EQ(run({}, Joint::kRestarts).ordinal, 2);
}

TEST_F(Numbered, WhatWasOnlySpooledBeforeOrAfterALongBreakIsInTheRecording) {
  later = 1h;
  run({1});
  Keeper keeper{{.data = data, .alone = false}, disk};
  const Footage before = film({.encoder = 2}, 50);
  const Footage after = film({.encoder = 3}, 50);
  for (const Cut& cut : before.cuts(0, before.stream.size())) keeper.add_cut(cut);
  for (const Cut& cut : after.cuts(0, after.stream.size(), 2h)) keeper.add_cut(cut);
  ASSERT_TRUE(keeper.sweep(kNever));
  ASSERT_TRUE(write_note(data, end_note(last, kShowBegins + 3h, catalog().events().back().id)));
  const std::vector<Event> events = open().events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_GT(events[0].bytes, before.stream.size() + after.stream.size());
}

// It publishes at 1 h, and is ended at 3 h.
class SpooledWithoutTheApi : public Numbered {
 protected:
  void hold_event(Duration spooled_at) {
    later = 1h;
    run({});
    Keeper keeper{{.data = data, .alone = false}, disk};
    const Footage input = film({.encoder = 2}, 50);
    for (const Cut& cut : input.cuts(0, input.stream.size(), spooled_at)) keeper.add_cut(cut);
    ASSERT_TRUE(keeper.sweep(kNever));
    ASSERT_TRUE(write_note(data, end_note(last, kShowBegins + 3h, catalog().events().back().id)));
  }
};

TEST_F(SpooledWithoutTheApi, AfterALongBreakIsInTheRecording) {
  hold_event(2h);
  EXPECT_EQ(open().events().size(), 1);
}

TEST_F(SpooledWithoutTheApi, BeforeALongBreakIsInTheRecording) {
  hold_event(0h);
  const std::size_t events = open().events().size();
  known_issue([&] { EXPECT_EQ(events, 1); });
}

TEST_F(Numbered, AnEventThatAnEarlierVersionHasPartedKeepsBothRecordings) {
  run({1}, Joint::kBeginsEvent);
  later = 1h;
  drawn = with_number({2, 0xabcULL << 32}, 1);
  run({1}, Joint::kRestarts);
  EXPECT_THAT(open({.event = "2"}).remarks(),
              ::testing::Contains(::testing::HasSubstr("no End parts this from event 1")));
  EXPECT_EQ(open({.event = "1"}).clips().size(), 1);
}

TEST_F(Numbered, OlderVideoGoesToTheEventThatWasEndedAfterIt) {
  run({});
  Ledger ledger;
  ledger.add(1, {.ordered = catalog().events().back().last_born + 1min});
  ledger.inherit(2, catalog());
  EXPECT_EQ(ledger[1].inherited, 1);
  EXPECT_EQ(ledger[2].inherited, 0);
}

TEST_F(Numbered, AnEmptyDiskDoesNotReuseAClosedEventsOrdinal) { EXPECT_EQ(run({5, 4}).ordinal, 5); }

TEST_F(Numbered, AnEmptyLedgerLearnsWhichEventIsOpenAndThenItsEnd) {
  const EventId id = run({4});
  Ledger ledger;
  ledger.learn_from(catalog());
  EXPECT_EQ(ledger.running_at(EventTime::max()), 4);
  end();
  ledger.learn_from(catalog());
  EXPECT_EQ(ledger[4].recording, id);
  EXPECT_EQ(ledger.running_at(EventTime::max()), 5);
  ledger.close(5, catalog(), id);
  EXPECT_EQ(ledger[5].recording, EventId{});
}

TEST_F(Numbered, VideoWithoutANumberBelongsToTheEventThatFindsItOpen) {
  const EventId old = run({});
  Ledger ledger;
  ledger.inherit(2, catalog());
  EXPECT_EQ(run(ledger.occasion(2)), old);
  ledger.close(2, catalog());
  EXPECT_EQ(ledger[2].recording, old);
  ledger.inherit(3, catalog());
  EXPECT_EQ(ledger[3].inherited, 0);
  EXPECT_EQ(run(ledger.occasion(3)).ordinal, 2);
}

TEST_F(Numbered, LedgersMergeInAnyOrderAndSurviveTheDisk) {
  std::array<Ledger, 2> ledgers;
  for (std::uint32_t event = 1; event < 150; ++event) {
    ledgers[0].add(event, {.begun = true, .ordered = kShowBegins + event * 1s});
    ledgers[1].add(event + 3,
                   {.ordered = kShowBegins, .inherited = event % 2, .recording = EventId{event, 0xab}});
  }
  ASSERT_TRUE(write_ledger(data, ledgers[0]));
  const Ledger first = ledgers[0];
  ledgers[0].add(ledgers[1]);
  ledgers[1].add(first);
  EXPECT_EQ(ledgers[0], ledgers[1]);
  EXPECT_EQ(ledgers[0].events().size(), Ledger::kMostKept);
  ASSERT_TRUE(write_ledger(data, ledgers[0]));
  EXPECT_EQ(read_ledger(data).value(), ledgers[0]);
}

// A server starts at kStart, and joins event 1.
class Seated : public ::testing::Test {
 protected:
  static constexpr Instant kStart{1h};

  Seated() { seat.join(kStart, kShowBegins, ledger, false); }
  standby::Serving review(Duration after) {
    return seat.review(kStart + after, kShowBegins + after, ledger, false);
  }
  void end(EventNumber event, Duration after) {
    ledger.add(event, {.ordered = kShowBegins + after, .recording = EventId{}});
  }

  Ledger ledger;
  Seat seat{kStart, true};
};

TEST_F(Seated, AMissedEndEndsItsOwnEventAtItsOwnTime) {
  end(1, 10s);
  const standby::Serving serving = review(20s);
  EXPECT_EQ(serving.head.event, 1);
  EXPECT_EQ(serving.missed_end, kShowBegins + 10s);
}

TEST_F(Seated, AServerThatMissedEndAndBeginGoesOnWithoutItsOldInput) {
  end(1, 10s);
  ledger.add(2, {.begun = true});
  const standby::Serving serving = review(20s);
  EXPECT_EQ(serving.head.event, 2);
  EXPECT_FALSE(serving.missed_end);
  EXPECT_GT(serving.input_from, kStart + 20s);
}

TEST_F(Seated, AnEndFromBeforeTheStartDoesNotEndAnEventThatReusedItsNumber) {
  end(1, -20min);
  end(2, -10min);
  const standby::Serving serving = review(20s);
  EXPECT_EQ(serving.head.event, 3);
  EXPECT_FALSE(serving.missed_end);
}

TEST_F(Seated, AServerThatStartedCutOffBelongsToTheEventThatRanThen) {
  end(1, 10s);
  seat.join(kStart + 20s, kShowBegins + 20s, ledger, true);
  EXPECT_EQ(seat.event(), 1);
}

}  // namespace
}  // namespace mixcast::testing
