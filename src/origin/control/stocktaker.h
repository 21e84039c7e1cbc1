#pragma once

#include "origin/control/advice.h"
#include "origin/control/control_room.h"
#include "origin/control/identity.h"

namespace mixcast {

// Gathers what the origin, its tracker and the machine know into one picture of the event.
class Stocktaker {
 public:
  struct Stock {
    bool has_input = false;
    Conditions conditions;
    Sample sample;
    Vitals vitals;
  };

  Stocktaker(const BroadcastOptions& options, const Identity& identity)
      : options_(options), identity_(identity), gauge_(options.origin, options.config) {}

  void note(Instant now, const Segment& published) { gauge_.note(now, published); }
  void note(const standby::Status& status) {
    standby_ = status;
    gauge_.note(status);
  }
  void note(const InputWait& wait) { gauge_.note(wait); }
  // Once a second.
  [[nodiscard]] Stock take(Instant now, const OriginStats& stats, const Tracker& own, int http_viewers);

 private:
  [[nodiscard]] Conditions conditions(Instant now, const OriginStats& stats, const Tracker& own,
                                      const AudienceSummary& audience) const;
  [[nodiscard]] Conditions::Door door(Instant now, const Tracker& own) const;
  [[nodiscard]] Sample sample(const AudienceSummary& audience, const Conditions& conditions) const;

  const BroadcastOptions& options_;
  const Identity& identity_;
  OriginGauge gauge_;
  RateMeter sent_;
  std::optional<standby::Status> standby_;
};

}  // namespace mixcast
