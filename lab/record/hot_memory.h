#pragma once

#include <cstddef>
#include <ranges>
#include <span>
#include <vector>

namespace mixcast::lab {

// The memory that a host will probably touch when it next runs.
//
// One that shares its core with thousands wakes up to a cold cache, and waits for memory longer than it
// computes. With this list, made while it was still warm, its driver can fetch all of it side by side.
class HotMemory {
 public:
  using Piece = std::span<const std::byte>;

  template <typename T>
  void add(const T& object, std::size_t bytes = sizeof(T)) {
    pieces_.emplace_back(reinterpret_cast<const std::byte*>(&object), bytes);
  }
  void add_all(const std::ranges::contiguous_range auto& items) {
    const Piece piece = std::as_bytes(std::span{items});
    if (!piece.empty()) pieces_.emplace_back(piece.data(), piece.size());
  }
  void clear() { pieces_.clear(); }

  [[nodiscard]] std::span<const Piece> pieces() const { return pieces_; }

 private:
  std::vector<Piece> pieces_;
};

}  // namespace mixcast::lab
