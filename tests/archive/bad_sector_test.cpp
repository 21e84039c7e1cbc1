// A page that the disk refuses costs the records in it, and no others.

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <atomic>

#include "origin/archive/archive.h"
#include "origin/archive/archive_reader.h"
#include "tests/support/scratch.h"

namespace {

constexpr off_t kPage = 4096;
std::atomic<ino_t> bad_inode = 0;
std::atomic<off_t> bad_from = 0;
std::atomic<off_t> bad_to = 0;

}  // namespace

// Replaces the library's in this program. As in Linux, a read returns what lies before the bad pages.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int fd, void* to, std::size_t size, off_t at) {
  struct stat file {};
  if (bad_inode != 0 && fstat(fd, &file) == 0 && file.st_ino == bad_inode && at < bad_to) {
    errno = EIO;
    if (at >= bad_from) return -1;
    size = std::min<std::size_t>(size, bad_from - at);
  }
  const iovec part{to, size};
  return preadv(fd, &part, 1, at);
}

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;

class BadSector : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(commit(Archive::open(folder, disk), 1, 5)); }
  void TearDown() override { bad_inode = 0; }

  static Result<> commit(Result<Archive> archive, SegmentId first, SegmentId last) {
    std::vector<Segment> segments;
    for (SegmentId id = first; id <= last; ++id) segments.push_back(noise_segment(id, 18'800));
    return archive ? archive->commit(segments) : fail("{}", archive.error());
  }
  void spoil(off_t first_page, off_t pages = 1) const {
    struct stat file {};
    ASSERT_EQ(::stat(list_chunks(folder)->front().c_str(), &file), 0);
    bad_from = first_page * kPage;
    bad_to = (first_page + pages) * kPage;
    bad_inode = file.st_ino;
  }
  template <typename Read>
  Result<> list(Read read) {
    ids.clear();
    return read(folder, [&](const Segment& each) { return ids.push_back(each.id), Result<>{}; }, {});
  }

  Scratch scratch;
  Path folder = scratch / "archive";
  Disk disk;
  std::vector<SegmentId> ids;
};

TEST_F(BadSector, IsDamageThatACopyMends) {
  spoil(6);
  EXPECT_FALSE(list(read_archive));
  EXPECT_TRUE(list(read_intact)) << "or no partner would be asked";
  EXPECT_THAT(ids, ElementsAre(1, 3, 4, 5));

  ASSERT_TRUE(commit(Archive::open(folder, disk), 6, 6));
  ASSERT_TRUE(commit(Archive::open_copies(folder, disk), 2, 2));
  EXPECT_TRUE(list(read_archive));
  EXPECT_THAT(ids, ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(BadSector, AtTheEndIsNoTornWriteAndIsNeverCutOff) {
  spoil(20);
  EXPECT_FALSE(list(read_archive));
  EXPECT_THAT(ids, ElementsAre(1, 2, 3, 4));

  ASSERT_TRUE(commit(Archive::open(folder, disk), 6, 6));
  bad_inode = 0;
  EXPECT_TRUE(list(read_archive));
  EXPECT_THAT(ids, ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(BadSector, ADiskThatRefusesEverythingSaysNothingAboutTheSegments) {
  spoil(0, 100);
  EXPECT_FALSE(list(read_intact));
  EXPECT_FALSE(Archive::open(folder, disk));
  bad_inode = 0;
  EXPECT_TRUE(list(read_archive));
  EXPECT_EQ(ids.size(), 5);
}

}  // namespace
}  // namespace mixcast::testing
