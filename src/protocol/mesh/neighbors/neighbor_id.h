#pragma once

#include <cstdint>

namespace mixcast {

// Names a neighbor for as long as its link lasts, and nobody after that.
struct NeighborId {
  std::uint16_t link = 0;
  std::uint32_t epoch = 0;

  bool operator==(const NeighborId&) const = default;
};

}  // namespace mixcast
