#include "platform/os/heap.h"

#include <malloc.h>

#include <mutex>
#include <thread>

#include "platform/os/stop.h"

namespace mixcast {
namespace {

// malloc_trim() leaves the top of a thread's heap alone, and glibc would let that grow to 64 MB.
constexpr int kLargeBytes = 1 << 20;

[[noreturn]] void keep_trimming(Duration every) {
  leave_signals_to_others();
  for (;;) {
    std::this_thread::sleep_for(every);
    malloc_trim(0);
  }
}

}  // namespace

void give_back_freed_memory(Duration every) {
  static std::once_flag begun;
  std::call_once(begun, [&] {
    mallopt(M_MMAP_THRESHOLD, kLargeBytes);
    mallopt(M_TRIM_THRESHOLD, kLargeBytes);
    std::thread{keep_trimming, every}.detach();
  });
}

}  // namespace mixcast
