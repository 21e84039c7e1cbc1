#include "lab/sim/launch.h"
#include "protocol/mesh/viewer.h"
#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Joins again and again under new keys, and between those handshakes sends junk and damaged copies of them to
// the origin, the trackers and the first viewers.
class Flooder final : public Process, public Node {
 public:
  Flooder(const World& world, Instant now, const Seed& seed)
      : world_(world), seed_(seed), random_(seed[0]), next_(now) {
    handle_wakeup(now);
  }

  Node& node() override { return *this; }
  void handle_datagram(Instant now, const Datagram& datagram) override {
    viewer_->handle_datagram(now, datagram);
  }
  void handle_stop(Instant /*now*/) override {}
  [[nodiscard]] Instant next_wakeup() const override { return next_; }
  [[nodiscard]] bool finished() const override { return false; }

  void handle_wakeup(Instant now) override {
    if (wakeups_++ % 400 == 0) {
      seed_ = world_.crypto.derive(seed_, "next key");
      viewer_.emplace(
          now, world_.crypto,
          ViewerConfig{.channel = world_.key.channel, .trackers = world_.trackers, .omit_media = true},
          seed_);
    }
    viewer_->handle_wakeup(now);
    next_ = now + 1ms;
    burst_ = 2;
  }

  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    if (const auto real = viewer_->poll_transmit(now, buffer)) {
      last_.assign(buffer.data(), buffer.data() + real->size);
      return real;
    }
    if (burst_ == 0 || last_.empty()) return std::nullopt;
    std::ranges::copy(last_, buffer.begin());
    for (int damage = --burst_ * 4; damage > 0; --damage)
      buffer[random_.below(last_.size())] = random_.next();
    return Transmit{.to = address_of({static_cast<HostId>(random_.below(8))}), .size = last_.size()};
  }

 private:
  const World& world_;
  Seed seed_;
  Random random_;
  Instant next_;
  int wakeups_ = 0;
  int burst_ = 0;
  Bytes last_;
  std::optional<Viewer> viewer_;
};

std::unique_ptr<Process> launch(World& world, HostId host, const Tick& now, const Seed& seed) {
  if (world.hosts[host].behavior == Behavior::kHonest) return launch_mixcast(world, host, now, seed);
  return std::make_unique<Flooder>(world, now.local, seed);
}

TEST(Flood, OfJunkAndOfNewKeysFromAFewAddressesLeavesViewersPlaying) {
  Mesh mesh({.toml = R"(
    audience.class = [{}, {name = 'bad', share = 0, behavior = 'free_rider', upload_kbps = [50000, 50000]}]
    event = [{at_s = 6, action = 'join', share = 0.1, pick = 'class:bad'}])",
             .launcher = launch});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(mesh.figure("dropped"), 50'000);
}

}  // namespace
}  // namespace mixcast::lab
