// Neither a power cut nor retention may take input that an export needs.

#include <fstream>

#include "origin/archive/freed_room.h"
#include "origin/archive/kept/redundancy.h"
#include "tests/recording/kept.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing {
namespace {

using ::testing::IsEmpty;
namespace fs = std::filesystem;

class Spool : public Kept {
 protected:
  // It has synced 200 frames, but its marks are as they were after 100.
  void lose_power() {
    start(false);
    read(show, 0, 100);
    sweep();
    std::map<Path, Bytes> marks;
    for (const Path& path : fs::recursive_directory_iterator{folder}) {
      if (path.extension() == ".held" || path.extension() == ".owed") marks[path] = contents(path);
    }
    read(show, 100, 200);
    sweep();
    for (const auto& [path, bytes] : marks) put(path, bytes);
  }
};

TEST_F(Spool, AfterAPowerCutThePartnerGetsAllThatWasSynced) {
  lose_power();
  ASSERT_TRUE(Archive::open(folder, disk));
  start(false);
  const Path ours = std::exchange(folder, scratch / "partner");
  fs::create_directory(folder);
  copy_kept(ours, folder);
  EXPECT_TRUE(exports(show.frames(0, 200)));
}

TEST_F(Spool, AfterAPowerCutNoPruneOrExportGoesByTheOldMark) {
  lose_power();
  const EventTime later = kShowBegins + 150 * kFrameTime;
  prune_kept_before(folder, {.id = 1, .born = later});
  std::size_t count = 0;
  const auto add = [&](const Path&, std::span<const Segment> cuts, bool) { count += cuts.size(); };
  ASSERT_TRUE(read_kept(folder, add, {.from = later}));
  EXPECT_EQ(count, 200);
}

TEST_F(Spool, AllWritersTogetherRemoveSixChunksWhileNoRoomShows) {
  const Retention retention{.oldest_gives_way = true};
  start(true, retention);
  for (int from = 0; from < 500; from += kGop) store(from, from + kGop);
  disk.free = 0;
  read(show, 500, 600);
  for (int tries = 0; tries < 30; ++tries) {
    EXPECT_FALSE(keeper->sweep(kNever));
    std::ignore = retention.make_room(folder, disk);
  }
  EXPECT_THAT(list_chunks(folder)->size(), ::testing::AllOf(::testing::Ge(14), ::testing::Lt(20)));

  disk.free = 1 << 30;
  sweep();
  EXPECT_EQ(read_chunk(files().at(0))->segments.size(), 100);
}

TEST(FreedRoom, OneChunkGoesEachSecondAndSixInAllUntilRoomShows) {
  FreedRoom room;
  int removed = 0;
  Instant now{1h};
  const auto ask_for = [&](Duration span) {
    for (const Instant until = now + span; now < until; now += 200ms) {
      room.note_free(0);
      EXPECT_TRUE(room.ask(now, 10, 1000, [&] { return ++removed, 1000; }));
    }
    return std::exchange(removed, 0);
  };
  EXPECT_EQ(ask_for(3s), 3);
  EXPECT_EQ(ask_for(1min), 3);
  room.note_free(2000);
  EXPECT_EQ(ask_for(1min), 2);
  room.note_stored(500);
  EXPECT_EQ(ask_for(1min), 1);
}

TEST_F(Spool, AStandbyKeepsItsInputForAsLongAsTheSegmentsOfThatTime) {
  constexpr std::uint64_t kAllowed = 1'000'000;
  show = film({}, 2000);
  start(false, {.keep_bytes = kAllowed});
  for (int from = 0; from < 1900; from += 100) {
    store(from, from + 50);
    read(show, from, from + 100);
    sweep();
    ASSERT_TRUE(prune_archive(folder, kAllowed));
    ASSERT_THAT(holes({}), IsEmpty()) << from;
  }
  EXPECT_FALSE(read_notes(folder)->pruned.empty());
  EXPECT_GT(first_in_chunk(files().front()), 1);
}

TEST_F(Spool, AStandbysVersionOfTheSameVideoDoesNotCount) {
  constexpr std::uint64_t kAllowed = 1'000'000;
  show = film({}, 2000);
  start(false, {.keep_bytes = kAllowed});
  for (int from = 0; from < 1900; from += kGop) {
    store(from, from + kGop);
    read(show, from, from + kGop);
    sweep();
  }
  ASSERT_TRUE(prune_archive(folder, kAllowed, Zeros::kLeaveOut));
  std::uint64_t spooled = 0;
  for (const Path& file : files()) spooled += size_of(file);
  EXPECT_LT(spooled, kAllowed * 3 / 2);
  known_issue([&] { EXPECT_LT(spooled + archive_bytes(folder), kAllowed * 3 / 2); });
}

TEST_F(Spool, WhatTwoServersHaveKeptOfOneTimeCountsOnce) {
  start(false);
  for (int from = 0; from < 300; from += 10) store(from, from + 10);
  for (int server = 0; server < 2; ++server) {
    start(false);
    read(show, 300, 600);
    sweep();
  }
  ASSERT_TRUE(prune_archive(folder, 700'000, Zeros::kLeaveOut));
  EXPECT_GE(archive_bytes(folder) + size_of(files().at(0)), 700'000);
}

TEST_F(Spool, APruneDuringAnExportTakesNothingFromIt) {
  start(true);
  for (int from = 0; from < 500; from += kGop) store(from, from + kGop);
  Recording recording = Recording::open(folder).value();
  for (const std::uint64_t keep_bytes : {500'000, 1}) {
    ASSERT_TRUE(prune_archive(folder, keep_bytes));
    std::size_t bytes = 0;
    ASSERT_TRUE(recording.play([&](const Segment& clip) { return bytes += clip.media.size(), Result<>{}; }));
    EXPECT_EQ(bytes, show.starts[500]);
  }
  EXPECT_THAT(recording.holes(), IsEmpty());
}

TEST_F(Spool, WhatGivesWayFreesItsRoomThoughAReaderHoldsItButSparesALinkedBackup) {
  start(true);
  for (int from = 0; from < 100; from += kGop) store(from, from + kGop);
  const std::vector<Path> chunks = list_chunks(folder).value();
  std::ifstream reader{chunks[0]};
  fs::create_hard_link(chunks[1], scratch / "backup");
  const std::size_t bytes = size_of(chunks[1]);
  ASSERT_TRUE(Retention{.oldest_gives_way = true}.give_way(folder, size_of(chunks[0]) + bytes, disk));
  EXPECT_EQ(list_chunks(folder)->size(), 2);
  EXPECT_EQ(reader.peek(), EOF);
  EXPECT_EQ(size_of(scratch / "backup"), bytes);
}

TEST(FreedRoom, SixChunksGoAtMostThoughTheyAreSmallerThanTheLargest) {
  FreedRoom room;
  int removed = 0;
  for (Instant now{1h}; now < Instant{1h + 1min}; now += 200ms)
    EXPECT_TRUE(room.ask(now, 10, 1000, [&] { return ++removed, 950; }));
  EXPECT_EQ(removed, 6);
}

TEST_F(Spool, AnExportHoldsNothingThatIsPrunedOnADiskThatIsShortOfRoom) {
  start(true);
  for (int from = 0; from < 100; from += kGop) store(from, from + kGop);
  std::ifstream reader{list_chunks(folder)->front()};
  disk.free = 5 << 20;
  ASSERT_TRUE(prune_archive(folder, 1, Zeros::kCount, disk));
  EXPECT_EQ(reader.peek(), EOF);
}

// A folder in its place refuses every read.
void make_unreadable(const Path& file) {
  ASSERT_TRUE(fs::remove(file));
  fs::create_directory(file);
}

TEST_F(Spool, AnExportFailsIfItCannotReadHowFarTheArchiveWasSynced) {
  start(true);
  store(0, 100);
  make_unreadable(folder / "newest");
  EXPECT_THAT(holes({}), ::testing::ElementsAre(::testing::HasSubstr("its end may be missing")));
}

TEST_F(Spool, AnExportFailsIfItCannotReadHowFarASpoolWasSynced) {
  start(false);
  store(0, 100);
  read(show, 0, 200);
  sweep();
  const Path file = files().back();
  make_unreadable(held_beside(file));
  EXPECT_THAT(holes({}), IsEmpty());
  make_unreadable(folder / file.filename().replace_extension(".owed"));
  EXPECT_THAT(holes({}), ::testing::Contains(::testing::HasSubstr("cannot read")));
}

TEST_F(Spool, APairWithManySeamsKeepsToItsAllowance) {
  constexpr std::uint64_t kAllowed = 700'000;
  const Retention retention{.keep_bytes = kAllowed};
  start(false, retention);
  read(show, 0, 600);
  sweep();
  for (int from = 0; from < 600; from += 10) store(from, from + 10);
  ASSERT_TRUE(prune_archive(folder, kAllowed, Zeros::kLeaveOut));
  for (Thinner thinner{folder, retention, disk}; thinner.step();) continue;
  std::uint64_t bytes = 0;
  const Recording stored = Recording::open(folder).value();
  for (const Clip& clip : stored.clips()) bytes += clip.size;
  for (const Path& file : files()) bytes += size_of(file);
  EXPECT_LE(bytes, 2 * kAllowed * 17 / 16 + size_of(files().at(0)));
  known_issue([&] { EXPECT_LE(bytes, kAllowed * 17 / 16); });
}

TEST_F(Spool, InputNearASeamIsNoMereRepeat) {
  show = film({}, 1500);
  const auto part = [&](int from, int to, Term term, SegmentId previous = 0) {
    std::vector<Segment> all = numbered(show.cuts(show.starts[from], show.starts[to]), term, previous);
    for (TakeOffset next = TakeOffset{TakeId{term}}.plus(show.starts[from]); Segment & each : all)
      each.source = std::exchange(next, next.plus(each.size));
    return all;
  };
  std::vector<Segment> segments = part(0, 1010, 1);
  std::ranges::copy(part(1010, 1500, 2, segments.back().id), std::back_inserter(segments));
  segments[1010].joint = Joint::kExact;
  const auto kept = [&](int from, int to) {
    std::vector<Segment> cuts = part(from, to, 2);
    for (Segment& cut : cuts) cut.previous = 0;
    return cuts;
  };
  EXPECT_TRUE(only_repeats(kept(400, 500), segments));
  EXPECT_FALSE(only_repeats(kept(900, 1010), segments));
}

}  // namespace
}  // namespace mixcast::testing
