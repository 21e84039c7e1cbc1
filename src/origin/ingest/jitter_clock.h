#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace mixcast::ingest {

// Says when to pass on each SRT packet, so that they leave as evenly as they were sent. Frames are born when
// the origin reads them, so a resend's delay would otherwise be a hole in every viewer's sound.
//
// It delays by twice the worst lateness so far, and at most by the latency that the encoder asked for. A line
// that loses nothing is hardly delayed at all.
class JitterClock {
 public:
  explicit JitterClock(Duration latency) : latency_(latency) {}

  // For each packet, in order. `timestamp_us` is SRT's: when the packet was first sent.
  [[nodiscard]] Instant due(Instant now, std::uint32_t timestamp_us);
  // Whether the line held that packet up for so long that its video is old.
  [[nodiscard]] bool is_late() const { return is_late_; }
  // Whether it waited in no queue to speak of.
  [[nodiscard]] bool is_prompt() const { return is_prompt_; }

 private:
  Duration latency_;
  Duration delay_{};
  bool is_late_ = false;
  bool is_prompt_ = false;
  std::optional<std::uint32_t> timestamp_us_;
  Instant on_time_;       // When that packet would have come by the quickest passage.
  Duration uncounted_{};  // Time that has not yet been allowed its drift.
};

}  // namespace mixcast::ingest
