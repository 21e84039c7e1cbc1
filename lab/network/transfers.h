#pragma once

#include <map>
#include <vector>

#include "lab/network/cubic.h"
#include "lab/network/drop_tail_queue.h"

namespace mixcast::lab {

// Other programs' files, which cross one buffer by TCP as fast as it lets them. They have no packets in the
// network: before anything else enters the buffer, they catch up with what they would have sent by then.
class Transfers {
 public:
  void add(Duration now, DropTailQueue& queue);
  void run_until(Duration now, DropTailQueue& queue);

 private:
  struct Flow {
    Cubic window;
    std::size_t in_flight = 0;
  };
  struct Fate {
    std::size_t flow = 0;
    bool delivered = false;
  };

  void fill_window(Duration now, std::size_t flow, DropTailQueue& queue);

  std::vector<Flow> flows_;
  std::multimap<Duration, Fate> fates_;  // By when the sender learns them.
  Duration waited_{};                    // By the last segment that got in.
};

}  // namespace mixcast::lab
