#pragma once

#include "protocol/mesh/uplink/probe.h"
#include "protocol/mesh/uplink/queue_gauge.h"
#include "protocol/mesh/uplink/send_history.h"

namespace mixcast {

// Finds out whether the modem's buffer holds less than 25 ms, before another program fights over it.
//
// Such a buffer drops part of a probe's load, and never shows a longer queue. A radio can drop that load too,
// but it also loses datagrams between probes. So the fewer datagrams the probes lost, the more the line must
// carry without any loss. In doubt, the buffer does not count as short.
class BufferDepth {
 public:
  [[nodiscard]] bool is_short() const;

  void note_probe(const Probe::Result& result);
  // `congested`: a known queue explains any loss.
  void note_reading(const QueueGauge::Reading& reading, Duration jitter, const SendHistory& history,
                    bool congested);

 private:
  Probe::Result last_probe_;
  Duration longest_queue_{};
  Instant read_ = kLongAgo;
  // Bytes sent without a loss between them.
  std::int64_t run_ = 0;
  std::int64_t longest_run_ = 0;
  std::int64_t needed_run_ = INT64_MAX;
  int stray_losses_ = 0;  // Readings with loss but no queue.
};

}  // namespace mixcast
