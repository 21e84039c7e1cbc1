#include "edge/http/stream_rungs.h"

#include <nlohmann/json.hpp>

namespace mixcast::stream {
namespace {

// Signatures, frames, TLS, TCP and IP.
constexpr double kOverhead = 1.08;
// Until a stream has been measured.
constexpr Rate kUsualStream = Rate::kbps(2500);
// Streams step up only if they then leave this much of the bandwidth, which wanders.
constexpr double kRoomToClimb = 0.3;
// Most of an edge's streams are new: each has a backlog, and a crowd's next are on their way. If they stepped
// down only once the uplink was full, they would lose packets until their next switch point.
constexpr double kCostAtAnEdge = 1.7;

}  // namespace

// It keeps room for one more.
void Rungs::fit(std::span<const Wish* const> streams, Rate bandwidth) {
  const auto fits = [&](Rung highest) {
    double kbps = cost(choose({}, highest)).to_kbps();
    for (const Wish* wish : streams) kbps += cost(choose(*wish, highest)).to_kbps();
    if (base_) kbps *= kCostAtAnEdge;
    return kbps <= bandwidth.to_kbps() * (highest < affordable_ ? 1 - kRoomToClimb : 1);
  };
  Rung highest = kTopRung;
  while (highest < ladder().size() && !fits(highest)) ++highest;
  affordable_ = highest;
}

Rate Rungs::cost(Rung rung) const {
  return (rates_[rung] > Rate{} ? rates_[rung] : kUsualStream) * kOverhead;
}

Frame Rungs::describe(std::string_view stream, const Wish& wish) const {
  nlohmann::json all{{"stream", stream}, {"rung", choose(wish)}, {"base", base()}};
  for (std::size_t i = 0; i < ladder().size(); ++i) {
    all["rungs"].push_back({{"name", ladder()[i].name},
                            {"height", ladder()[i].height},
                            {"kbps", rates_[kTopRung + i].bits_per_second / 1000},
                            {"live", level_.rungs[i].live}});
  }
  return frame(FrameType::kLadder, bytes_of(all.dump()));
}

// If no live rung is low enough, it takes the lowest that is live.
Rung Rungs::choose(const Wish& wish, Rung highest) const {
  if (const auto named = find_rung(ladder(), wish.name)) return *named;
  const auto lowest = static_cast<Rung>(ladder().size());
  Rung chosen = lowest;
  for (Rung rung = kTopRung; rung <= lowest; ++rung) {
    if (!level_[rung].live) continue;
    chosen = rung;
    const bool fits_screen = wish.max_height == 0 || ladder()[rung - kTopRung].height <= wish.max_height;
    if (fits_screen && rung >= std::max(highest, base())) break;
  }
  return chosen;
}

}  // namespace mixcast::stream
