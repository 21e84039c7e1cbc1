#include "origin/archive/index.h"

#include <gmock/gmock.h>

#include <fstream>

#include "origin/archive/archive.h"
#include "origin/failover/host/library.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;
namespace fs = std::filesystem;

class Indexing : public ::testing::Test {
 protected:
  static constexpr SegmentId kInChunk = 100;

  // Chunks of 5 MB, from the numbers 1000, 2000 and so on. The last stays open.
  void store(int chunks) {
    for (int chunk = 1; chunk <= chunks; ++chunk) {
      std::vector<Segment> segments(kInChunk, noise_segment(1, 50'000));
      for (SegmentId id = 1000 * chunk; Segment & segment : segments) {
        segment.keyframe = id % 50 == 0;
        segment.id = id++;
      }
      archive->end_chunk();
      ASSERT_TRUE(archive->commit(segments));
    }
  }
  [[nodiscard]] std::map<SegmentId, SegmentId> ranges() const {
    std::map<SegmentId, SegmentId> ranges;
    for (const auto chunks = summarize_archive(data); const ChunkSummary& each : *chunks)
      ranges[each.head.id] = each.last;
    return ranges;
  }
  static std::int64_t bytes_read() {
    std::string name;
    std::int64_t bytes = 0;
    std::ifstream{"/proc/self/io"} >> name >> bytes;
    return bytes;
  }

  Scratch scratch;
  Path data = scratch / "data";
  Disk disk;
  std::optional<Archive> archive = Archive::open(data, disk).value();
};

TEST_F(Indexing, ItSaysWhereEachKeyframeIs) {
  store(2);
  const ChunkSummary summary = summarize_archive(data)->front();
  ASSERT_TRUE(summary.indexed);
  EXPECT_EQ(summary.keyframes.size(), 2);
  EXPECT_EQ(summary.keyframes, summarize(summary.file, read_chunk(summary.file.path).value()).keyframes);
}

TEST_F(Indexing, WithoutItOnlyTheEdgesOfChunksAreRead) {
  store(3);
  fs::remove(data / "index");
  const std::int64_t before = bytes_read();
  EXPECT_THAT(ranges(), ElementsAre(Pair(1000, 1099), Pair(2000, 2099), Pair(3000, 3099)));
  EXPECT_LT(bytes_read() - before, 2'000'000);
}

TEST_F(Indexing, AnEntryDoesNotCountForAChunkThatWasCutShort) {
  store(2);
  const Path first = list_chunks(data)->front();
  fs::resize_file(first, fs::file_size(first) - 1);
  EXPECT_EQ(ranges().at(1000), 1098);
}

TEST_F(Indexing, AStartDropsEntriesThatAreTornOrPruned) {
  store(3);
  archive.reset();
  fs::resize_file(data / "index", fs::file_size(data / "index") - 1);
  fs::remove(list_chunks(data)->front());
  ASSERT_TRUE(Archive::open(data, disk));
  const std::vector<ChunkSummary> entries = parse_index(contents(data / "index"));
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries.front().head.id, 2000);
}

TEST_F(Indexing, AStandbyTakesStockAtOnceAndFindsOldDamageAfterward) {
  store(6);
  const Path oldest = list_chunks(data)->front();
  Bytes bytes = contents(oldest);
  bytes.at(10 * 50'100) ^= 1;
  put(oldest, bytes);

  standby::Mailbox mailbox;
  const standby::Library library{data, {}, mailbox};
  std::vector<standby::Input> inputs;
  for (pollfd news = mailbox.interest(); inputs.size() < 2;) {
    ASSERT_EQ(::poll(&news, 1, 60'000), 1);
    std::ranges::move(mailbox.take(), std::back_inserter(inputs));
  }
  EXPECT_EQ(cardinality(std::get<standby::Stock>(inputs[0]).held), 6 * kInChunk);
  const auto& check = std::get<standby::WasRead>(inputs[1]);
  EXPECT_EQ(check.read.first, 1010);
  EXPECT_EQ(check.read.last, 1010);
  EXPECT_TRUE(check.segments.empty());
}

}  // namespace
}  // namespace mixcast::testing
