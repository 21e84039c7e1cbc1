#pragma once

#include "lab/failover/stage.h"

namespace mixcast::lab::failover {

// Draws a setup and 40 s of overlapping faults from the seed, runs them, and concludes. `harsh` adds
// disks that hang, and inputs that are up to 7 s late, and Checkers::check_proof(). With `snapshots`, an old
// disk is one of the whole file system, which no server can tell from its own.
[[nodiscard]] std::unique_ptr<Stage> run_schedule(std::uint64_t seed, Sabotage sabotage = Sabotage::kNone,
                                                  bool harsh = false, bool snapshots = false);

// Harsh faults, in the middle of which the organizer presses End. It adds Checkers::check_ended().
[[nodiscard]] std::unique_ptr<Stage> run_ending_schedule(std::uint64_t seed);

struct CampaignOptions {
  std::uint64_t seed = 1;  // Of the first; the others count up from it.
  int count = 100;
  int jobs = 1;
  bool harsh = false;
  bool snapshots = false;
  bool ends = false;
};

// Prints each violation and a summary, and of a single schedule its diary too. Returns the exit code.
int run_campaign(const CampaignOptions& options);

}  // namespace mixcast::lab::failover
