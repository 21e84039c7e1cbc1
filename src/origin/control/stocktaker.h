#pragma once

#include "origin/control/advice.h"
#include "origin/control/control_room.h"
#include "origin/control/identity.h"
#include "origin/status/distribution.h"

namespace mixcast {

// Gathers what the origin, its tracker and the machine know into one picture of the event.
class Stocktaker {
 public:
  struct Stock {
    bool has_input = false;
    Conditions conditions;
    Sample sample;
    Distribution distribution;
    Rate mesh_rate;  // What the origin sends by UDP.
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
  [[nodiscard]] Stock take(Instant now, const OriginStats& stats, Tracker& own, const WatchPage& page);
  // A part of that: gives it the figures of the origin's web server.
  void tell_tracker(Instant now, Tracker& own, const WatchPage& page);
  [[nodiscard]] const Pulse& pulse() const { return pulse_; }

 private:
  [[nodiscard]] Conditions conditions(Instant now, const OriginStats& stats, const Tracker& own,
                                      const AudienceSummary& audience) const;
  [[nodiscard]] Conditions::Door door(Instant now, const Tracker& own) const;
  [[nodiscard]] Sample sample(const AudienceSummary& audience, const Conditions& conditions) const;

  const BroadcastOptions& options_;
  const Identity& identity_;
  OriginGauge gauge_;
  Pulse pulse_;
  tracking::Figures site_{.run = Reader{fresh_seed()}.u32()};
  std::uint64_t mesh_bytes_ = 0;
  RateMeter mesh_sent_;
  RateMeter sent_;
  std::optional<standby::Status> standby_;
};

}  // namespace mixcast
