#pragma once

#include <map>
#include <optional>

#include "origin/archive/reel.h"

namespace mixcast {

// Tells where the parts of an edit list may lack a frame, whether or not anybody has published it.
class Gaps {
 public:
  // For each part in turn. `joined`: as Reel::lay() has said of its shot.
  [[nodiscard]] bool lies_before(const Part& part, bool joined);

 private:
  [[nodiscard]] bool is_next(const VideoFrame& one, const VideoFrame& next, const Shot& shot);

  std::optional<Part> before_;
  std::map<const Shot*, std::optional<std::int64_t>> longest_steps_;
};

}  // namespace mixcast
