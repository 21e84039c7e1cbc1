// A folder that cannot be listed never passes for an empty one.

#include <dirent.h>
#include <dlfcn.h>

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

}  // namespace
}  // namespace mixcast::testing
