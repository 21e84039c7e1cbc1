#include "mesh/uplink/probe.h"

#include <cmath>

#include "base/node.h"

namespace mixcast {
namespace {

// For the answers, after the second volley.
constexpr Duration kTimeout = 1s;

Duration growth_between(const wire::Echo& first, const wire::Echo& second) {
  return static_cast<std::int16_t>((second.received - second.sent) - (first.received - first.sent)) *
         wire::kStampStep;
}

}  // namespace

Probe::Probe(std::uint8_t number, std::span<const NeighborId> witnesses, std::size_t sinks, std::int64_t load,
             Rate pace)
    : number_(number), load_(load), lead_in_(load / 16 + 1), pace_(pace) {
  for (const NeighborId id : witnesses.first(std::min(witnesses.size(), kMostWitnesses)))
    witnesses_.push_back({id, witnesses_.size() < sinks});
}

std::optional<Probe::Ping> Probe::poll_ping(Instant now) {
  if (loading() || all_sent()) return std::nullopt;
  const std::size_t volley = pings_ / witnesses_.size();
  const std::size_t place = pings_++ % witnesses_.size();
  if (place == 0) volleys_[volley] = now;
  if (all_sent()) over_at_ = now + kTimeout;
  return Ping{witnesses_[place].id, ping_id(volley)};
}

void Probe::note_sent(std::size_t bytes) {
  if (pings_ == 0) lead_in_ -= static_cast<std::int64_t>(bytes);
  if (pings_ > 0 && pings_ <= witnesses_.size()) sent_ += static_cast<std::int64_t>(bytes);
}

void Probe::handle_report(Instant now, NeighborId from, const wire::ProbeReport& report) {
  const auto witness = std::ranges::find(witnesses_, from, &Witness::id);
  const std::size_t volley = report.ping % 2;
  if (witness == witnesses_.end() || report.ping != ping_id(volley)) return;
  witness->echoes[volley] = report.echo;
  if (!all_sent()) return;
  // Once most have answered, the rest get half as long again.
  const auto answered = std::ranges::count_if(witnesses_, &Witness::answered);
  if (2 * answered > std::ssize(witnesses_)) over_at_ = std::min(over_at_, now + (now - volleys_[1]) / 2);
  if (answered == std::ssize(witnesses_)) over_at_ = now;
}

std::optional<Probe::Result> Probe::result(double usual_loss) const {
  wire::Few<Duration, kMostWitnesses> growths;
  for (const Witness& witness : witnesses_) {
    if (witness.answered()) growths.push_back(growth_between(*witness.echoes[0], *witness.echoes[1]));
  }
  const std::size_t count = growths.size();
  const auto lost = lost_bytes();
  if (!lost || count < std::min<std::size_t>(witnesses_.size(), 2)) return std::nullopt;
  std::ranges::sort(growths);
  const Duration median = growths[count / 2];
  for (Duration& growth : growths) growth = abs(growth - median);
  std::ranges::sort(growths);
  // For normal noise, a median's standard error is 1.86 median deviations over the root of the count.
  const Duration error = from_ms(1.86 * to_ms(growths[count / 2]) / std::sqrt(count));
  const auto dropped = std::max<std::int64_t>(*lost - std::llround(usual_loss * sent_), 0);
  return Result{sent_, dropped, volleys_[1] - volleys_[0], median, error, count};
}

bool Probe::overflowed() const {
  if (const auto lost = lost_bytes()) return 4 * *lost > sent_;
  return std::ranges::any_of(witnesses_, [](const Witness& each) { return each.sink && each.echoes[0]; });
}

std::optional<std::int64_t> Probe::lost_bytes() const {
  std::int64_t answered = 0;
  std::int64_t lost = 0;
  for (const Witness& witness : witnesses_) {
    if (!witness.sink || !witness.answered()) continue;
    ++answered;
    lost += std::max<int>(static_cast<std::int8_t>(witness.echoes[1]->lost - witness.echoes[0]->lost), 0);
  }
  if (answered == 0) return std::nullopt;
  const std::int64_t sinks = std::ranges::count(witnesses_, true, &Witness::sink);
  return std::min(lost * std::int64_t{kMaxDatagram} * sinks / answered, sent_);
}

}  // namespace mixcast
