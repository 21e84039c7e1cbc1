#include "protocol/mesh/supply/seeder.h"

namespace mixcast {
namespace {

// Time for a root to decode a segment, and to say so.
constexpr Duration kSpreading = 600ms;
// Older than this, it would reach nobody in time.
constexpr Duration kOldest = 4500ms;
constexpr Duration kTurn = 400ms;  // Beyond a round trip.
constexpr double kShare = 0.4;     // Of the uplink.
constexpr int kCopies = 2;         // In a turn, so that its taker can order again what is lost.

}  // namespace

void Seeder::tick(Instant now, Duration lag) {
  lag_ = lag;
  ticked_ = now;
  std::erase_if(seeds_, [&](const Seed& seed) { return now > seed.until + kOldest; });
  seeking_ = false;
  bool spread = true;
  for (const auto& [id, segment] : store_.from(spread_)) {
    if (seeking_ || !overdue(now, *segment)) break;
    const bool wanted = now - segment->born() < kOldest && rare(id);
    spread = spread && !wanted;
    if (spread) spread_ = id + 1;
    const Seed* seed = last_seed(id);
    seeking_ = wanted && (seed == nullptr || now > seed->until);
  }
}

bool Seeder::overdue(Instant now, const HeldSegment& segment) const {
  return now - segment.born() > kSpreading + lag_;
}

bool Seeder::take(Instant now, const Neighbor& asker, const HeldSegment& segment, int packets,
                  Duration time) {
  const SegmentId id = segment.header().id;
  Seed* seed = last_seed(id);
  const Turns turns = turns_of(asker, id);
  const bool fresh = seed == nullptr || ticked_ > seed->until;
  if (!fresh && seed->taker != asker.id) seed->rival = std::min(seed->rival.value_or(turns), turns);
  // Not for long, since the rival may have gone.
  const bool yields = seed != nullptr && seed->rival && *seed->rival < turns && now < seed->until + kTurn;
  const bool its_turn =
      fresh ? !yields && overdue(now, segment) && now - segment.born() < kOldest && rare(id)
            : seed->taker == asker.id && seed->packets + packets <= kCopies * segment.blocks();
  if (!its_turn || !budget_.take(now, to_seconds(time), kShare)) return false;
  if (fresh) {
    seed = &seeds_.emplace_back(Seed{id, asker.id, site_of(neighbors_.contact(asker).address),
                                     now + asker.path.round_trip() + kTurn});
  }
  seed->packets += packets;
  return true;
}

Seeder::Seed* Seeder::last_seed(SegmentId id) {
  const auto found = std::ranges::find(seeds_.rbegin(), seeds_.rend(), id, &Seed::segment);
  return found == seeds_.rend() ? nullptr : &*found;
}

Seeder::Turns Seeder::turns_of(const Neighbor& asker, SegmentId id) const {
  const Address site = site_of(neighbors_.contact(asker).address);
  Turns turns;
  for (const Seed& seed : seeds_) {
    turns.first += seed.segment == id && seed.site == site;
    turns.second += seed.segment == id && seed.taker == asker.id;
  }
  return turns;
}

bool Seeder::rare(SegmentId id) const {
  return std::ranges::none_of(neighbors_.all(), [&](const Neighbor* neighbor) {
    return neighbor->holdings.has(id) && !neighbors_.suspects(*neighbor, Cadence::kStatus);
  });
}

}  // namespace mixcast
