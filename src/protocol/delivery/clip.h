#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/rung.h"
#include "base/units.h"

namespace mixcast::delivery {

// Promise 2, less a refresh or two. The player shows nothing older (web/player/gate.js).
inline constexpr Duration kOverdue = 5950ms;

// What the rules need to know of the pictures in a segment. Times are DTS, in ticks of 90 kHz.
struct Pictures {
  std::optional<std::int64_t> first;
  std::int64_t last = 0;
  std::int64_t step = 0;   // Up to the last, or 0 if there is only one.
  std::uint64_t look = 0;  // A hash of the first one's beginning, or 0.

  [[nodiscard]] static Pictures in(ByteView media);
};

// The driver's hold on a segment's media, which the rules never keep. They destroy it when they are done.
struct Cargo {
  virtual ~Cargo() = default;
};

// A verified segment, from an edge or from the mesh.
struct Clip {
  SegmentId id = 0;
  Rung rung = kWholeStream;
  bool keyframe = false;
  std::size_t size = 0;
  Pictures pictures;
  std::unique_ptr<Cargo> cargo;
  // By our clock, and up to `doubt` too late. For an edge's segment, the rules work both out.
  Instant born;
  Duration doubt{};
};

}  // namespace mixcast::delivery
