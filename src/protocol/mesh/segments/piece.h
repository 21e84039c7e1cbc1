#pragma once

#include <vector>
#include "base/bytes.h"
#include "base/ids.h"
#include "base/units.h"

namespace mixcast {

// On the wire, a rung is a stream of *pieces*. The mesh carries a piece as it does any segment, under a
// serial that is dense in its rung and never above the piece's first number. A piece holds that rung's
// versions of consecutive segments, and then this index:
//
//   for each version: size (2), birth after the piece's in steps of 4 us (2) | first number (6) | count (1)
struct PieceIndex {
  static constexpr std::size_t kMaxVersions = 23;
  static constexpr Duration kStep = 4us;
  // What stands for a version that is not empty, in a simulation.
  static constexpr std::size_t kTokenBytes = 4;

  struct Entry {
    std::size_t size = 0;
    Duration after{};
  };

  SegmentId first = 0;
  std::vector<Entry> versions;

  static constexpr std::size_t bytes_for(std::size_t count) { return 4 * count + 7; }
  // From the end of a piece. It has no versions if the piece is too short for its count.
  [[nodiscard]] static PieceIndex read(ByteView piece);
  // Over the end of a piece.
  void write(ByteSpan piece) const;

  // One past its last number.
  [[nodiscard]] SegmentId end() const { return first + std::ssize(versions); }
};

// A simulation stores no more of a piece: the tokens, padding, and the index.
inline constexpr std::size_t kSimulatedPieceBytes =
    PieceIndex::bytes_for(PieceIndex::kMaxVersions) + PieceIndex::kMaxVersions * PieceIndex::kTokenBytes;
static_assert(kSimulatedPieceBytes < 188 + PieceIndex::bytes_for(1), "its length tells it from a real piece");

}  // namespace mixcast
