#pragma once

#include <array>
#include <bitset>

#include "base/address.h"
#include "base/units.h"

namespace mixcast::tracking {

// Finds out whether strangers can reach us. Trackers ask each joiner to knock at a few viewers. A NAT lets a
// knock through only if we have lately sent to that address, so a knock proves something only from one that
// we have not. Even then one is not enough: a program that ran at our port before us may have sent there.
class NatDetector {
 public:
  void note_sent(Instant now, const Address& to);
  void note_knock(Instant now, const Address& from);
  // We are on another network.
  void note_move() { strangers_ = 0; }

  [[nodiscard]] bool open() const { return strangers_ >= 2; }

 private:
  static constexpr std::size_t kHashes = 448;
  [[nodiscard]] static std::size_t hash_of(const Address& address);

  // Where we have sent in this period, and in the last. A collision costs only that knock.
  std::array<std::bitset<kHashes>, 2> known_;
  Instant period_ends_ = kLongAgo;
  std::uint8_t strangers_ = 0;
};

}  // namespace mixcast::tracking
