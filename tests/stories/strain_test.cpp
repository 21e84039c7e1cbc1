#include "protocol/link/datagrams.h"
#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// A viewer whose datagrams have all lain unread for a while, as on a machine that is short of cores.
class Lagging final : public Process, public Node {
 public:
  Lagging(std::unique_ptr<Process> viewer, Duration lag, int& handshakes)
      : viewer_(std::move(viewer)), lag_(lag), handshakes_(handshakes) {}

  Node& node() override { return *this; }
  void drain(const Tick& now) override { viewer_->drain(now); }
  void handle_wakeup(Instant now) override { viewer_->node().handle_wakeup(now); }
  void handle_stop(Instant now) override { viewer_->node().handle_stop(now); }
  [[nodiscard]] Instant next_wakeup() const override { return viewer_->node().next_wakeup(); }
  [[nodiscard]] bool finished() const override { return false; }
  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    return viewer_->node().poll_transmit(now, buffer);
  }

  void handle_datagram(Instant now, const Datagram& datagram) override {
    const auto parsed = linking::parse_handshake(datagram.bytes);
    if (parsed && std::holds_alternative<linking::Welcome>(*parsed)) ++handshakes_;
    viewer_->node().handle_datagram(now, {datagram.from, datagram.bytes, datagram.arrived - lag_});
  }

 private:
  std::unique_ptr<Process> viewer_;
  Duration lag_;
  int& handshakes_;
};

// In a mesh with too little upload, where everyone always lacks a lane.
int handshakes_with(Duration lag) {
  int handshakes = 0;
  const Launcher launch = [&](World& world, HostId host, const Tick& now, const Seed& seed) {
    auto process = launch_mixcast(world, host, now, seed);
    if (world.hosts[host].role != Role::kViewer) return process;
    return std::unique_ptr<Process>{std::make_unique<Lagging>(std::move(process), lag, handshakes)};
  };
  Mesh mesh({.viewers = 100, .toml = "audience.class = [{upload_kbps = [1000, 3000]}]", .launcher = launch});
  mesh.run_for(5s);
  handshakes = 0;
  mesh.run_for(10s);
  return handshakes;
}

TEST(Strain, HostsThatAreShortOfCpuSpendLessOfItOnHandshakes) {
  EXPECT_LT(handshakes_with(25ms), handshakes_with(0ms) / 2);
}

}  // namespace
}  // namespace mixcast::lab
