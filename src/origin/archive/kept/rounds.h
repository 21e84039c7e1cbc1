#pragma once

#include <map>
#include <tuple>

#include "origin/archive/reel.h"

namespace mixcast {

// Where the very same picture and sound come again, as in a loop or a still, one round fits any other. So two
// takes that fit need not share a moment. The timestamps then decide if all servers got the same, and else
// the nearest round is the true one.
class Rounds {
 public:
  // One version of a stream, in which no moment comes twice.
  void add(std::span<const Part> parts);

  // Of two takes that fit at that offset: 1 if `ours` is a later round than theirs, -1 if an earlier one, and
  // 0 if they share those moments.
  [[nodiscard]] int order(Take theirs, Take ours, std::int64_t offset, bool same_starts) const;

 private:
  // `by_stamp`: only frames with the same timestamp are alike, as when that begins again with each round.
  using Look = std::tuple<std::uint64_t, std::uint64_t, std::optional<std::int64_t>>;

  static Look look_of(const VideoFrame& frame, bool by_stamp);
  // The least time after which one of these comes again, or very long.
  [[nodiscard]] Duration shortest(Take take, bool by_stamp) const;

  std::map<Look, Duration> periods_;
};

}  // namespace mixcast
