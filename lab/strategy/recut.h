#pragma once

#include <utility>
#include <vector>

#include "lab/strategy/strategy.h"
#include "media/ts_packet.h"

namespace mixcast::lab {

// Turns the product's cuts, a frame each, into a rival's: it gathers small frames and splits large ones.
[[nodiscard]] inline std::vector<Cut> recut(const Strategy& strategy, Cut& open, const Cut& frame) {
  std::vector<Cut> cuts;
  const auto flush = [&] {
    const Cut whole = std::exchange(open, {});
    const std::size_t parts = (whole.size + strategy.most_bytes - 1) / strategy.most_bytes;
    const auto edge = [&](std::size_t i) { return whole.size / kTsPacketBytes * i / parts * kTsPacketBytes; };
    for (std::size_t i = 0; i < parts; ++i) {
      Cut& part = cuts.emplace_back(Cut{whole.born, whole.keyframe && i == 0, edge(i + 1) - edge(i)});
      if (!whole.media.empty())
        part.media.assign(whole.media.data() + edge(i), whole.media.data() + edge(i + 1));
    }
  };
  if (frame.keyframe) flush();
  if (open.size == 0) open = {frame.born, frame.keyframe};
  open.size += frame.size;
  open.media.insert(open.media.end(), frame.media.begin(), frame.media.end());
  if (frame.born - open.born >= strategy.gather || open.size >= strategy.most_bytes) flush();
  return cuts;
}

}  // namespace mixcast::lab
