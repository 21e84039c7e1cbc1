#pragma once

#include <cstddef>
#include <cstdint>
#include <ranges>

namespace mixcast {

// A host that shares its core with thousands wakes up to a cold cache, and waits for memory longer than it
// computes. Asked for ahead, its cache lines come side by side instead of one after the other.
inline void prefetch(const void* start, std::size_t size) {
  constexpr std::size_t kCacheLine = 64;
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  for (std::uintptr_t line = first & ~(kCacheLine - 1); line < first + size; line += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
    asm volatile("");  // Or GCC drops the calls to a function that seems to do nothing.
  }
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch(&object, sizeof object);
}

void prefetch_all(const std::ranges::contiguous_range auto& items) {
  prefetch(std::ranges::data(items), std::ranges::size(items) * sizeof *std::ranges::data(items));
}

}  // namespace mixcast
