#pragma once

#include "lab/run/commands.h"
#include "lab/run/feeder.h"

namespace mixcast::lab {

// What one machine has to do.
struct Share {
  const Scenario& scenario;
  std::vector<Host> hosts;         // All,
  std::vector<bool> mine;          // and which of them run here.
  std::vector<Address> addresses;  // As lay_out() gives them.
  Commands commands;
  SourceStream source;  // These two only for the origin and its standby.
  std::filesystem::path data;
  bool keeps_time = false;

  // The origin or its standby, if one runs here.
  [[nodiscard]] std::optional<HostId> origin() const {
    if (mine[kOriginHost]) return kOriginHost;
    return has_pair() && mine[standby()] ? std::optional{standby()} : std::nullopt;
  }
  [[nodiscard]] bool has_pair() const { return scenario.origin.standbys > 0; }
  [[nodiscard]] HostId standby() const { return first_viewer(scenario) - 1; }
};

}  // namespace mixcast::lab
