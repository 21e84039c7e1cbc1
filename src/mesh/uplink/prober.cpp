#include "mesh/uplink/prober.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

// Long against a few milliseconds of jitter, short against what a game on the same line would notice.
constexpr Duration kTrainLength = 30ms;
constexpr int kFirstTrain = 4;
constexpr int kLongestTrain = 48;
// Longer than the slowest line takes for a datagram.
constexpr Duration kLongestGap = 100ms;
constexpr Duration kSettledPeriod = 30s;
constexpr Duration kDiminishedPeriod = 5s;

// Probes are as large as coded packets, so they too go only to those whose seat is in use. These take turns,
// so that one liar has one vote.
Neighbor* choose_target(Instant now, const Neighborhood& neighbors) {
  Neighbor* target = nullptr;
  for (Neighbor* candidate : neighbors.all()) {
    const bool in_use = neighbors.seats().until(candidate->id) > now + kSeatCooling - 100ms;
    if (in_use && (target == nullptr || candidate->probed < target->probed)) target = candidate;
  }
  return target;
}

}  // namespace

void Prober::tick(Instant now, Neighborhood& neighbors, const Uplink& uplink) {
  report_ended(now, neighbors);
  if (!uplink.settled()) next_train_ = std::min(next_train_, now + 1s);
  if (now < next_train_ || !uplink.worth_probing()) return;
  Neighbor* target = choose_target(now, neighbors);
  if (target == nullptr) return;
  neighbors.seats().keep(target->id, now + kSeatCooling);
  target->probed = now;
  target_ = target->id;
  ++train_;
  const auto gaps = static_cast<int>(uplink.capacity().bytes_in(kTrainLength) / kMaxDatagram) + 1;
  unsent_ = uplink.capacity() == Rate{} ? kFirstTrain : std::min(gaps + 1, kLongestTrain);
  next_train_ = now + 1s;
}

std::optional<std::pair<NeighborId, wire::Probe>> Prober::poll_probe() {
  if (unsent_ == 0 || !target_) return std::nullopt;
  return std::pair{*target_, wire::Probe{.train = train_, .left = static_cast<std::uint8_t>(--unsent_)}};
}

void Prober::handle_report(Instant now, const Neighbor& from, const wire::ProbeReport& report,
                           int datagram_bytes, Uplink& uplink) {
  if (target_ != from.id || report.train != train_ || report.gaps == 0) return;
  target_.reset();
  const bool first = uplink.capacity() == Rate{};
  uplink.note_probe(
      now, Rate::of(std::int64_t{report.gaps} * datagram_bytes, std::max<Duration>(report.span, 1us)));
  const Duration rest = uplink.diminished() ? kDiminishedPeriod : kSettledPeriod;
  next_train_ = now + (uplink.growing() || first ? 0ms : uplink.settled() ? rest : 500ms);
}

void Prober::handle_probe(Instant arrived, Neighbor& from, const wire::Probe& probe,
                          Neighborhood& neighbors) {
  if (!neighbors.seats().take(arrived, from.id, SeatUse::kRepair, kSeatCooling)) return;
  const auto train = std::ranges::find_if(
      incoming_, [&](const Incoming& known) { return known.from == from.id && known.train == probe.train; });
  if (train == incoming_.end()) {
    if (incoming_.size() == incoming_.capacity()) incoming_.erase(incoming_.begin());
    incoming_.push_back({from.id, probe.train, arrived, arrived});
    return;
  }
  // What a full buffer dropped took no time on the line.
  ++train->gaps;
  train->latest = arrived;
  train->sum += arrived - train->arrived;
  train->moment += (arrived - train->arrived) * train->gaps;
  if (probe.left == 0 || train->gaps == kLongestTrain) {
    neighbors.post(from, train->report());
    incoming_.erase(train);
  }
}

// A small buffer drops the tail of every train.
void Prober::report_ended(Instant now, Neighborhood& neighbors) {
  const auto train =
      std::ranges::find_if(incoming_, [&](const Incoming& each) { return now - each.latest > kLongestGap; });
  if (train == incoming_.end()) return;
  if (Neighbor* from = neighbors.find(train->from)) neighbors.post(*from, train->report());
  incoming_.erase(train);
}

// From the least-squares line through all arrivals, which jitter moves less than it does the first and last.
wire::ProbeReport Prober::Incoming::report() const {
  return {train, gaps, std::max<Duration>(6 * (2 * moment - gaps * sum) / ((gaps + 1) * (gaps + 2)), 0ms)};
}

}  // namespace mixcast
