#include "origin/ingest/srt_window.h"

#include <algorithm>
#include <utility>

#include "origin/ingest/srt_hole_judge.h"

namespace mixcast::ingest {
namespace {

constexpr int kRoundTrips = 8;
constexpr Duration kUsualRepair = 200ms;  // Besides those.
constexpr Duration kAckDelays = 100ms;
constexpr Duration kSilence = 50ms;
constexpr double kGrowth = 0.1;  // For each packet that is acknowledged in good time.
constexpr std::int32_t kFewestPackets = 32;
constexpr std::int32_t kMostPackets = 8192;

}  // namespace

void SrtWindow::handle_data(Instant now, std::uint32_t number, std::uint32_t timestamp_us) {
  quiet_since_ = now;
  probe_packets_ = 1;
  if (packets_between(newest_, number) > 0) {
    newest_ = number;
    if (Duration{timestamp_us - second_began_us_} >= 1s) {
      second_began_ = number;
      second_began_us_ = timestamp_us;
    }
    most_per_second_ = std::max(most_per_second_, packets_between(second_began_, number));
  }
  if (packets_between(acknowledged_, number) <= 0) return;
  waiting_since_ = std::min(waiting_since_, now);
  overdue_ = now - waiting_since_ > kUsualRepair + kRoundTrips / 2 * least_rtt_;
  congested_ = congested_ || overdue_;
}

void SrtWindow::handle_ack(std::uint32_t number, std::optional<Duration> rtt) {
  // libsrt's average begins at 100 ms, and needs so many samples to forget that.
  constexpr int kSettlingAcks = 32;
  if (rtt) least_rtt_ = ++acks_ > kSettlingAcks ? std::min(least_rtt_, *rtt) : *rtt;
  if (packets_between(acknowledged_, number) <= 0) return;
  widened_ = 0;
  if (std::exchange(overdue_, false))
    earned_ /= 2;
  else if (congested_)
    earned_ = std::min<double>(earned_ + kGrowth * packets_between(acknowledged_, number), most_per_second_);
  acknowledged_ = number;
  waiting_since_ = kNever;
}

bool SrtWindow::poll_probe(Instant now) {
  const Duration patience = kSilence + 2 * least_rtt_;
  const bool silent = now - quiet_since_ >= patience;
  if (!congested_ || now - probed_ < patience || !(silent || overdue_)) return false;
  probed_ = now;
  if (!silent) return true;
  probe_packets_ = std::min(2 * probe_packets_, kMostPackets);
  // What was sent before the window came into force may reach beyond it.
  const std::int32_t beyond = std::max(packets_between(acknowledged_, newest_) + 1 - size().value_or(0), 0);
  widened_ = std::min(widened_ + beyond + probe_packets_, kMostPackets);
  return true;
}

std::optional<std::int32_t> SrtWindow::size() const {
  if (!congested_) return std::nullopt;
  const double packets = most_per_second_ * to_seconds(kAckDelays + kRoundTrips * least_rtt_);
  return static_cast<std::int32_t>(std::clamp<double>(packets, kFewestPackets, kMostPackets) + earned_) +
         widened_;
}

}  // namespace mixcast::ingest
