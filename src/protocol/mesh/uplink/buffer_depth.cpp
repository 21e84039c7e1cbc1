#include "protocol/mesh/uplink/buffer_depth.h"

#include "base/node.h"

namespace mixcast {
namespace {

constexpr Duration kShortBuffer = 25ms;
constexpr Duration kNoQueue = 4ms;
constexpr int kMostStrayLosses = 4;
constexpr std::int64_t kDatagram = kMaxDatagram;

}  // namespace

bool BufferDepth::is_short() const {
  return longest_run_ >= needed_run_ && stray_losses_ <= kMostStrayLosses && longest_queue_ < kShortBuffer;
}

// Of the load of two probes in a row, a buffer of 20 ms usually drops a fifth, and seldom only two datagrams.
void BufferDepth::note_probe(const Probe::Result& result) {
  const Probe::Result last = std::exchange(last_probe_, result);
  const std::int64_t lost = last.lost_bytes + result.lost_bytes;
  const std::int64_t load = last.bytes + result.bytes;
  const std::int64_t datagrams = (lost + kDatagram / 2) / kDatagram;
  if (datagrams >= 2 && 20 * lost > load) needed_run_ = std::min(needed_run_, 400 * kDatagram);
  if (datagrams >= 3 && 10 * lost > load) needed_run_ = 150 * kDatagram;
  longest_queue_ = std::max(longest_queue_, result.growth);
}

void BufferDepth::note_reading(const QueueGauge::Reading& reading, Duration jitter,
                               const SendHistory& history, bool congested) {
  // A delay that changes by so much on average spans at least this range.
  longest_queue_ = std::max({longest_queue_, reading.queue, jitter * 5 / 2});
  const Instant before = std::exchange(read_, std::max(read_, reading.sent));
  run_ = reading.loss > 0 ? 0 : run_ + history.between(before, read_);
  longest_run_ = std::max(longest_run_, run_);
  if (!congested && reading.loss > 0 && reading.queue < kNoQueue) ++stray_losses_;
}

}  // namespace mixcast
