#include "lab/sim/launch.h"
#include "lab/sim/web/server.h"

namespace mixcast::lab {
namespace {

// It stands for a CDN's point of presence.
constexpr double kCores = 1000;

// Serves the watch page and its code to one region.
class StaticHostProcess final : public Process, private Node {
 public:
  Node& node() override { return *this; }

 private:
  void handle_datagram(Instant now, const Datagram& datagram) override {
    server_.handle_packet(now, datagram);
  }
  void handle_wakeup(Instant now) override { server_.handle_wakeup(now); }
  void handle_stop(Instant /*now*/) override {}
  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    return server_.poll_transmit(now, buffer);
  }
  [[nodiscard]] Instant next_wakeup() const override { return server_.next_wakeup(); }
  [[nodiscard]] bool finished() const override { return false; }

  web::Server server_{kCores, [](Instant, const http::Request&) { return http::not_found(); }};
};

}  // namespace

std::unique_ptr<Process> start_static_host() { return std::make_unique<StaticHostProcess>(); }

}  // namespace mixcast::lab
