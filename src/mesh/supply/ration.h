#pragma once

#include "mesh/supply/credit.h"

namespace mixcast {

// What one overdrawn neighbor gets: the lanes for which it names us to the trackers, and a quarter more
// in repairs. It names one supplier for each lane, so that makes 1.25 streams from the whole mesh.
//
// It may have been slandered, and must be able to change suppliers. So it gets one more lane on trust, until
// the trackers have been asked whether it names us for that one too. If it does not, trust ends for a while.
class Ration {
 public:
  struct Standing {
    std::uint8_t served = 0;  // One bit for each lane.
    std::uint8_t named = 0;
    Instant asked;  // When the trackers were asked for `named`.
  };

  // Sets the lanes of its credit. Returns when to ask the trackers again, if there is new reason to.
  [[nodiscard]] std::optional<Instant> review(Instant now, const Standing& standing, Instant& trusted_from,
                                              Credit& credit);
  // `share` is the length of stream that the packet amounts to.
  void note_pushed(Instant now, Duration share, std::uint8_t served);
  [[nodiscard]] bool allows_extras(Instant now, std::uint8_t served) const;

 private:
  std::uint8_t confirmed_ = 0;   // The lanes that we serve, and that it has named us for at some time.
  Instant check_at_ = kNever;    // When the trackers must have heard of the lane that it has on trust.
  Instant paid_off_ = kLongAgo;  // When its allowance covers all that it has had.
};

}  // namespace mixcast
