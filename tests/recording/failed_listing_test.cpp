// A folder that cannot be listed never passes for an empty one.

#include <dirent.h>
#include <dlfcn.h>

#include "origin/chunk_mark_file.h"
#include "tests/past/recorded.h"
#include "tests/recording/kept.h"

namespace {

// The listing that brings it to zero fails.
thread_local int listings_left = 0;

}  // namespace

// It stands in for the C library's, in this whole program.
extern "C" DIR* fdopendir(int fd) {
  static const auto kReal = reinterpret_cast<DIR* (*)(int)>(dlsym(RTLD_NEXT, "fdopendir"));
  if (listings_left == 0 || --listings_left > 0) return kReal(fd);
  errno = EIO;
  return nullptr;
}

namespace mixcast::testing {
namespace {

using FailedListing = Kept;

// Once for each listing that it makes, with that one failing.
void with_each_failure(const std::function<void()>& action) {
  int failed = 0;
  do {
    listings_left = ++failed;
    SCOPED_TRACE(failed);
    action();
  } while (std::exchange(listings_left, 0) == 0);
  EXPECT_GT(failed, 3);
}

TEST_F(FailedListing, HidesNoRunThatIsLost) {
  start(false);
  store(0, 100);
  ASSERT_TRUE(write_run_note(folder, {{.first = last + kTermSpan, .term = 2}, kShowBegins + 1min}));
  with_each_failure([&] {
    const auto recording = Recording::open(folder, {.event = "1"});
    EXPECT_TRUE(!recording || !recording->missing().empty());
  });
}

TEST_F(FailedListing, PartsNoEventThatSpooledInputHoldsTogether) {
  start(false);
  store(0, 100);
  read(show, 200, 300, 20min);
  sweep();
  store(show.cuts(show.starts[400], show.starts[500], 40min));
  with_each_failure([&] {
    const auto catalog = read_catalog(folder);
    EXPECT_TRUE(!catalog || catalog->events().size() == 1);
  });
}

TEST_F(FailedListing, OpensNoRehearsalToRewind) {
  Recorded archive;
  const std::vector<Segment> rehearsal = archive.run_of(frames_of(show, 0, 210));
  archive.store(rehearsal);
  archive.end_after(rehearsal.back());
  with_each_failure([&] {
    archive.open(24h, kShowBegins - 1h);
    for (int asked = 0; asked < 2; ++asked)
      EXPECT_EQ(archive.source->fetch_head("", {}).head.value_or(past::Head{}).event, "");
  });
}

TEST_F(FailedListing, CarriesNoChunkNumbersAcrossAnEnd) {
  ChunkMarkFile{folder}.note({.born = kShowBegins, .dealing = Dealing{.chunk = ChunkMark{7}}});
  ASSERT_TRUE(ChunkMarkFile{folder}.read(kShowBegins + 9s));
  start(true);
  store(0, 100);
  end_at(100);
  listings_left = 1;
  EXPECT_FALSE(ChunkMarkFile{folder}.read(kShowBegins + 9s));
}

}  // namespace
}  // namespace mixcast::testing
