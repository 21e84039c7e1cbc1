#pragma once

#include <array>
#include <vector>
#include "base/ladder.h"
#include "base/units.h"

namespace mixcast {

// What a viewer reports about its place in a ladder.
struct RungPresence {
  Rung watched = kWholeStream;
  Rung carried = kWholeStream;   // A rung that it passes on without watching it, if any.
  Rung ceiling = kWholeStream;   // The highest that its screen, its downlink and its person's wish allow.
  bool lacking = false;          // One of its lanes has no supplier, and is sold out.
  bool late = false;             // One of its pieces is long overdue, though newer ones come.
  bool climbing = false;         // It wants a higher rung, and the level allows that.
  bool measured = false;         // Its uplink is known, though that may be zero.
  std::optional<Rate> credible;  // The most that a tracker believes of that uplink. Not sent.
};

// The part of its uplink that a carrier lends to a whole lower rung, and to lanes of a higher one.
inline constexpr double kCarriedShare = 0.6;
inline constexpr double kLaneCarriedShare = 0.85;
// A shard counts its carriers one by one. Each takes a whole stream, so it calls few, and those give nearly
// all.
inline constexpr double kShardCarriedShare = 0.9;

// A carrier must be able to give well more than it takes: 2.5 streams for a whole one, or four lanes for one.
constexpr Rate least_uplink_to_carry(Rate rung, bool whole) {
  return rung * (whole ? 2.5 / kCarriedShare : 0.8 / kLaneCarriedShare);
}

struct RungCensus {
  int viewers = 0;
  int carriers = 0;
  int lacking = 0;
  int climbing = 0;
  int limited = 0;   // The viewers, of any rung, whose ceiling this is.
  int measured = 0;  // The viewers whose uplink is known.
  Rate upload;       // What those give to this rung,
  Rate carried;      // and what its carriers give.
};

struct LadderCensus {
  static constexpr int kSteps = 16;

  std::vector<RungCensus> rungs;
  std::array<Rate, kSteps + 1> uplinks{};  // Evenly spaced quantiles, from the least to the greatest.
};

// The ladder, and how the audience's upload is shared among its rungs. Steering sets it, and trackers pass it
// on.
struct Level {
  // A viewer counts its uplink as higher by a random part of this, so that equal uplinks do not move as one.
  static constexpr Rate kTieBreak = Rate::kbps(200);
  static constexpr Rate kUnaffordable = Rate::kbps(1e9);
  static constexpr Duration kAdmissionPeriod = 5s;

  struct Terms {
    Rate rate;            // Of the rung's stream. Zero until it is measured.
    Rate price;           // The least uplink that earns this rung.
    double carriers = 0;  // The share of those who could carry it that should.
    double admitted = 1;  // The share of those who would climb to it that may, in one kAdmissionPeriod.
    bool live = true;     // Its video is coming.

    // Whoever watches it is to step down now, and before it has the lower rung if upload is short.
    [[nodiscard]] bool is_closed() const { return price == kUnaffordable; }
    [[nodiscard]] bool is_short() const { return is_closed() && admitted == 0; }
  };

  Ladder ladder;             // Within a run of the origin, it never gets shorter.
  std::vector<Terms> rungs;  // One for each.

  [[nodiscard]] const Terms& operator[](Rung rung) const { return rungs[rung - kTopRung]; }
  // Its part of a server's uplink, if each rung is to get as many copies out as the others.
  [[nodiscard]] double share_of(Rung rung) const {
    const auto weight = [](const Terms& terms) { return std::max(terms.rate.to_kbps(), 100.0); };
    double total = 0;
    for (const Terms& terms : rungs) total += weight(terms);
    return rung == kWholeStream ? 1 : weight((*this)[rung]) / total;
  }
  // The next rung whose video comes.
  [[nodiscard]] std::optional<Rung> below(Rung rung) const {
    for (std::size_t i = rung; i < rungs.size(); ++i) {
      if (rungs[i].live) return static_cast<Rung>(kTopRung + i);
    }
    return std::nullopt;
  }
  // The highest rung that everyone may have. Joiners begin there.
  [[nodiscard]] Rung base() const {
    Rung rung = kTopRung;
    while (rung < rungs.size() && (*this)[rung].price > Rate{}) ++rung;
    return rung;
  }
};

}  // namespace mixcast
