#pragma once

#include <algorithm>
#include <array>

#include "base/ids.h"

namespace mixcast::tracking {

// Finds out whether strangers can reach us. Trackers ask each joiner to knock at a few viewers. A NAT lets a
// knock through only if we have lately sent to that address: after the joiner's introduction, which we
// remember, or because a neighbor has restarted there, which is why one knock is not enough.
class NatDetector {
 public:
  void note_introduction(PeerId caller) { introduced_[next_++ % introduced_.size()] = shorten(caller); }
  void note_knock(PeerId caller) {
    if (open() || std::ranges::count(introduced_, shorten(caller)) > 0) return;
    ++strangers_;
    note_introduction(caller);
  }
  // We are on another network.
  void note_move() { strangers_ = 0; }

  [[nodiscard]] bool open() const { return strangers_ >= 2; }

 private:
  static std::uint16_t shorten(PeerId id) { return static_cast<std::uint16_t>(id); }

  std::array<std::uint16_t, 64> introduced_{};
  std::uint8_t next_ = 0;
  std::uint8_t strangers_ = 0;
};

}  // namespace mixcast::tracking
