#include "mesh/supply/seeder.h"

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
  std::erase_if(seeds_, [&](const Seed& seed) { return now > seed.until; });
  seeking_ = false;
  bool spread = true;
  for (const auto& [id, segment] : store_.from(spread_)) {
    if (seeking_ || !overdue(now, *segment)) break;
    const bool wanted = now - segment->born() < kOldest && rare(id);
    spread = spread && !wanted;
    if (spread) spread_ = id + 1;
    seeking_ = wanted && std::ranges::count(seeds_, id, &Seed::segment) == 0;
  }
}

bool Seeder::overdue(Instant now, const HeldSegment& segment) const {
  return now - segment.born() > kSpreading + lag_;
}

bool Seeder::take(Instant now, const Neighbor& asker, const HeldSegment& segment, int packets,
                  Duration time) {
  const SegmentId id = segment.header().id;
  const auto seed = std::ranges::find(seeds_, id, &Seed::segment);
  const bool fresh = seed == seeds_.end();
  const bool its_turn =
      fresh ? overdue(now, segment) && now - segment.born() < kOldest && rare(id)
            : seed->taker == asker.id && seed->packets + packets <= kCopies * segment.blocks();
  if (!its_turn || !budget_.take(now, to_seconds(time), kShare)) return false;
  if (fresh) seeds_.push_back({id, asker.id, now + asker.path.round_trip() + kTurn});
  (fresh ? seeds_.back() : *seed).packets += packets;
  return true;
}

bool Seeder::rare(SegmentId id) const {
  return std::ranges::none_of(neighbors_.all(), [&](const Neighbor* neighbor) {
    return neighbor->holdings.has(id) && !neighbors_.suspects(*neighbor, Cadence::kStatus);
  });
}

}  // namespace mixcast
