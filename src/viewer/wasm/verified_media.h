#pragma once

#include "protocol/mesh/playback/unpacker.h"

namespace mixcast {

// The TS packets of a segment or piece that has just been verified, without waiting for its turn to play.
inline Bytes verified_media(Instant now, const Body& body) {
  if (body.header().size == 0) return {};
  std::deque<ViewerEvent> events;
  Unpacker unpacker{events};
  unpacker.play(now, body, {}, now, SwitchReason::kChoice);
  unpacker.flush(now);
  Bytes media;
  for (const ViewerEvent& event : events) {
    if (const auto* played = std::get_if<Played>(&event))
      media.insert(media.end(), played->segment.media.begin(), played->segment.media.end());
  }
  return media;
}

}  // namespace mixcast
