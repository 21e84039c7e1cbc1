#pragma once

#include <array>

#include "base/ladder.h"
#include "base/units.h"

namespace mixcast {

// Counts the places in a shard's meshes: what each rung's viewers take, and what they can give. A rung that
// gives less than it takes lives on carriers from the rungs above it, and then on the edge. All rates are in
// kbit/s, as lanes are booked.
class Places {
 public:
  struct Terms {
    double stream = 0;   // What one viewer takes. Zero: the rung has no video.
    double roots = 0;    // What the edge gives in any case.
    double booking = 1;  // The share of its viewers' places that can be relied on.
  };
  using Ladder = std::array<Terms, kMaxRungs + 1>;

  // The edge may lend `credit` for good. `carrier` is the uplink of a usual one.
  Places(const Ladder& ladder, double credit, Rate carrier)
      : ladder_(ladder), credit_(credit), carrier_(carrier) {}

  void add(Rung rung, Rate uplink, int count = 1);
  void remove(Rung rung, Rate uplink) { add(rung, uplink, -1); }
  void add_carrier(Rung watched, Rung carried, Rate uplink);

  // Whether all can be served if at most `fill` of the viewers' places are taken.
  [[nodiscard]] bool fit(double fill) const;
  // What the rung has left then, by itself.
  [[nodiscard]] double spare(Rung rung, double fill) const;
  // What a viewer gives to a rung that it watches, and what it adds to one that it carries.
  [[nodiscard]] double gift(Rung rung, Rate uplink) const;
  [[nodiscard]] double gain_of_carrier(Rung rung, Rate uplink) const;

 private:
  Ladder ladder_;
  double credit_;
  Rate carrier_;
  std::array<double, kMaxRungs + 1> given_{};
  std::array<int, kMaxRungs + 1> takers_{};
};

}  // namespace mixcast
