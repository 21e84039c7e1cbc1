// A member that makes up both headers and rows is not banned, since a rival origin's would look the same.

#include "lab/sim/launch.h"
#include "protocol/mesh/viewer.h"
#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Claims to have verified what it makes up. It never stops, so it is back whenever its victims' doubt ends.
class Invention final : public Conduct {
 public:
  explicit Invention(Random random) : random_(random) {}

  bool amend(Instant /*now*/, wire::Coded& packet, ByteSpan row) override {
    if (!random_.chance(0.25)) return true;
    packet.verified = true;
    packet.seal = {};
    packet.header.id += random_.below(8);
    packet.header.born_ms += 1;
    row.back() ^= 1 + random_.below(255);
    return true;
  }

 private:
  Random random_;
};

class Forger final : public Process {
 public:
  Forger(const World& world, Instant now, const Seed& seed)
      : viewer_(now, world.crypto,
                {.channel = world.key.channel,
                 .trackers = world.trackers,
                 .omit_media = true,
                 .conduct = std::make_shared<Invention>(Random{seed[0]})},
                seed) {}

  Node& node() override { return viewer_; }
  void drain(const Tick& /*now*/) override {
    while (viewer_.poll_event()) continue;
  }

 private:
  Viewer viewer_;
};

std::unique_ptr<Process> launch(World& world, HostId host, const Tick& now, const Seed& seed) {
  if (world.hosts[host].behavior == Behavior::kHonest) return launch_mixcast(world, host, now, seed);
  return std::make_unique<Forger>(world, now.local, seed);
}

TEST(Forgers, OfHeadersAndRowsAlikeBreakNoPromise) {
  Mesh mesh({.viewers = 40,
             .toml = R"(
    audience.class = [{}, {name = 'bad', share = 0, behavior = 'header_forger', upload_kbps = [8000, 8000]}]
    event = [{at_s = 6, action = 'join', share = 0.1, pick = 'class:bad'}])",
             .launcher = launch});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(mesh.figure("poisoned"), 0);
  EXPECT_EQ(mesh.figure("honest_banned"), 0);
}

}  // namespace
}  // namespace mixcast::lab
