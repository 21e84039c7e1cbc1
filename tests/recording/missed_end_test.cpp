// A cut-off primary (term 1) stores for event 1, while its partner (term 2) ends that and begins event 2.

#include "origin/archive/missed_ends.h"
#include "tests/recording/aging.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr EventId kPrimarys = with_number({1, 0xaaaaULL << 48}, 1);
constexpr EventId kFirstOfStandby = with_number({1, 0xbbbbULL << 48}, 1);

class MissedEnd : public Shows {
 protected:
  MissedEnd() { std::filesystem::create_directories(data); }

  static EventTime at(int frame) { return kShowBegins + frame * kFrameTime; }

  // Stores those frames as more of that term's run.
  void record(Term term, EventId event, int from, int to) {
    std::vector<Segment> segments = numbered(show.cuts(show.starts[from], show.starts[to]), term);
    const RunId run{number_at(kShowBegins, term), term, event};
    for (Segment& segment : segments) {
      segment.previous = lasts[term];
      segment.id = lasts[term] = std::max(lasts[term] + 1, run.first);
      segment.run = run;
    }
    Archive copies = Archive::open_copies(data, disk).value();
    copies.end_chunk();
    ASSERT_TRUE(copies.commit(segments));
  }
  // The partner ends an event, which it has stored in that term or not at all, and opens the next.
  void end_event(EventNumber event, int frame, EventId recording = {}, Term term = 0) {
    const SegmentId ms = at(frame).time_since_epoch() / 1ms;
    ledger.add(event, {.ordered = at(frame) - 1ms, .recording = recording, .spooled = term == 0});
    ledger.add(event + 1, {});
    ASSERT_TRUE(term == 0 || write_note(data, end_note(lasts[term], at(frame) - 1ms, recording)));
    ASSERT_TRUE(write_note(data, NoteKind::kTime, ms - 1));
    ASSERT_TRUE(write_note(data, NoteKind::kOpened, ms + 500));
    ASSERT_TRUE(write_ledger(data, ledger));
  }
  void meet() {
    MissedEnds ends{data};
    for (int facts = 0; ends.store_next(ledger, read_catalog(data).value(), true).value();)
      ASSERT_LT(++facts, 10);
  }
  void expect_frames(EventNumber event, int from, int to) {
    const auto recording =
        Recording::open(data, {.event = std::to_string(ledger.recording_of(event).ordinal)});
    ASSERT_TRUE(recording) << recording.error();
    EXPECT_THAT(recording->missing(), IsEmpty()) << event;
    EXPECT_EQ((recording->clips().front().born - kShowBegins) / kFrameTime, from) << event;
    EXPECT_EQ(recording->clips().size(), to - from) << event;
  }

  Ledger ledger;
  std::map<Term, SegmentId> lasts;
};

TEST_F(MissedEnd, TwoMatchesWithOneOrdinalStayApart) {
  const EventId second = with_number(kFirstOfStandby, 2);
  record(1, kPrimarys, 0, 100);
  end_event(1, 120);
  record(2, second, 200, 250);
  end_event(2, 260, second, 2);
  meet();
  EXPECT_EQ(ledger.recording_of(2).ordinal, 1);
  expect_frames(1, 0, 100);
  expect_frames(2, 200, 250);
}

TEST_F(MissedEnd, APrimaryThatLacksTheSecondMatchDoesNotGiveTheFirstForIt) {
  record(1, kPrimarys, 0, 100);
  ledger.add(2, {.recording = with_number(kFirstOfStandby, 2)});
  end_event(1, 120);
  meet();
  EXPECT_FALSE(Recording::open(data, {.event = "1"}));
}

TEST_F(MissedEnd, ARunThatBeganAfterTheEndIsTheNextEvents) {
  record(2, kFirstOfStandby, 0, 100);
  end_event(1, 120, kFirstOfStandby, 2);
  record(1, kPrimarys, 200, 250);
  meet();
  ledger.add(2, {.ordered = at(260)});
  ledger.close(2, read_catalog(data).value());
  ASSERT_TRUE(write_ledger(data, ledger));
  meet();
  EXPECT_EQ(ledger.recording_of(1).ordinal, 1);
  expect_frames(1, 0, 100);
  expect_frames(2, 200, 250);
}

TEST_F(MissedEnd, OneRunWithThreeMatchesIsDealtOutAndNotExportedBefore) {
  for (const int match : {0, 1, 2}) {
    record(1, kPrimarys, 150 * match, 150 * match + 50);
    end_event(match + 1, 150 * match + 60);
  }
  EXPECT_THAT(open({.event = "1"}).holes(), Contains(HasSubstr("missed the End")));
  meet();
  for (const int match : {0, 1, 2}) expect_frames(match + 1, 150 * match, 150 * match + 50);
}

TEST_F(MissedEnd, AnEncoderThatRunsOnIsTheRecordingOfAnEventThatHasNoOther) {
  record(1, kPrimarys, 0, 400);
  end_event(1, 115);
  end_event(2, 350);
  meet();
  expect_frames(1, 0, 115);
  expect_frames(2, 150, 350);
}

TEST_F(MissedEnd, AnEncoderThatRunsOnStaysOutOfAnEventThatHasARecording) {
  const EventId second = with_number(kFirstOfStandby, 2);
  record(1, kPrimarys, 0, 300);
  end_event(1, 130);
  record(2, second, 400, 450);
  end_event(2, 460, second, 2);
  meet();
  expect_frames(1, 0, 130);
  expect_frames(2, 400, 450);
}

TEST_F(MissedEnd, AMatchOfWhichEachServerHasHalfIsWhole) {
  const EventId second = with_number({2, 0xccccULL << 48}, 2);
  record(1, kPrimarys, 0, 50);
  end_event(1, 60, kPrimarys, 1);
  record(1, kPrimarys, 200, 250);
  record(2, second, 250, 300);
  end_event(2, 310, second, 2);
  meet();
  expect_frames(1, 0, 50);
  expect_frames(2, 200, 300);
}

TEST_F(MissedEnd, TheEndOfAnEmptyEventDoesNotAddWhatOverranTheLast) {
  record(1, kPrimarys, 0, 50);
  end_event(1, 50, kPrimarys, 1);
  record(1, kPrimarys, 50, 100);
  ASSERT_TRUE(write_note(data, end_note(lasts[1], at(400), kPrimarys)));
  expect_frames(1, 0, 50);
}

TEST_F(MissedEnd, BothServersEndOneEventOfWhichEachHasHalf) {
  record(1, kPrimarys, 0, 50);
  record(2, kFirstOfStandby, 50, 100);
  end_event(1, 120, kPrimarys, 1);
  end_event(1, 120, kFirstOfStandby, 2);
  meet();
  expect_frames(1, 0, 100);
}

TEST_F(MissedEnd, AnOrdinalThatBothServersHaveConfirmedNamesNeitherMatch) {
  const EventId second = with_number(kFirstOfStandby, 2);
  record(1, kPrimarys, 0, 100);
  end_event(1, 120, kPrimarys, 1);
  record(2, second, 200, 250);
  end_event(2, 260, second, 2);
  meet();
  EXPECT_FALSE(Recording::open(data, {.event = "1"}));
  expect_frames(1, 0, 100);
  expect_frames(2, 200, 250);
}

}  // namespace
}  // namespace mixcast::testing
