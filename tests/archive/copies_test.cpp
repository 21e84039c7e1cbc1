#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/archive/archive_reader.h"
#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr SegmentId kFirst = number_at(kShowBegins, 1);
constexpr SegmentId kSecond = number_at(kShowBegins + 1s, 2);

class Copies : public ::testing::Test {
 protected:
  Archive own(Retention retention = {}) { return Archive::open(data, disk, retention).value(); }
  Archive copies(Retention retention = {}) { return Archive::open_copies(data, disk, retention).value(); }
  static void store(Archive&& archive, SegmentId first, int count, EventTime born = kShowBegins) {
    archive.end_chunk();
    for (SegmentId id = first; id < first + count; ++id) {
      Segment segment = noise_segment(id, 9'400);
      segment.born = born;
      ASSERT_TRUE(archive.commit({&segment, 1}));
    }
  }
  // Counted from kFirst.
  std::vector<SegmentId> read(SegmentRange range = {}) {
    std::vector<SegmentId> ids;
    const auto visit = [&](const Segment& segment) { return ids.push_back(segment.id - kFirst), Result<>{}; };
    outcome = read_archive(data, visit, range);
    return ids;
  }

  Disk disk;
  Scratch scratch;
  Path data = scratch / "data";
  Result<> outcome;
};

TEST_F(Copies, AreMergedByNumberAndReadOnce) {
  store(own(), kFirst + 2, 2);
  store(copies(), kFirst + 4, 1);
  store(copies(), kFirst, 3);
  EXPECT_THAT(read(), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_TRUE(outcome);
}

TEST_F(Copies, OfTwoVersionsBothAreKept) {
  store(own(), kFirst, 4);
  store(copies(), kSecond, 2);
  EXPECT_EQ(read().size(), 6);
}

TEST_F(Copies, AnElectedOriginsNumbersAreNotTakenForTimes) {
  store(own(), kSecond, 1, kShowBegins + 1s);
  EXPECT_EQ(own().high_water().time, kShowBegins + 1s);
  EXPECT_EQ(own().high_water().term, 2);
}

TEST_F(Copies, CountForTheNextRunsNumbers) {
  store(own(), kFirst, 2);
  store(copies(), kSecond, 3, kShowBegins + 2s);
  const HighWater water = own().high_water();
  EXPECT_EQ(water.number, kSecond + 2);
  EXPECT_EQ(water.term, 2);
  EXPECT_EQ(water.time, kShowBegins + 2s);
}

TEST_F(Copies, InputThatWaitedForTheElectionDoesNotRaiseTheTerm) {
  store(copies(), kFirst, 1, kShowBegins - 500ms);
  store(copies(), kFirst + 1, 1, kShowBegins + 40ms);
  EXPECT_EQ(own().high_water().term, 1);
}

TEST_F(Copies, StandInForARottenRecord) {
  store(own(), kFirst, 5);
  const Path chunk = list_chunks(data)->front();
  Bytes bytes = contents(chunk);
  bytes[10'000] ^= 1;
  put(chunk, bytes);
  EXPECT_THAT(read(), ElementsAre(0, 2, 3, 4));
  EXPECT_THAT(outcome.error(), HasSubstr("damaged"));

  store(copies(), kFirst + 1, 1);
  EXPECT_THAT(read(), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_TRUE(outcome);
  EXPECT_THAT(read({kFirst + 3}), ElementsAre(3, 4));
  EXPECT_EQ(own().high_water().number, kFirst + 4);
}

TEST_F(Copies, ShareOneAllowanceWithOwnSegmentsWhicheverIsNewer) {
  constexpr Retention kLimit{.keep_bytes = 2'000'000};
  std::array writers{copies(kLimit), own(kLimit)};
  for (int turn = 0; turn < 3; ++turn) {
    store(std::move(writers[turn % 2]), kFirst + 300 * turn, 300);
    const std::vector<SegmentId> ids = read();
    EXPECT_EQ(ids.back(), 300 * turn + 299);
    EXPECT_EQ(ids.back() - ids.front() + 1, std::ssize(ids)) << "it has a hole";
    EXPECT_GE(ids.size(), 212);
    EXPECT_LE(ids.size(), 230);
  }
}

TEST_F(Copies, GiveWayToNewerOwnSegments) {
  struct SmallDisk : Disk {
    std::optional<std::uint64_t> free_bytes(const Path& folder) override {
      return 2'000'000 - std::min<std::uint64_t>(2'000'000, archive_bytes(folder));
    }
  } small;
  store(Archive::open_copies(data, small, {.oldest_gives_way = true}).value(), kFirst, 300);
  store(Archive::open(data, small, {.oldest_gives_way = true}).value(), kFirst + 300, 100);
  const std::vector<SegmentId> ids = read();
  EXPECT_EQ(ids.back() - ids.front() + 1, std::ssize(ids)) << "it has a hole";
  EXPECT_GT(ids.front(), 180);
}

TEST_F(Copies, AWriterWhoseChunkWasPrunedBeginsAnother) {
  Archive archive = own();
  ASSERT_TRUE(archive.commit(std::array{noise_segment(kFirst, 10)}));
  store(copies(), kFirst + 1, 1);
  ASSERT_TRUE(prune_archive(data, 0));
  ASSERT_TRUE(archive.commit(std::array{noise_segment(kFirst + 2, 10)}));
  EXPECT_THAT(read(), ElementsAre(1, 2));
}

}  // namespace
}  // namespace mixcast::testing
