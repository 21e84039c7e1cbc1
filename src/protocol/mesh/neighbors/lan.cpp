#include "protocol/mesh/neighbors/lan.h"

#include "base/random.h"
#include "base/subnet.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

constexpr Duration kLanRoundTrip = 25ms;  // A busy Wi-Fi's. A mobile network's is longer.
constexpr int kV6LanBits = 64;            // Neighbors in a street may share a /48.
// More than an edge's own, so that an in-house one goes before any outsider.
constexpr Duration kToll = 1s;
// More than a household, which can share like any home.
constexpr int kCrowd = 4;
constexpr Duration kMemory = 10s;
// Whoever hears no mate for so long is on its own, and may have no link to anybody else.
constexpr Duration kAlone = tuning::kIdleStatusPeriod + 200ms;
// To turn to when an importer fails, in an event without edges.
constexpr int kSpareOutsiders = 2;
// For those next in line to replace an importer. The others then follow within as long again.
constexpr Duration kMending = 1s;
// The same for a repair. A page would soon open its HTTP stream, which costs the line more.
constexpr Duration kRepairing = 700ms;
constexpr Duration kChannelOpening = 2500ms;
// An importer that has lasted so long outranks a newcomer, or each joiner might move a whole tree.
constexpr Duration kSettled = 2s;
constexpr int kRanks = (wire::Importer::kTop + 1) / 2;

// From `least` to twice that.
Duration staggered(Duration least, PeerId self, wire::Lane lane = 0) {
  return from_ms(to_ms(least) * (1 + Random{~static_cast<std::uint64_t>(self) + lane}.unit()));
}

}  // namespace

bool Lan::may_be_mate(const Address& other) const {
  if (!place_) return false;
  const Address& self = place_->seen_as;
  return other.is_private() || Subnet::around(self, self.is_v4() ? 128 : kV6LanBits).contains(other);
}

bool Lan::is_mate(const Address& other, Duration round_trip) const {
  return round_trip < kLanRoundTrip && may_be_mate(other);
}

void Lan::tick(Instant now, PeerId self, const Neighbors& neighbors, int servers) {
  std::tie(now_, self_, servers_) = std::tuple{now, self, servers};
  began_ = std::min(began_, now);
  mates_ = 0;
  outsiders_ = -servers;
  bool hears_mate = false;
  for (const Neighbor* neighbor : neighbors) {
    outsiders_ += !neighbor->is_mate;
    hears_mate = hears_mate || (neighbor->is_mate && now - neighbor->path.heard() < kAlone);
    mates_ += neighbor->is_mate && neighbor->offer.packet_time > 0ms;
  }
  if (mates_ >= kCrowd || (mates_ > 0 && place_ && (place_->in_house || place_->has_crowd)))
    crowded_until_ = now + kMemory;
  is_crowded_ = now < crowded_until_ && hears_mate;
  if (imports() || std::ranges::any_of(lanes_, &Lane::is_next_in_line)) near_line_ = now;
  if (std::ranges::none_of(lanes_, [](const Lane& lane) { return lane.importer.rank == 0; })) supplied_ = now;
}

void Lan::note_supplier(Instant now, wire::Lane lane, const Neighbor* supplier, bool passes_on) {
  Lane& mine = lanes_[lane];
  mine.passes_on = passes_on;
  if (supplier == nullptr) {
    mine.importer = {};
  } else if (supplier->is_mate) {
    // An in-house edge names none, and is the importer itself.
    const wire::Importer theirs = supplier->offer.importers ? (*supplier->offer.importers)[lane]
                                                            : wire::Importer{wire::Importer::kTop, true};
    mine = {.importer = {theirs.rank}, .passes_on = passes_on, .is_next_in_line = theirs.is_self};
  } else {
    mine.imports_since = std::min(mine.imports_since, now);
    const auto lot = Random{static_cast<std::uint64_t>(self_) + lane}.below(kRanks - 1) + 1;
    mine.importer = {static_cast<std::uint8_t>(lot + (now - mine.imports_since > kSettled ? kRanks - 1 : 0)),
                     true};
    mine.is_next_in_line = false;
  }
}

void Lan::describe(const Neighbor& to, wire::Offer& offer) const {
  if (!to.is_mate && !is_crowded_) return;
  std::ranges::transform(lanes_, offer.importers.emplace().begin(), &Lane::importer);
}

Duration Lan::toll(bool from_mate) const { return (mates_ > 0 || is_crowded_) && !from_mate ? kToll : 0ms; }

Duration Lan::toll_to_leave(const Neighbor& supplier) {
  return !supplier.is_mate && supplier.offer.importers ? kToll : 0ms;
}

Duration Lan::toll(const Neighbor& supplier) const {
  return toll(supplier.is_mate) + toll_to_leave(supplier);
}

// Two importers that moved under each other at once would both be cut off. So only the lower rank does.
Duration Lan::toll(const Neighbor& supplier, wire::Lane lane) const {
  const Lane& mine = lanes_[lane];
  const bool outranks = mine.importer.is_self && mine.passes_on && supplier.offer.importers &&
                        (*supplier.offer.importers)[lane].rank <= mine.importer.rank;
  return supplier.is_mate && outranks ? 2 * kToll : toll(supplier);
}

// If all went outside when a lane breaks, they would fill the line, and break the other lanes too.
bool Lan::may_order(const Neighbor& supplier, wire::Lane lane, Duration lacking) const {
  const Lane& mine = lanes_[lane];
  if (supplier.is_mate) return true;
  if (awaits_mates()) return false;
  if (!is_crowded_ || mine.imports_since != kNever || mine.is_next_in_line) return true;
  return std::min(lacking, now_ - began_) > staggered(kMending, self_, lane);
}

// What was lost outside is missing at every desk. So an importer does not try mates that may lack it too, and
// the others wait for the importer.
bool Lan::may_repair_from(const Neighbor& supplier, Duration age, bool has_it) const {
  if (supplier.is_mate) return has_it || !imports();
  if (awaits_mates()) return false;
  return !is_crowded_ || imports() || std::min(age, now_ - began_) > staggered(kRepairing, self_);
}

bool Lan::wants_mates() const { return place_ && mates_ <= kCrowd; }

bool Lan::wants_edge() const {
  return !is_crowded_ || now_ - near_line_ < kMemory || now_ - supplied_ > kMending;
}

int Lan::most_outsiders() const {
  if (!is_crowded_ || imports()) return INT_MAX;
  return wants_edge() && (servers_ == 0 || now_ - supplied_ > kMending) ? kSpareOutsiders : 0;
}

// A channel to a mate takes longer to open than a link to the edge.
bool Lan::awaits_mates() const {
  return place_ && place_->has_crowd && is_streamed_ && now_ < began_ + kChannelOpening;
}

bool Lan::imports() const {
  return std::ranges::any_of(lanes_, [](const Lane& lane) { return lane.imports_since != kNever; });
}

}  // namespace mixcast
