// What a restart, a full disk and a prune may remove.

#include <gmock/gmock.h>

#include <future>

#include "origin/archive/archive.h"
#include "origin/archive/archive_reader.h"
#include "origin/archive/key_file.h"
#include "origin/archive/notes.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
namespace fs = std::filesystem;

class Recovery : public ::testing::Test {
 protected:
  static Result<> commit(Archive&& archive, SegmentId first, SegmentId last) {
    std::vector<Segment> segments;
    for (SegmentId id = first; id <= last; ++id) segments.push_back(noise_segment(id, 9'400));
    return archive.commit(segments);
  }
  Archive open(SegmentId witnessed = 0) { return Archive::open(folder, disk, {}, witnessed).value(); }
  [[nodiscard]] std::vector<SegmentId> ids() const {
    std::vector<SegmentId> all;
    std::ignore =
        read_archive(folder, [&](const Segment& each) { return all.push_back(each.id), Result<>{}; });
    return all;
  }
  static void flip_bit(const Path& path, std::size_t offset) {
    Bytes bytes = contents(path);
    bytes[offset] ^= 1;
    put(path, bytes);
  }

  Scratch scratch;
  Path folder = scratch / "state" / "archive";
  Disk disk;
};

TEST_F(Recovery, KeepsWhatLiesBehindAFlippedBitInTheLastCommit) {
  ASSERT_TRUE(commit(open(), 1, 4));
  flip_bit(list_chunks(folder)->back(), 100);
  ASSERT_TRUE(commit(open(), 9, 9));
  EXPECT_THAT(ids(), ElementsAre(2, 3, 4, 9));
}

TEST_F(Recovery, KeepsThemInAnOlderArchiveIfTheKeysMarkKnowsThem) {
  ASSERT_TRUE(commit(open(), 1, 4));
  fs::remove(folder / "newest");
  flip_bit(list_chunks(folder)->back(), 100);
  EXPECT_EQ(open(4).high_water().number, 4);
  EXPECT_THAT(ids(), ElementsAre(2, 3, 4));
}

TEST_F(Recovery, KeepsThemAmongTheCopies) {
  ASSERT_TRUE(commit(Archive::open_copies(folder, disk).value(), 1, 4));
  fs::remove(copies_in(folder) / "newest");
  flip_bit(list_chunks(copies_in(folder))->back(), 100);
  ASSERT_TRUE(Archive::open_copies(folder, disk));
  EXPECT_THAT(ids(), ElementsAre(2, 3, 4));
}

TEST_F(Recovery, SetsAsideWhatNothingProvesToHaveBeenSynced) {
  ASSERT_TRUE(commit(open(), 1, 4));
  fs::remove(folder / "newest");
  const Path chunk = list_chunks(folder)->back();
  flip_bit(chunk, 100);
  const Bytes bytes = contents(chunk);
  ASSERT_TRUE(commit(open(), 9, 9));
  EXPECT_THAT(ids(), ElementsAre(9));
  EXPECT_TRUE(contents(chunk.string() + ".0.torn") == bytes);
}

TEST_F(Recovery, NotesALostEndBeforeItGoesOn) {
  ASSERT_TRUE(commit(open(), 1, 4));
  fs::resize_file(list_chunks(folder)->back(), 20'000);
  ASSERT_TRUE(commit(open(), 9, 9));
  EXPECT_THAT(read_notes(folder)->reached, ElementsAre(4));
}

TEST_F(Recovery, SyncsTheNamesOfFoldersThatSomebodyElseHasMade) {
  struct Watched : Disk {
    bool sync_entry(const Path& path) override { return synced.push_back(path), true; }
    std::vector<Path> synced;
  } watched;
  fs::create_directories(folder);
  ASSERT_TRUE(Archive::open(folder, watched));
  EXPECT_THAT(watched.synced, Contains(folder));
  EXPECT_THAT(watched.synced, Contains(folder.parent_path()));
}

// The room of a removed file shows only some calls later.
struct LateDisk : Disk {
  explicit LateDisk(Path folder) : folder(std::move(folder)) {}

  std::optional<std::uint64_t> free_bytes(const Path& /*folder*/) override {
    return kCapacity - std::min(kCapacity, std::max(archive_bytes(folder), std::ranges::max(used)));
  }
  bool sync(const Fd& /*file*/) override { return used[syncs++ % used.size()] = archive_bytes(folder), true; }
  bool write(const Fd& file, std::size_t offset, ByteView bytes) override {
    errno = ENOSPC;
    return refusals-- <= 0 && Disk::write(file, offset, bytes);
  }

  static constexpr std::uint64_t kCapacity = 2'000'000;
  Path folder;
  std::array<std::uint64_t, 10> used{};
  std::size_t syncs = 0;
  int refusals = 0;
};

TEST_F(Recovery, LittleGivesWayWhereRoomShowsLate) {
  LateDisk late{folder};
  Archive archive = Archive::open(folder, late, {.oldest_gives_way = true}).value();
  for (SegmentId id = 1; id <= 400; ++id) {
    if (id == 390) late.refusals = 60;  // Another program has taken the rest.
    ASSERT_TRUE(commit(std::move(archive), id, id));
    ASSERT_TRUE(id < 200 || archive_bytes(folder) > 1'400'000) << archive_bytes(folder) << " at " << id;
  }
  EXPECT_EQ(read_notes(folder)->floor(), ids().front() - 1);
}

TEST_F(Recovery, AFloorCoversAllOfAChunkThatEnclosesAnother) {
  ASSERT_TRUE(commit(open(), 1, 5));
  ASSERT_TRUE(commit(Archive::open_copies(folder, disk).value(), 3, 3));
  ASSERT_TRUE(commit(open(), 6, 6));
  ASSERT_TRUE(prune_archive(folder, 15'000));
  EXPECT_THAT(ids(), ElementsAre(6));
  EXPECT_EQ(read_notes(folder)->floor(), 5);
}

TEST(KeyFile, OfTwoMadeAtOnceOneIsRefused) {
  for (int round = 0; round < 200; ++round) {
    const Scratch scratch;
    std::atomic<int> ready = 0;
    const auto make = [&] {
      for (++ready; ready < 2;) std::this_thread::yield();
      return create_key_file(scratch / "key").has_value();
    };
    auto other = std::async(std::launch::async, make);
    const bool made = make();
    ASSERT_NE(made, other.get());
  }
}

}  // namespace
}  // namespace mixcast::testing
