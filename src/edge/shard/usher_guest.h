#pragma once

#include <algorithm>

#include "edge/shard/usher.h"

// What the files of the Usher share.
namespace mixcast {
namespace ushering {

// Shares of the counted places. Some stay free for those who lose a parent, and the gap keeps estimates that
// wander from moving anybody.
inline constexpr double kFillToRise = 0.92;
inline constexpr double kFillToStay = 1.02;
// One that has a place counts as this much stronger than one that wants it.
inline constexpr double kIncumbency = 1.3;

}  // namespace ushering

// A viewer that the mesh can serve.
struct Usher::Guest {
  tracking::Applicant* applicant = nullptr;
  Rate uplink;               // With what a joiner is expected to find, and without what it gives to captives.
  Rung answered = kTopRung;  // The highest that its uplink can answer.
  Rung ceiling = kTopRung;   // The highest that it would take,
  bool fixed = false;        // or the only one.
  bool settled = false;
  bool hosts = false;
  double merit = 0;
  Rung target = kWholeStream;

  [[nodiscard]] tracking::Grant& grant() const { return applicant->grant; }
  [[nodiscard]] const RungPresence& told() const { return applicant->ladder; }
  [[nodiscard]] Rung place_at(Rung allowed) const { return fixed ? ceiling : std::max(allowed, ceiling); }
  [[nodiscard]] Rung place() const { return place_at(grant().watch); }
  [[nodiscard]] bool is_sample() const { return settled && applicant->votes && applicant->uplink > Rate{}; }
  [[nodiscard]] bool hurries(bool is_short) const {
    return told().watched < std::max(target, grant().watch) && (is_short || told().late || grant().hurries);
  }
  // One that finds no lanes for a first picture begins again lower. A page has its HTTP stream meanwhile.
  [[nodiscard]] Rung restart(Rung entry, Rung lent) const {
    if (applicant->plays || !told().lacking) return kWholeStream;
    return applicant->reach == Reach::kBrowser ? entry : std::max(entry, lent);
  }
  [[nodiscard]] bool can_carry(const Level& level, Rung rung, double slack = 1) const {
    return applicant->plays && place() < rung && rung <= level.rungs.size() && level[rung].live &&
           std::min(uplink, applicant->uplink) * slack >= least_uplink_to_carry(level[rung].rate, true);
  }
};

}  // namespace mixcast
