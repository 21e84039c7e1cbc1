#pragma once

#include "lab/machines/share.h"
#include "lab/run/forwarder.h"

namespace mixcast::lab {

// The scenario's links and NATs, for an event with edges. This machine's hosts live behind a forwarder as in
// `mixcast-lab run`, and a tunnel joins it to the other machines'.
class ForwardedLinks {
 public:
  // Moves the calling thread into a network namespace, which takes root.
  static Result<std::unique_ptr<ForwardedLinks>> open(const Share& share, RunClock clock);
  ForwardedLinks(const Share& share, RunClock clock, UdpSocket socket, std::vector<Fd> devices);

  [[nodiscard]] Forwarder& forwarder() { return forwarder_; }
  // Returns what it has measured.
  [[nodiscard]] Event stop();

 private:
  Tunnel tunnel_;
  Forwarder forwarder_;
};

}  // namespace mixcast::lab
