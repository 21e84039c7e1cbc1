#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace mixcast::lab {

// The flags of `mixcast-lab clients`: see docs/lab.md.
struct CrowdOptions {
  std::string link;
  std::vector<std::string> edges;
  std::string site;
  std::vector<std::string> listen{"0.0.0.0:0"};
  int count = 1;
  int threads = 1;
  double ramp_s = 0;
  double duration_s = 1e6;
  // Shares of the clients. Those without UDP are among the secluded, and those among the ones that do not
  // upload.
  double no_upload = 0;
  double secluded = 0;
  double rtp = 0;  // Counted from the other end, so those that share come first.
  double no_udp = 0;
  int max_height = 0;
  std::string tickets;
  // In these, "{}" stands for a client's number.
  std::string output;
  std::string events;
  std::string trace;
  std::string summary;
  std::string published;
};

// Runs until the event ends, the time is up, or a stop is requested. Returns how many of the played segments
// differ from the published ones.
Result<std::int64_t> run_crowd(const CrowdOptions& options);

}  // namespace mixcast::lab
