#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "lab/hostile/behavior.h"

namespace mixcast::lab {

// `mixcast-lab peer` is `mixcast view` for the viewers that are never shipped.
struct PeerOptions {
  std::string channel;
  std::string listen;
  std::vector<std::string> trackers;
  std::string output;
  std::string events;
  std::string ticket;
  Behavior behavior = Behavior::kHonest;
  int member = 0;
  std::string strategy = "mixcast";
  // With a key, it is a rival strategy's `mixcast origin`.
  std::string key;
  std::string data;
  double upload_kbps = 0;
  int delay_ms = 0;
};

// `argv` is this process's own, for a viewer that starts itself again.
Result<> run_peer(const PeerOptions& options, char** argv);

}  // namespace mixcast::lab
