#pragma once

#include <algorithm>
#include <array>

#include "base/ids.h"

namespace mixcast::tracking {

// Finds out whether strangers can reach us. Trackers ask each joiner to knock at a few viewers. A NAT lets a
// knock through only if we have punched toward that joiner, which we do only after its introduction.
class NatDetector {
 public:
  void note_introduction(PeerId caller) { introduced_[next_++ % introduced_.size()] = shorten(caller); }
  void note_knock(PeerId caller) { open_ |= std::ranges::count(introduced_, shorten(caller)) == 0; }
  // We are on another network.
  void note_move() { open_ = false; }

  [[nodiscard]] bool open() const { return open_; }

 private:
  static std::uint16_t shorten(PeerId id) { return static_cast<std::uint16_t>(id); }

  std::array<std::uint16_t, 64> introduced_{};
  std::uint8_t next_ = 0;
  bool open_ = false;
};

}  // namespace mixcast::tracking
