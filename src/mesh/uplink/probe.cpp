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

Probe::Probe(std::uint8_t number, std::span<const NeighborId> witnesses, std::int64_t load, Rate pace)
    : number_(number), load_(load), lead_in_(load / 16 + 1), pace_(pace) {
  for (const NeighborId id : witnesses.first(std::min(witnesses.size(), kMostWitnesses)))
    witnesses_.push_back({id});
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
  std::int64_t lost = 0;
  for (const Witness& witness : witnesses_) {
    if (!witness.answered()) continue;
    growths.push_back(growth_between(*witness.echoes[0], *witness.echoes[1]));
    lost += std::max<int>(static_cast<std::int8_t>(witness.echoes[1]->lost - witness.echoes[0]->lost), 0);
  }
  const std::size_t count = growths.size();
  if (count < std::min<std::size_t>(witnesses_.size(), 2)) return std::nullopt;
  std::ranges::sort(growths);
  const Duration median = growths[count / 2];
  for (Duration& growth : growths) growth = abs(growth - median);
  std::ranges::sort(growths);
  // For normal noise, a median's standard error is 1.86 median deviations over the root of the count.
  const Duration error = from_ms(1.86 * to_ms(growths[count / 2]) / std::sqrt(count));
  const auto lost_bytes =
      static_cast<std::int64_t>(lost * kMaxDatagram * witnesses_.size() / count - usual_loss * sent_);
  return Result{
      sent_, std::clamp<std::int64_t>(lost_bytes, 0, sent_), volleys_[1] - volleys_[0], median, error, count};
}

bool Probe::overflowed() const {
  if (const auto found = result(0); found && 4 * found->lost_bytes > found->bytes) return true;
  const auto at_first =
      std::ranges::count_if(witnesses_, [](const Witness& each) { return each.echoes[0].has_value(); });
  return 2 * std::ranges::count_if(witnesses_, &Witness::answered) < at_first;
}

}  // namespace mixcast
