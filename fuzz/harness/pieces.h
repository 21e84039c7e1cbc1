#pragma once

#include <vector>

#include "base/bytes.h"

namespace mixcast::fuzz {

// Cuts an input into datagrams, each led by its length in a byte. Each is a copy, so that a sanitizer sees
// its ends.
inline std::vector<Bytes> pieces_of(ByteView input) {
  std::vector<Bytes> pieces;
  for (Reader in{input}; in.remaining() > 0;) {
    const std::size_t wanted = in.u8();
    const ByteView piece = in.bytes(std::min(wanted == 0xff ? in.remaining() : wanted, in.remaining()));
    pieces.emplace_back(piece.begin(), piece.end());
  }
  return pieces;
}

}  // namespace mixcast::fuzz
