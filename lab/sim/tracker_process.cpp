#include "edge/tracker/tracker.h"
#include "lab/sim/launch.h"

namespace mixcast::lab {
namespace {

class TrackerProcess final : public Process {
 public:
  TrackerProcess(const World& world, HostId host, const Tick& now, const Seed& seed)
      : tracker_(now.local, world.crypto,
                 {.channel = world.key.channel, .wall_clock = world.wall_clock(host, now.at)}, seed) {}

  Node& node() override { return tracker_; }

 private:
  Tracker tracker_;
};

}  // namespace

std::unique_ptr<Process> start_tracker(World& world, HostId host, const Tick& now, const Seed& seed) {
  return std::make_unique<TrackerProcess>(world, host, now, seed);
}

}  // namespace mixcast::lab
