#pragma once

#include <algorithm>
#include <array>

#include "media/program.h"

namespace mixcast {

// Only the PMT says what channels Opus has. The codes 1 to 8 are their count. Any other codec has 0.
[[nodiscard]] inline int opus_layout(const ElementaryStream& track) {
  if (track.syntax() != ElementaryStream::Syntax::kOpus) return 0;
  const auto code = std::ranges::search(track.descriptors, std::array<std::uint8_t, 3>{0x7f, 2, 0x80}).end();
  return code != track.descriptors.end() ? *code : 0;
}

}  // namespace mixcast
