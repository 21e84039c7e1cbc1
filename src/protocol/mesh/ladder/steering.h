#pragma once

#include <optional>
#include <span>
#include "protocol/tracking/level.h"

namespace mixcast {

// Sets the Level from the census. It runs wherever a shard is fed: at the origin, or at an edge.
//
// The audience's mean uplink, times a *yield*, is the mean bitrate that it can afford. That lies between two
// rungs: all get the lower, and the strongest uplinks get the higher. Viewers whose screen or downlink takes
// less leave more for the others. Reported uplinks may be false or out of reach, so the yield follows
// outcomes. It falls while viewers lack lanes, and rises while upload is idle.
//
// A rung whose own viewers upload too little gets carriers, and a rung admits climbers only as fast as its
// trees can grow.
class Steering {
 public:
  struct Rendition {
    Rate rate;            // Zero until it is measured.
    Rate from_server;     // The part of the server's uplink that it has.
    bool live = true;     // Its video is coming.
    bool settled = true;  // Its rate has been measured for long enough.
  };

  // Call it a few times a second.
  [[nodiscard]] const Level& update(Instant now, std::span<const Rendition> rungs, LadderCensus census);

 private:
  struct Audience;

  void adapt_yield(Instant now, const Audience& audience);
  // Both figures are affordable bitrates.
  void choose_base(Instant now, double to_rise, double to_stay, const Audience& audience);
  void set_prices(double affordable, const Audience& audience);
  [[nodiscard]] double admitted(std::size_t rung, double places, const Audience& audience) const;
  [[nodiscard]] double whole_carriers(std::size_t rung, const Audience& audience) const;
  [[nodiscard]] double lane_carriers(std::size_t rung, const Audience& audience) const;

  Level level_;
  double yield_ = 1;  // As a share of the usual one.
  std::optional<double> affordable_kbps_;
  std::size_t base_ = 0;
  Instant begun_ = kNever;
  Instant updated_ = kLongAgo;
  Instant adapted_ = kLongAgo;
  Instant base_fell_ = kLongAgo;
  Instant short_since_ = kNever;
  Instant calm_since_ = kNever;
};

}  // namespace mixcast
