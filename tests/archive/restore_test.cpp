// A folder whose files have been put back from a backup must not pass for the disk that it was.

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

#include "origin/archive/archive.h"
#include "origin/archive/evidence.h"
#include "origin/archive/old_formats.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

namespace fs = std::filesystem;

class Restore : public ::testing::Test {
 protected:
  struct MaybeSealing : Disk {
    void reserve(const Fd& file, std::size_t bytes) override {
      if (seals) Disk::reserve(file, bytes);
    }
    bool seals = true;
  };

  // A server with partners stores a segment, is backed up, and stores another. Returns its id.
  SegmentId run() {
    Archive archive = Archive::open(data, disk).value();
    EXPECT_TRUE(VouchFile::open(data));
    for (const bool backs_up : {true, false}) {
      const Segment segment = noise_segment(++last, 1000);
      EXPECT_TRUE(archive.commit({&segment, 1}));
      if (backs_up) shell("rm -rf backup; cp -a data backup");
    }
    std::this_thread::sleep_for(20ms);  // File times are coarse.
    return disk_id(data);
  }
  void shell(const std::string& commands) {
    ASSERT_EQ(std::system(fmt::format("cd {} && {}", (scratch / "").string(), commands).c_str()), 0);
  }
  [[nodiscard]] bool has_seal() const {
    struct stat status {};
    return ::stat((data / "newest").c_str(), &status) == 0 && status.st_blocks >= 256;
  }

  Scratch scratch;
  Path data = scratch / "data";
  MaybeSealing disk;
  SegmentId last = 0;
};

// The last is as rsync does it, which leaves alone what has not changed.
constexpr std::array kRestores{"cp -a backup/. data/", "tar -cC backup . | tar -xC data --overwrite",
                               "cp -a --remove-destination backup/newest backup/*.chunk data/"};

TEST_F(Restore, ABackupThatIsCopiedOverTheFolderIsAnotherDisk) {
  for (const bool seals : {true, false}) {
    fs::remove_all(data);
    disk.seals = seals;
    for (const char* restore : kRestores) {
      const SegmentId id = run();
      ASSERT_EQ(run(), id);
      shell(restore);
      EXPECT_NE(run(), id) << restore << seals;
    }
  }
}

TEST_F(Restore, SoIsOneWithoutItsTimes) {
  for (const bool seals : {true, false}) {
    fs::remove_all(data);
    disk.seals = seals;
    const SegmentId id = run();
    shell("cp -r backup/. data/");
    const SegmentId restored = run();
    EXPECT_NE(restored, id) << seals;
    EXPECT_EQ(run(), restored) << seals;
  }
}

// It got `newest` before the first segment was stored, and the chunk after that.
TEST_F(Restore, SoIsOneFromTheFoldersVeryFirstSegment) {
  ASSERT_TRUE(Archive::open(data, disk) && VouchFile::open(data));
  shell("cp -a data/newest early");
  const SegmentId id = run();
  shell("cp -a early backup/newest; cp -a backup/. data/");
  EXPECT_NE(run(), id);
}

TEST_F(Restore, AFolderThatIsMovedLinkedToOrGivenAwayIsTheSameDisk) {
  const SegmentId id = run();
  if (!has_seal()) GTEST_SKIP() << "this file system allots nothing beyond a file's end";
  shell("chown -R $(id -u) data; chmod -R g+w data; touch data/*; cp -al data linked; mv data moved");
  shell("mv moved data");
  EXPECT_EQ(run(), id);
}

TEST_F(Restore, SoIsOneWhoseFileNewestIsLostOrEmpty) {
  const SegmentId id = run();
  for (const char* harm : {"rm data/newest", ": > data/newest", "head -c 32 /dev/zero > data/newest"}) {
    shell(harm);
    EXPECT_EQ(run(), id) << harm;
  }
}

// After a handover the numbers are still the first term's.
TEST_F(Restore, AnEarlierVersionsFolderClosesTheTermsThatItHasPublishedIn) {
  for (const SegmentId marked : {7, 9}) {
    fs::remove_all(data);
    const Segment segment = noise_segment(7, 1000);
    ASSERT_TRUE(Archive::open(data, disk)->commit({&segment, 1}));
    convert_old_formats(data, {7, 1}, {marked, 2}, true);
    EXPECT_EQ(read_notes(data)->find(NoteKind::kSeal, 1), 7);
    EXPECT_EQ(read_notes(data)->find(NoteKind::kSeal, 2).has_value(), marked == 7) << "9 is not on this disk";
  }
}

}  // namespace
}  // namespace mixcast::testing
