#include "protocol/mesh/uplink/probe.h"

#include <cmath>

#include "base/node.h"

namespace mixcast {
namespace {

// For the answers, after the second volley.
constexpr Duration kTimeout = 1s;

// Jitter bunches a loaded path, and so delays its second ping by up to this many standard errors.
constexpr int kBunching = 6;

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

void Probe::note_ping_sent(std::uint16_t counter) {
  witnesses_[(pings_ - 1) % witnesses_.size()].counters[(pings_ - 1) / witnesses_.size()] = counter;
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
  if (2 * answered > std::ssize(witnesses_) && carriers_growth())
    over_at_ = std::min(over_at_, now + (now - volleys_[1]) / 2);
  if (answered == std::ssize(witnesses_)) over_at_ = now;
}

std::optional<Probe::Result> Probe::result(double usual_loss) const {
  wire::Few<Duration, kMostWitnesses> growths;
  for (const Witness& witness : witnesses_) {
    if (witness.answered()) growths.push_back(witness.growth());
  }
  const std::size_t count = growths.size();
  const auto carried = carriers_growth();
  if (!carried || count < std::min<std::size_t>(witnesses_.size(), 2)) return std::nullopt;
  std::ranges::sort(growths);
  const Duration median = growths[count / 2];
  for (Duration& growth : growths) growth = abs(growth - median);
  std::ranges::sort(growths);
  // For normal noise, a median's standard error is 1.86 median deviations over the root of the count.
  const Duration error = from_ms(1.86 * to_ms(growths[count / 2]) / std::sqrt(count));
  return Result{.bytes = sent_,
                .lost_bytes = std::llround(std::max(lost_share() - usual_loss, 0.0) * sent_),
                .sending = volleys_[1] - volleys_[0],
                .growth = *carried > median + kBunching * error ? *carried : median,
                .error = error,
                .witnesses = count};
}

bool Probe::overflowed() const {
  if (carriers_growth()) return lost_share() > 0.25;
  return std::ranges::any_of(carriers(), [](const Witness* each) { return each->echoes[0].has_value(); });
}

Duration Probe::Witness::growth() const {
  const auto delay = [](const wire::Echo& echo) { return echo.received - echo.sent; };
  return static_cast<std::int16_t>(delay(*echoes[1]) - delay(*echoes[0])) * wire::kStampStep;
}

wire::Few<const Probe::Witness*, 2> Probe::carriers() const {
  wire::Few<const Witness*, kMostWitnesses> loaded;
  for (const Witness& witness : witnesses_) {
    if (witness.load() > 0) loaded.push_back(&witness);
  }
  std::ranges::stable_sort(loaded, std::greater{}, &Witness::load);
  // A single datagram may be a mere status.
  const bool second = loaded.size() > 1 && loaded[1]->load() >= std::min(loaded[0]->load(), 2);
  return {loaded.begin(), loaded.begin() + (second ? 2 : loaded.empty() ? 0 : 1)};
}

std::optional<Duration> Probe::carriers_growth() const {
  std::optional<Duration> least;
  for (const Witness* carrier : carriers()) {
    if (carrier->answered()) least = std::min(least.value_or(Duration::max()), carrier->growth());
  }
  return least;
}

double Probe::lost_share() const {
  int load = 0;
  int lost = 0;
  for (const Witness& witness : witnesses_) {
    if (!witness.answered()) continue;
    load += witness.load();
    lost += std::clamp<int>(static_cast<std::int8_t>(witness.echoes[1]->lost - witness.echoes[0]->lost), 0,
                            witness.load());
  }
  return lost / std::max<double>(load, 1);
}

}  // namespace mixcast
