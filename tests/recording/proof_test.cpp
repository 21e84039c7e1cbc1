// An export succeeds only on proof that nothing is missing from what was asked for.

#include <gmock/gmock.h>

#include <thread>

#include "base/crypto/hex.h"
#include "origin/archive/archive_thread.h"
#include "origin/archive/key_file.h"
#include "origin/archive/key_mark.h"
#include "origin/archive/lone_past.h"
#include "origin/export/recording.h"
#include "tests/support/footage.h"
#include "tests/support/known_issue.h"
#include "tests/support/old_formats.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
namespace fs = std::filesystem;

class Proof : public ::testing::Test {
 protected:
  // A segment for each frame. A lone origin's are numbered by their frames.
  [[nodiscard]] std::vector<Segment> run(int from, int to, SegmentId previous, Term term = 0) const {
    std::vector<Segment> all = numbered(show.cuts(show.starts[from], show.starts[to]), term);
    for (Segment& segment : all) segment.previous = std::exchange(previous, segment.id += from);
    return all;
  }
  static SegmentId number(int frame, Term term = 0) { return number_at(kShowBegins, term) + frame; }
  // Returns its chunk.
  Path store(std::span<const Segment> segments) {
    EXPECT_TRUE(Archive::open(data, disk)->commit(segments));
    return list_chunks(data)->back();
  }
  void serve_and_stop(const std::vector<Segment>& segments, Term term) {
    ArchiveThread writer{Archive::open(data, disk).value(), KeyMark{scratch / "key", {}}};
    for (const Segment& segment : segments) writer.store(segment, term);
    for (pollfd news = writer.interest(); writer.pending_bytes() > 0;)
      ASSERT_TRUE(::poll(&news, 1, 60'000) == 1 && writer.take_stored());
    writer.seal_at_stop(term);
  }
  void end_at(SegmentId last) { EXPECT_TRUE(write_note(data, NoteKind::kEnd, last)); }
  // The rehearsal, and the final in two chunks.
  std::array<Path, 3> record_two_events() {
    std::array chunks{store(run(0, 50, 0)), store(run(100, 110, number(49))),
                      store(run(110, 250, number(109)))};
    end_at(number(49));
    end_at(number(249));
    return chunks;
  }

  [[nodiscard]] Recording open(const Excerpt& excerpt = {}) const {
    return Recording::open(data, excerpt).value();
  }
  [[nodiscard]] std::set<std::string> holes(const Excerpt& excerpt = {}) const {
    return open(excerpt).holes();
  }
  [[nodiscard]] std::set<std::string> holes_in_playing() const {
    Recording recording = open();
    EXPECT_TRUE(recording.play([](const Segment&) { return Result<>{}; }));
    return recording.holes();
  }
  // Whether it succeeds.
  [[nodiscard]] bool list() const {
    return list_segments(data, [](const Segment&) { return Result<>{}; })->empty();
  }

  Footage show = film({}, 500);
  Scratch scratch;
  Path data = scratch / "data";
  Disk disk;
};

TEST_F(Proof, AnEventAnswersForItsBeginning) {
  fs::remove(record_two_events()[1]);
  EXPECT_THAT(holes({.event = "last"}), ElementsAre(HasSubstr("are missing")));
  EXPECT_FALSE(Recording::open(data, {.event = "last", .from = "0:03"}));
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
}

TEST_F(Proof, AnEventAnswersForItsEnd) {
  fs::resize_file(record_two_events()[2], 100'000);
  fs::remove(data / "newest");
  EXPECT_THAT(holes({.event = "last"}), ElementsAre(HasSubstr("its end is missing")));
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
  EXPECT_FALSE(list());
}

TEST_F(Proof, AnEventWhoseLastSegmentIsLostStillEndsThere) {
  const Path first = record_two_events()[0];
  fs::resize_file(first, fs::file_size(first) - 1);
  EXPECT_EQ(open({.event = "last"}).clips().front().segment, number(100));
  EXPECT_THAT(holes({.event = "last"}), IsEmpty());
  EXPECT_THAT(holes({.event = "1"}), Not(IsEmpty()));
}

TEST_F(Proof, TheLastEventIsNotTheOneBeforeALostOne) {
  for (const Path& chunk : record_two_events()) {
    if (first_in_chunk(chunk) != number(0)) fs::remove(chunk);
  }
  EXPECT_THAT(holes({.event = "last"}), Not(IsEmpty()));
  EXPECT_THAT(holes({.event = "last", .to = "0:00"}), Not(IsEmpty()));
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
}

TEST_F(Proof, TimesThatReachOverAnEndAnswerForWhatIsLostBeyondIt) {
  const auto chunks = record_two_events();
  const Excerpt across{.from = to_local_time(kShowBegins), .to = to_local_time(kShowBegins + 4s)};
  EXPECT_THAT(holes(across), IsEmpty());
  fs::remove(chunks[1]);
  EXPECT_THAT(holes(across), Not(IsEmpty()));
  EXPECT_THAT(holes({.from = across.from, .to = to_local_time(kShowBegins + 1s)}), IsEmpty());
}

TEST_F(Proof, EventsAreNumberedInTheOrderInWhichTheyWereHeld) {
  store(run(0, 50, 0, 1));
  store(run(400, 450, number(49, 1), 1));
  store(run(200, 250, number(49, 1), 3));
  for (const SegmentId last : {number(49, 1), number(449, 1), number(249, 3)}) end_at(last);
  EXPECT_EQ(open({.event = "2"}).clips().back().segment, number(249, 3));
  EXPECT_EQ(open({.event = "3"}).clips().front().segment, number(400, 1));
  EXPECT_EQ(open({.event = "last"}).clips().size(), 50);
}

TEST_F(Proof, AMarkAsIncompleteDoesNotFailWhatALoneOriginRunsLater) {
  store(run(0, 50, 0, 1));
  end_at(number(49, 1));
  ASSERT_TRUE(mark_incomplete(data, "a partner had more") && mark_alone(data));
  std::vector<Segment> next = run(100, 150, number(49, 1), 1);
  next[0].joint = Joint::kBeginsEvent;
  store(next);
  EXPECT_THAT(holes({.event = "last"}), IsEmpty());
  EXPECT_THAT(holes({.event = "1"}), Not(IsEmpty()));
  EXPECT_THAT(holes(), Not(IsEmpty()));
}

TEST_F(Proof, APruneMovesNoNumberOnAStandbyNorInAnOlderFolder) {
  for (const bool standby : {true, false}) {
    fs::remove_all(data);
    std::vector<Segment> unended = run(0, 10, 0);
    for (Segment& segment : unended)
      std::tie(segment.born, segment.id) = std::pair{segment.born - 1h, segment.id - 3'600'000};
    store(unended);
    const std::vector<Segment> next = run(0, 50, unended.back().id);
    ASSERT_TRUE((standby ? Archive::open_copies(data, disk) : Archive::open(data, disk))->commit(next));
    if (!standby) fs::remove(data / fmt::format("{:015}.break", unended.back().id));
    ASSERT_TRUE(standby ? prune_archive(data, 0) : prune_recording(data, 0));
    EXPECT_EQ(open().events().at(0).number, 2) << standby;
  }
}

TEST_F(Proof, APruneTakesNoHoleForABreak) {
  std::array parts{run(0, 50, 0), run(50, 100, number(49)), run(100, 150, number(99)),
                   run(200, 250, number(149))};
  for (Duration later = 0s; std::vector<Segment> & part : parts) {
    for (Segment& segment : part) segment.born += later;
    later += 20min;
  }
  store(parts[0]);
  store(parts[2]);
  ASSERT_TRUE(prune_recording(data, UINT64_MAX));
  ASSERT_TRUE(Archive::open_copies(data, disk)->commit(parts[1]));
  end_at(number(149));
  store(parts[3]);
  EXPECT_EQ(open().events().back().number, 2);
}

TEST_F(Proof, AnEventsFirstSegmentStandsInForALostNote) {
  store(run(0, 50, 0));
  end_at(number(49));
  std::vector<Segment> final = run(100, 150, 0);
  LonePast{read_notes(data).value(), number(49)}.link(final[0]);
  store(final);
  fs::remove(data / fmt::format("{:015}.end", number(49)));
  EXPECT_EQ(open({.event = "last"}).clips().front().segment, number(100));
}

TEST_F(Proof, AnExportSaysThatTimesCountFromAMoveToANewFolder) {
  std::vector<Segment> rest = run(100, 250, number(49));
  rest[0].joint = Joint::kBeginsArchive;
  store(rest);
  EXPECT_THAT(open({.from = "0:03"}).remarks(), Contains(HasSubstr("times count from")));
  EXPECT_THAT(open().remarks(), Not(Contains(HasSubstr("times count from"))));
}

TEST_F(Proof, ALostBeginningIsAHoleAndAPrunedOneIsNot) {
  const auto chunks = record_two_events();
  fs::remove(chunks[0]);
  EXPECT_THAT(holes(), ElementsAre(HasSubstr("its beginning is missing")));
  EXPECT_THAT(holes({.event = "last"}), IsEmpty());
  EXPECT_FALSE(list());
  ASSERT_TRUE(prune_archive(data, 0));
  EXPECT_THAT(holes(), IsEmpty());
  EXPECT_THAT(open().remarks(), ElementsAre(HasSubstr("pruned")));
  EXPECT_TRUE(list());
}

TEST_F(Proof, APruneMovesNeitherAnEventsNumberNorItsTimes) {
  std::vector<Segment> unended = run(0, 10, 0);
  for (Segment& segment : unended)
    std::tie(segment.born, segment.id) = std::pair{segment.born - 1h, segment.id - 3'600'000};
  store(unended);
  store(run(0, 50, unended.back().id));
  end_at(number(49));
  store(run(100, 150, number(49)));
  store(run(150, 250, number(149)));
  ASSERT_TRUE(prune_archive(data, 0));
  EXPECT_EQ(open({.event = "3"}).clips().front().segment, number(150));
  EXPECT_FALSE(Recording::open(data, {.event = "1"}));
  EXPECT_FALSE(Recording::open(data, {.event = "3", .from = "0:01"}));
}

// As in a backup of an origin that was running.
TEST_F(Proof, ZerosAtAChunksEndAreDamageUnlessTheChainShowsThatNothingFollowed) {
  const Path first = record_two_events()[0];
  const auto size = fs::file_size(first);
  fs::resize_file(first, size + 50'000);
  EXPECT_THAT(holes_in_playing(), IsEmpty());
  EXPECT_TRUE(list());
  fs::resize_file(first, size - 100);
  fs::resize_file(first, size + 50'000);
  EXPECT_THAT(holes_in_playing(), Contains(HasSubstr("is damaged")));
}

// As when a standby that has missed a term runs the final without its partner.
TEST_F(Proof, APruneKeepsTheLatestShowWhateverItsNumbers) {
  const auto store_show = [&](int from, Term term) {
    std::vector<Segment> segments = run(from, from + 50, 0, term);
    for (Segment& segment : segments) segment.born -= 1000 * 24h;  // Before this machine's clock.
    return store(segments);
  };
  store_show(0, 1);
  const Path final = store_show(200, 1);
  store_show(100, 3);
  ASSERT_TRUE(prune_archive(data, 1000));
  EXPECT_EQ(list_chunks(data)->front(), final);
  const Path encore = store_show(300, 4);
  ASSERT_TRUE(prune_archive(data, 1000));
  EXPECT_THAT(list_chunks(data).value(), ElementsAre(encore));
}

TEST_F(Proof, ARangeOfNumbersAnswersForBothItsEdges) {
  fs::remove(record_two_events()[1]);
  EXPECT_THAT(holes({.segments = {number(0), number(105)}}), Not(IsEmpty()));
  EXPECT_THAT(holes({.segments = {number(105), number(120)}}), Not(IsEmpty()));
  EXPECT_FALSE(Recording::open(data, {.segments = {number(102), number(105)}}));
  EXPECT_THAT(holes({.segments = {number(10), number(20)}}), IsEmpty());
  EXPECT_THAT(holes({.segments = {number(110), number(300)}}), IsEmpty());
}

TEST_F(Proof, ALoneOriginsRestartNeedsNoWitnessButHeedsOne) {
  for (const SegmentId told : {SegmentId{0}, number(49), number(80)}) {
    fs::remove_all(data);
    store(run(0, 50, 0));
    std::vector<Segment> next = run(100, 150, 0);
    LonePast{.stored = number(49), .told = told}.link(next[0]);
    store(next);
    EXPECT_EQ(holes().empty(), told != number(80));
    EXPECT_EQ(open().remarks().empty(), told != 0);
    EXPECT_FALSE(open().open_end());
  }
}

TEST_F(Proof, AnEmptyFolderIsWholeOnlyAfterAnEndedEvent) {
  const auto start = [&](LonePast past) {
    fs::remove_all(data);
    fs::create_directory(data);
    std::vector<Segment> next = run(100, 150, 0);
    ASSERT_TRUE(past.note_loss(data));
    past.link(next[0]);
    ASSERT_TRUE(past.note_break(data, next[0]));
    store(next);
  };
  start({.marked = number(49), .marked_at = kShowBegins});
  EXPECT_THAT(holes(), ElementsAre(HasSubstr("its beginning is missing")));
  EXPECT_THAT(holes({.event = "last"}), Not(IsEmpty()));
  EXPECT_FALSE(list());

  start({.marked = number(49), .ended = number(49)});
  EXPECT_THAT(holes(), IsEmpty());
  EXPECT_THAT(open().remarks(), ElementsAre(HasSubstr("an empty folder")));
  EXPECT_TRUE(list());

  start({.marked = number(49), .told = number(80), .ended = number(49)});
  EXPECT_THAT(holes({.event = "last"}), Not(IsEmpty())) << "the next event had begun";

  start({.marked = number(49), .marked_at = kShowBegins - 1h});
  EXPECT_THAT(holes(), Not(IsEmpty()));
  EXPECT_THAT(holes({.event = "last"}), IsEmpty());
}

TEST_F(Proof, ALongBreakHidesNoPartOfAnEventWithAnIdFromARestoredFolder) {
  store(run(0, 30, 0));
  LonePast past{.stored = number(29),
                .marked = number(49),
                .marked_at = kShowBegins - 1h,
                .marked_event = with_number({}, 1)};
  std::vector<Segment> next = run(100, 150, 0);
  ASSERT_TRUE(past.note_loss(data));
  past.link(next[0]);
  ASSERT_TRUE(past.note_break(data, next[0]));
  EXPECT_THAT(read_notes(data)->breaks, IsEmpty());
}

// Nobody is left to tell of that end. Nor does an old receipt show a break, since the viewer may have been
// away.
TEST_F(Proof, AViewerThatSleptThroughAnEndDoesNotFailTheNextEventInANewFolder) {
  LonePast past;
  std::vector<Segment> next = run(100, 150, 0);
  past.link(next[0]);
  store(next);
  ASSERT_THAT(holes({.event = "last"}), IsEmpty());
  past.told = number(30);
  ASSERT_TRUE(past.note_loss(data));
  known_issue([&] { EXPECT_THAT(holes({.event = "last"}), IsEmpty()); });
}

// Such a mark does not say whether its event was ended.
TEST_F(Proof, AMarkFromBeforeTheUpgradeDoesNotFailTheNextEventInANewFolder) {
  const ChannelId channel = create_key_file(scratch / "key").value().channel;
  const std::string line = fmt::format("{} {:020} {:015} {:010}\n", to_hex(channel),
                                       kShowBegins.time_since_epoch().count(), number(49), 0);
  put(scratch / "key.used", Bytes{line.begin(), line.end()});
  const KeyMark mark{scratch / "key", channel};
  LonePast past{.marked = mark.found().number, .marked_at = mark.found().time, .ended = mark.ended()};
  ASSERT_EQ(past.marked, number(49));
  std::vector<Segment> next = run(100, 150, 0);
  fs::create_directory(data);
  ASSERT_TRUE(past.note_loss(data));
  past.link(next[0]);
  ASSERT_TRUE(past.note_break(data, next[0]));
  store(next);
  known_issue([&] { EXPECT_THAT(holes({.event = "last"}), IsEmpty()); });
}

TEST_F(Proof, TheMarkInItsFolderIsAWitnessUnlessTheNextEventWasHeldElsewhere) {
  store(run(0, 50, 0));
  ASSERT_TRUE(mark_alone(data));
  const ChannelId channel = create_key_file(data / "event.key").value().channel;
  const auto go_on_in = [&](const Path& folder) {
    KeyMark mark{data / "event.key", channel};
    mark.serve(folder);
    mark.advance({number(149), 0, kShowBegins});
  };
  go_on_in(scratch / "");
  EXPECT_THAT(holes(), ElementsAre(HasSubstr("its end is missing")));
  end_at(number(49));
  EXPECT_THAT(holes({.event = "last"}), IsEmpty());
  go_on_in(data);
  EXPECT_THAT(holes({.event = "last"}), Not(IsEmpty()));
}

TEST_F(Proof, WithPartnersTheEndIsStoredOrVouchedFor) {
  store(run(0, 100, 0, 1));
  EXPECT_TRUE(open().open_end());
  EXPECT_FALSE(open({.to = "0:01"}).open_end());
  {
    const VouchFile vouch = VouchFile::open(data).value();
    vouch.renew(host_now());
    EXPECT_TRUE(open().open_end()) << "its server is frozen or cut off";
    vouch.renew(host_now() + 1h);
    EXPECT_FALSE(open().open_end());
  }
  EXPECT_TRUE(open().open_end()) << "its server is gone";
  end_at(number(99, 1));
  EXPECT_FALSE(open().open_end());

  store(run(100, 150, number(99, 1), 2));
  EXPECT_TRUE(open({.event = "last"}).open_end());
  EXPECT_FALSE(open({.event = "1"}).open_end());
  ASSERT_TRUE(mark_alone(data));
  EXPECT_TRUE(open().open_end()) << "a start without partners proves nothing";
}

TEST_F(Proof, WhatOnlyEtcdKnowsOfIsAHoleUnlessTheNextTermHasAllItsMoments) {
  for (const int resumes : {60, 62, 200}) {
    fs::remove_all(data);
    store(run(0, 60, 0, 1));
    std::vector<Segment> next = run(resumes, 500, number(59, 1), 2);
    next[0].joint = Joint::kExact;
    next[0].known = {number(150, 1), kShowBegins + 150 * kFrameTime};
    store(next);
    EXPECT_EQ(holes().empty(), resumes == 60) << resumes;
  }
}

TEST_F(Proof, AGapIsAHoleWhileATermIsOpen) {
  store(run(0, 50, 0));
  store(run(100, 150, number(49)));
  end_at(number(149));
  EXPECT_THAT(holes(), ::testing::IsEmpty());
  ASSERT_TRUE(write_note(data, NoteKind::kOpen, number(49), 3));
  EXPECT_THAT(holes(), ::testing::ElementsAre(::testing::HasSubstr("may have published")));
  ASSERT_TRUE(write_note(data, NoteKind::kSeal, number(49), 3));
  EXPECT_THAT(holes(), ::testing::IsEmpty());
}

TEST_F(Proof, ATermWithLeaveMayHavePublishedFromWhereTheStreamStopsUntilTheEnd) {
  for (const Duration idle : {100ms, 20'000ms}) {
    fs::remove_all(data);
    store(run(0, 50, 0));
    store(run(50, 100, number(49)));
    end_at(number(99));
    const EventTime ended = kShowBegins + 100 * kFrameTime + idle;
    ASSERT_TRUE(write_note(data, NoteKind::kTime, ended.time_since_epoch() / 1ms));
    ASSERT_TRUE(write_note(data, NoteKind::kOpen, number(49), 3));
    EXPECT_THAT(holes(), IsEmpty());
    ASSERT_TRUE(write_note(data, NoteKind::kLeave, number(49), 3));
    for (const std::string event : {"", "1", "last"}) EXPECT_EQ(holes({.event = event}).empty(), idle < 1s);
    ASSERT_TRUE(write_note(data, NoteKind::kSeal, number(49), 3));
    EXPECT_THAT(holes(), IsEmpty());
  }
}

TEST_F(Proof, SoItMayIfTheTimeOfTheEndIsNotHere) {
  store(run(0, 50, 0));
  end_at(number(49));
  for (const NoteKind kind : {NoteKind::kOpen, NoteKind::kLeave})
    ASSERT_TRUE(write_note(data, kind, number(49), 3));
  EXPECT_THAT(holes(), Not(IsEmpty()));
}

// The moved folder is another disk, so only the stop can seal its term.
TEST_F(Proof, AFolderThatIsMovedAfterACleanStopWithLeaveIsWhole) {
  serve_and_stop(run(0, 50, 0), 3);
  end_at(number(49));
  const auto back = (kShowBegins + 1min).time_since_epoch() / 1ms;
  ASSERT_TRUE(write_note(data, NoteKind::kOver, back, 3) && write_note(data, NoteKind::kTime, back + 1000));
  for (const NoteKind kind : {NoteKind::kOpen, NoteKind::kLeave})
    ASSERT_TRUE(write_note(data, kind, number(49), 3));
  EXPECT_THAT(holes(), IsEmpty());
}

TEST_F(Proof, AFolderThatIsMovedBeforeItsTermsFirstSegmentIsWhole) {
  serve_and_stop({}, 1);
  store(run(0, 50, 0, 3));
  end_at(number(49, 3));
  ASSERT_THAT(holes(), IsEmpty());
  const auto back = (kShowBegins - 1min).time_since_epoch() / 1ms;
  ASSERT_TRUE(write_note(data, NoteKind::kOpen, 0, 1) && write_note(data, NoteKind::kOver, back, 1));
  EXPECT_THAT(holes(), IsEmpty());
}

TEST_F(Proof, AnOpenTermIsADoubtOnlyInItsOwnEvent) {
  record_two_events();
  ASSERT_TRUE(write_note(data, NoteKind::kOpen, number(49), 3));
  EXPECT_THAT(holes(), ::testing::IsEmpty());
  ASSERT_TRUE(write_note(data, NoteKind::kOpen, number(49) + 1, 4));
  EXPECT_THAT(holes({.event = "1"}), ::testing::IsEmpty());
  EXPECT_THAT(holes({.event = "2"}), ::testing::SizeIs(1));
}

TEST_F(Proof, ACopyOfAFolderIsAnotherDisk) {
  store(run(0, 50, 0));
  ASSERT_TRUE(VouchFile::open(data));
  const SegmentId id = disk_id(data);
  std::this_thread::sleep_for(20ms);  // File times are coarse.
  std::filesystem::copy(data, scratch / "backup");
  ASSERT_TRUE(VouchFile::open(data));
  EXPECT_EQ(disk_id(data), id);
  EXPECT_NE(disk_id(scratch / "backup"), id);
}

// That folder was written by the program at commit 4699904: an event, and one that was killed.
TEST_F(Proof, AnArchiveFromBeforeNotesAndJointsIsReadAndContinued) {
  fs::copy(Path{MIXCAST_SOURCE_DIR} / "tests/recording/older_archive", data);
  ASSERT_EQ(open().events().size(), 2);
  EXPECT_THAT(holes(), IsEmpty());
  const std::size_t clips = open().clips().size();

  const HighWater water = Archive::open(data, disk)->high_water();
  Segment next = run(0, 1, 0)[0];
  std::tie(next.id, next.born) = std::pair{water.number + 1000, *water.time + 1s};
  LonePast{read_notes(data).value(), water.number}.link(next);
  store({&next, 1});
  EXPECT_EQ(open().clips().size(), clips + 1);
  EXPECT_THAT(holes(), IsEmpty());
  EXPECT_TRUE(list());

  fs::remove(list_chunks(data)->at(1));
  EXPECT_THAT(holes(), Contains(HasSubstr("are missing")));
}

}  // namespace
}  // namespace mixcast::testing
