#pragma once

#include <optional>
#include <span>
#include "protocol/tracking/level.h"

namespace mixcast {

// Sets the Level from the census. It runs wherever a shard is fed: at the origin, or at an edge.
//
// The audience's mean uplink, times a *yield*, is the mean bitrate that it can afford. That lies between two
// rungs: all get the lower, and the strongest uplinks get the higher. Reported uplinks may be false or out of
// reach, so the yield follows outcomes. It falls while viewers lack lanes, and rises while upload is idle.
//
// The strong uplinks thus leave the lower rung, so some of them are asked to carry it, until it is as well
// supplied as their own.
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
  void adapt_yield(Instant now, const RungCensus& all, double supply);
  void choose_base(double affordable, std::span<const Rendition> rungs);
  void set_prices(double affordable, std::span<const Rendition> rungs, const LadderCensus& census);
  void recruit_carriers(double seconds, std::span<const Rendition> rungs, const LadderCensus& census);

  Level level_;
  double yield_ = 1;  // As a share of the usual one.
  std::optional<double> affordable_kbps_;
  std::size_t base_ = 0;
  bool begun_ = false;
  Instant updated_ = kLongAgo;
  Instant adapted_ = kLongAgo;
  Instant short_since_ = kNever;
  Instant calm_since_ = kNever;
};

}  // namespace mixcast
