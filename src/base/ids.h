#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/address.h"

namespace mixcast {

// Rises by one within a run of the origin. A run begins at the event clock's reading in milliseconds, and no
// number runs ahead of that clock, so none comes twice. Elections add a lead (term.h). It fits in 48 bits.
using SegmentId = std::int64_t;

// The origin's Ed25519 public key.
using ChannelId = std::array<std::uint8_t, 32>;

// A fingerprint of a host's link key, new for each process.
enum class PeerId : std::uint64_t {};

// How a host appears in a lane's path. Never 0, which stands for nobody.
constexpr std::uint16_t path_tag(PeerId peer) {
  return std::max<std::uint16_t>(static_cast<std::uint16_t>(peer), 1);
}

// Enough to dial a host and to know that the right one answered.
struct Contact {
  Address address;  // As others see it.
  PeerId id{};

  bool operator==(const Contact&) const = default;
};

}  // namespace mixcast
