#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/term.h"

namespace mixcast::standby {

// What the organizer is told of the standby.
struct Status {
  struct Partner {
    Address address;
    std::string state;  // "acting", "ready", "catching up", "no input", "not ready" or "gone".
  };

  bool acting = false;
  Term term = 0;
  std::vector<Partner> partners;
  bool partner_acts = false;
  // Why nobody would take over if the acting origin failed now, and what to do about it.
  std::optional<std::string> no_failover;
  std::optional<std::string> no_copies;
};

}  // namespace mixcast::standby
