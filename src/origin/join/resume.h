#pragma once

#include "origin/join/audio_cut.h"

namespace mixcast::joiner {

// How a live stream goes on from another input than the one that it came from.
struct Resumption {
  // Of the first packet in our input that is not out yet. It lies beyond the input if that is behind.
  std::size_t position = 0;
  // What has to come before that packet: the rest of one that is out in part, since muxers fill packets
  // differently, and what the other input had held back of the audio and the lower rungs.
  Bytes lead;
};

// `published` is divided at the first video packet of its last picture. `ours` has that packet at
// `our_picture`. `offset` leads from the published timestamps to ours. Nothing if our input may yet repeat
// a lower rung's picture that is out.
[[nodiscard]] std::optional<Resumption> resume(Surroundings published, ByteView ours, std::size_t our_picture,
                                               std::optional<std::size_t> our_next_picture,
                                               std::int64_t offset);

}  // namespace mixcast::joiner
