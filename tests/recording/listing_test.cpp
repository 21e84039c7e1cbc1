#include "origin/export/listing.h"

#include "tests/recording/aging.h"

namespace mixcast::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::Not;

std::string number_of(const Segment& segment) { return std::to_string(segment.id); }

class OvertakenList : public Shows {
 protected:
  OvertakenList() {
    for (int from = 0; from < 400; from += 50) chunks.push_back(store(from, 0, 1, last));
  }
  SegmentLines list_beside_prune_to(std::size_t first_kept) {
    std::uint64_t bytes = 0;
    for (const Path& chunk : std::span{chunks}.subspan(first_kept))
      bytes += std::filesystem::file_size(chunk);
    bool pruned = false;
    return take_listing(data, [&](const Segment& segment) {
      pruned = pruned || prune(bytes);
      return number_of(segment);
    });
  }

  std::vector<Path> chunks;
};

TEST_F(OvertakenList, IsThatOfWhatStays) {
  const SegmentLines listing = list_beside_prune_to(4);
  EXPECT_THAT(listing.holes.value(), IsEmpty());
  EXPECT_EQ(listing.lines.front(), std::to_string(first_in_chunk(chunks[4])));
  EXPECT_EQ(listing.lines, take_listing(data, number_of).lines);
}

TEST_F(OvertakenList, StillNamesATrueHole) {
  std::filesystem::remove(chunks[6]);
  chunks.erase(chunks.begin() + 6);
  EXPECT_THAT(list_beside_prune_to(4).holes.value(), Not(IsEmpty()));
}

}  // namespace
}  // namespace mixcast::testing
