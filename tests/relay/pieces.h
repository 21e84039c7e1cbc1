#pragma once

#include "protocol/mesh/segments/layout.h"

namespace mixcast::testing {

inline Body piece_of(Rung rung, Segment segment) {
  const PieceIndex index{segment.id, {{segment.media.size()}}};
  segment.media.resize(segment.size = segment.media.size() + PieceIndex::bytes_for(1));
  index.write(segment.media);
  const EventKey key = real_crypto().event_key({1});
  return Body::sign(
      Channel{real_crypto(), key.channel}.in(rung), key,
      {.id = segment.id, .size = static_cast<std::uint16_t>(segment.size), .keyframe = segment.keyframe},
      segment, {});
}

}  // namespace mixcast::testing
