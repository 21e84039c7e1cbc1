#include "platform/os/heap.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "platform/os/system.h"

namespace mixcast {
namespace {

std::int64_t resident_mb() {
  std::int64_t mapped = 0;
  std::int64_t resident = 0;
  std::ifstream{"/proc/self/statm"} >> mapped >> resident;
  return resident * getpagesize() >> 20;
}

TEST(Heap, APeakGoesBackToTheSystemThoughSomeOfItStaysInUse) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has an allocator of its own";
#endif
  give_back_freed_memory(10ms);
  std::vector<Bytes> pieces;
  std::jthread{[&] { pieces.assign(1000, Bytes(50'000, 1)); }}.join();
  const std::int64_t peak = resident_mb();

  for (std::size_t i = 0; i < pieces.size(); ++i) {
    if (i % 20 != 19) pieces[i] = Bytes{};
  }
  for (const Instant end = host_now() + 30s; resident_mb() > peak - 40 && host_now() < end;)
    std::this_thread::sleep_for(10ms);

  EXPECT_LE(resident_mb(), peak - 40);
}

}  // namespace
}  // namespace mixcast
