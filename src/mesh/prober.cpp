#include "mesh/prober.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

// Long against a few milliseconds of jitter, short against what a game on the same line would notice.
constexpr Duration kTrainLength = 30ms;
constexpr int kShortestTrain = 4;
constexpr int kFirstTrain = 6;
constexpr int kLongestTrain = 48;
constexpr Duration kSettledPeriod = 30s;

}  // namespace

void Prober::tick(Instant now, const Neighborhood& neighbors, const Uplink& uplink, Random& random) {
  if (!uplink.settled()) next_train_ = std::min(next_train_, now + 1s);
  if (now < next_train_ || !uplink.worth_probing() || neighbors.size() == 0) return;

  // Probes are as large as coded packets, so they too go only to those who hold a seat.
  const auto& all = neighbors.all();
  Neighbor* target = nullptr;
  for (std::size_t i = 0, first = random.below(all.size()); i < all.size() && target == nullptr; ++i) {
    Neighbor* candidate = all[(first + i) % all.size()];
    if (candidate->seat_until > now + kSeatCooling - 100ms) target = candidate;
  }
  if (target == nullptr) return;
  target->hold_seat(now + kSeatCooling);
  target_ = target->id;
  ++train_;
  const auto fitting = static_cast<int>(uplink.capacity().bytes_in(kTrainLength) / kMaxDatagram);
  unsent_ = uplink.capacity() == Rate{} ? kFirstTrain : std::clamp(fitting, kShortestTrain, kLongestTrain);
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
      Rate::of(std::int64_t{report.gaps} * datagram_bytes, std::max<Duration>(report.span, 1us)));
  next_train_ = now + (uplink.settled() ? kSettledPeriod : first ? 0ms : 500ms);
}

void Prober::handle_probe(Instant arrived, Neighbor& from, const wire::Probe& probe,
                          Neighborhood& neighbors) {
  if (!from.seated(arrived) && neighbors.free_seats(arrived) <= tuning::kRepairSeats) return;
  from.hold_seat(arrived + kSeatCooling);
  const auto train = std::ranges::find_if(incoming_, [&](const Incoming& known) {
    return known.from == from.id && known.first.train == probe.train;
  });
  if (train == incoming_.end()) {
    if (incoming_.size() == incoming_.capacity()) incoming_.erase(incoming_.begin());
    incoming_.push_back({from.id, probe, arrived});
  } else if (probe.left == 0) {
    neighbors.post(from, wire::ProbeReport{probe.train, train->first.left, arrived - train->arrived});
    incoming_.erase(train);
  }
}

}  // namespace mixcast
