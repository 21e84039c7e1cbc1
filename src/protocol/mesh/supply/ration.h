#pragma once

#include "protocol/mesh/supply/credit.h"

namespace mixcast {

// Holds one overdrawn neighbor to its word, and says what it gets once it is distrusted: the lanes for which
// it names us to the trackers, and a quarter more in repairs. It names one supplier for each lane, so that
// makes 1.25 streams from the whole mesh.
//
// It may have been slandered, so only what we see ourselves counts against it: that it keeps a lane without
// naming us, or takes far more repairs than its ration.
class Ration {
 public:
  struct Standing {
    std::uint8_t served = 0;  // One bit for each lane.
    std::uint8_t named = 0;
    Instant asked;         // When the trackers were asked for `named`.
    Duration period;       // Between its statements.
    bool suspect = false;  // It must name us at once, and loses a lane when it names another.
  };

  // Puts `trusted_from` off if it has cheated. Returns when to ask the trackers again, if there is new reason
  // to.
  [[nodiscard]] std::optional<Instant> review(Instant now, const Standing& standing, Instant& trusted_from);
  // While it is `trusted` it gets one more lane than it names us for, so that it can change suppliers.
  void limit_lanes(std::uint8_t named, bool trusted, Credit& credit) const;
  // `share` is the length of stream that the packet amounts to.
  void note_pushed(Instant now, Duration share, std::uint8_t served);
  [[nodiscard]] bool allows_extras(Instant now, std::uint8_t served) const {
    return served != 0 && paid_off_ < now + 1s;
  }

 private:
  std::uint8_t confirmed_ = 0;   // The lanes that we serve, and that it has named us for.
  std::uint8_t on_trust_ = 0;    // Others, which the trackers must have heard of
  Instant check_at_ = kNever;    // by this time.
  Instant paid_off_ = kLongAgo;  // When its allowance covers all that it has had.
};

}  // namespace mixcast
