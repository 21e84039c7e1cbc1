#pragma once

#include <vector>

#include "protocol/delivery/clip.h"

namespace mixcast::delivery {

// Tells whether a segment goes on from those that were played. Numbers say so, except at a failover: there
// they jump, and the new origin may go on with the very next picture, leave some out, or begin with frames
// that the old one has published, under new numbers, births and timestamps.
class Continuity {
 public:
  void note_played(const Clip& clip);
  void note_drop() { has_dropped_ = true; }

  // Whether a decoder can go on with it.
  [[nodiscard]] bool goes_on(const Clip& next) const;
  // Whether an earlier origin's copy of its picture has been played.
  [[nodiscard]] bool repeats(const Clip& next) const;

 private:
  // Only an exact splice begins a term between keyframes.
  enum class Failover : std::uint8_t { kNone, kAtKeyframe, kExact };
  struct Shown {
    SegmentId id = 0;
    Instant born;
    std::uint64_t look = 0;
    bool keyframe = false;
  };

  [[nodiscard]] Failover failover_before(const Clip& next) const;

  std::vector<Shown> shown_;
  std::optional<SegmentId> id_;
  Instant born_;
  std::optional<std::int64_t> dts_;
  std::int64_t step_ = 0;
  Failover failover_ = Failover::kNone;  // One after which no picture has come yet.
  bool has_dropped_ = false;             // Since the last played segment.
};

}  // namespace mixcast::delivery
