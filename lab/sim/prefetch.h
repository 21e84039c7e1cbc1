#pragma once

#include <cstdint>

#include "lab/record/hot_memory.h"

namespace mixcast::lab {

// The simulator would wait for memory more than for anything else, so it asks ahead.
inline void prefetch(const void* start, std::size_t size) {
  constexpr std::size_t kCacheLine = 64;
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  for (std::uintptr_t line = first & ~(kCacheLine - 1); line < first + size; line += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
    asm volatile("");  // Or GCC drops the calls to a function that seems to do nothing.
  }
}

// Fetches the next host's memory in portions, while this one computes. A core that asks for more than a few
// dozen lines at once stands still until they come.
class Prefetcher {
 public:
  Prefetcher() = default;
  explicit Prefetcher(const HotMemory& memory) : rest_(memory.pieces()) {}

  void fetch_one_of(std::size_t portions) {
    const std::size_t count = rest_.size() / portions;
    for (const HotMemory::Piece piece : rest_.first(count)) prefetch(piece.data(), piece.size());
    rest_ = rest_.subspan(count);
  }

 private:
  std::span<const HotMemory::Piece> rest_;
};

}  // namespace mixcast::lab
