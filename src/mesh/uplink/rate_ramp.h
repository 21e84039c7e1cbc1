#pragma once

#include "mesh/uplink/queue_gauge.h"
#include "mesh/uplink/send_history.h"

namespace mixcast {

// What a browser believes of its uplink. It cannot probe: SCTP's windows swallow a burst, so that a probe
// finds no queue at any pace, and they keep the modem's buffer full long after we have paused. Nor need it
// yield to other programs, since SCTP does that. So the rate follows demand, as in WebRTC's GCC:
//
//   most of it is used, and the modem has no queue:   grow, quickly at first and slowly near the last cut
//   a queue stands on all paths:                      cut to below what has lately left SCTP
class RateRamp {
 public:
  [[nodiscard]] Rate rate() const { return rate_; }

  void note_sent(std::size_t bytes) { handed_ += static_cast<std::int64_t>(bytes); }
  // So many of all those bytes still wait for a window. Call it every few milliseconds.
  void note_held_back(Instant now, std::int64_t bytes);
  void note_reading(Instant now, const QueueGauge::Reading& reading, Duration jitter);

 private:
  [[nodiscard]] Rate delivered(Instant now) const;

  Rate rate_ = Rate::kbps(2'000);  // Three lanes of a usual stream.
  Rate safe_ = Rate::kbps(1e6);    // It grows quickly up to here.
  std::int64_t handed_ = 0;
  std::int64_t left_ = 0;
  SendHistory history_;  // Of what has left.
  Instant queued_since_ = kNever;
  Instant cut_ = kLongAgo;
  Instant read_ = kLongAgo;
};

}  // namespace mixcast
