#pragma once

#include "protocol/cdn/policy.h"
#include "protocol/mesh/viewer.h"

namespace mixcast::safety {

struct Request {
  int id = 0;
  std::string path;  // Under /net/.
};

// Connects a viewer to a safety net, which it trusts with nothing: every signature is checked, and the time
// and the beacon come from the trackers. Its driver does the HTTP.
class Client {
 public:
  Client(Viewer& viewer, const Channel& channel)
      : viewer_(viewer), channel_(channel), policy_(viewer.store()) {}

  // Call it whenever the viewer has had its turn.
  [[nodiscard]] std::vector<Request> poll(Instant now);
  // Once for each request. `body` is empty after any failure.
  void handle_answer(Instant now, int request, ByteView body);

 private:
  [[nodiscard]] std::optional<std::string> folder() const;

  Viewer& viewer_;
  Channel channel_;
  std::optional<Policy> policy_;  // For the rung of `channel_`. Never empty.
  int last_request_ = 0;
  Instant next_plan_ = kLongAgo;
};

}  // namespace mixcast::safety
