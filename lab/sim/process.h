#pragma once

#include <functional>
#include <memory>

#include "base/node.h"
#include "lab/record/observation.h"
#include "lab/sim/world.h"

namespace mixcast::lab {

// One instant on one host.
struct Tick {
  Duration at;    // By the lab's clock,
  Instant local;  // and by the host's.
  Tally& tally;   // The running thread's.
};

// A protocol object, and what its real driver does for it besides sockets and timers.
class Process {
 public:
  virtual ~Process() = default;

  [[nodiscard]] virtual Node& node() = 0;
  // Takes what the node has to tell, after any call that may have changed it.
  virtual void drain(const Tick&) {}
  // The driver's own work.
  [[nodiscard]] virtual Duration next_chore() const { return Duration::max(); }
  virtual void do_chore(const Tick&) {}
  virtual void list_hot(HotMemory&) const {}

  // For the record.
  virtual void note(const Tick&, Change) {}
  virtual void note_coded(const Tick&, HostId /*other*/) {}
  virtual void note_tcp_sent(const Tick&) {}
  virtual void finish(const Tick&) {}
  [[nodiscard]] virtual std::optional<ViewerStats> viewer_stats() { return std::nullopt; }
};

// Starts a host's process. Any thread may call it.
using Launcher = std::function<std::unique_ptr<Process>(World&, HostId, const Tick&, const Seed&)>;

}  // namespace mixcast::lab
