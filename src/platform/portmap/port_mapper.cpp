#include "platform/portmap/port_mapper.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "platform/net/route.h"
#include "platform/os/stop.h"
#include "platform/os/system.h"

namespace mixcast {
namespace {

constexpr Duration kLease = 10min;
constexpr Duration kFarewell = 400ms;
constexpr Duration kRetryClaim = 200ms;

// One at a time in this machine's network can hold it, and it ends with its process. Empty if another does.
Fd claim(Port port) {
  sockaddr_un name{.sun_family = AF_UNIX};  // Its first byte stays 0, so it is no file.
  fmt::format_to(name.sun_path + 1, "mixcast-forward-{}-{}", port.transport_name(), port.number);
  Fd held{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  const bool won = ::bind(held.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
  return won || errno != EADDRINUSE ? std::move(held) : Fd{};
}

bool is_behind_router(const Address& listen, const Address& peer) {
  if (!peer.is_v4() || peer.is_loopback() || peer.is_private()) return false;
  // Without a route yet, a laptop may still find its network.
  const auto own = listen.is_wildcard() ? source_toward(peer) : listen;
  return !own || own->is_private();
}

}  // namespace

// Its thread shares it, since that may be stuck in a library when the PortMapper goes.
class PortMapper::Worker {
 public:
  Worker(Port port, Duration renewal) : port_(port), renewal_(renewal) {}

  void run() {
    leave_signals_to_others();
    claim_ = claim(port_);
    do set(renew());
    while (rest());
    if (router_ && claim_) router_->unmap();
    claim_ = {};
    set({});
  }

  void stop() {
    update([&] { stopping_ = true; });
    wait(kFarewell, [&] { return !state_.outer; });
  }

  State state(Duration patience) {
    std::unique_lock lock{mutex_};
    if (patience > 0s) changed_.wait_for(lock, patience, [&] { return !state_.story.empty(); });
    return state_;
  }

 private:
  // Until the next renewal, which is due at once when another has left and closed the port. False to stop.
  bool rest() {
    const Duration step = claim_ ? renewal_ : kRetryClaim;
    for (Duration rested{}; rested < renewal_; rested += step) {
      if (wait(step, [&] { return stopping_; })) return false;
      if (!claim_ && (claim_ = claim(port_))) break;
    }
    return true;
  }

  State renew() {
    if (State renewed = router_ ? map() : State{}; renewed.outer) return renewed;
    State best{.story = fmt::format("no router offers to open {} port {} by UPnP or NAT-PMP",
                                    port_.transport_name(), port_.number)};
    for (const auto find : {Router::find_by_nat_pmp, Router::find_by_upnp}) {
      if ((router_ = find(port_))) best = map();
      if (best.outer) break;
    }
    return best;
  }

  State map() {
    const Result<Address> outer = router_->map(kLease);
    const std::string_view protocol = router_->protocol();
    if (outer && !outer->is_private() && !outer->is_wildcard())
      return {*outer, fmt::format("the router passes {} {} on to this machine, by {}", port_.transport_name(),
                                  outer->to_string(), protocol)};
    if (outer) router_->unmap();
    router_.reset();
    return {.story = fmt::format(
                "the router cannot open {} port {} by {}: {}", port_.transport_name(), port_.number, protocol,
                outer ? "it is behind another router, or its provider's NAT" : outer.error())};
  }

  void set(State state) {
    update([&] { state_ = std::move(state); });
  }
  void update(const auto& change) {
    const std::lock_guard lock{mutex_};
    change();
    changed_.notify_all();
  }
  bool wait(Duration patience, const auto& done) {
    std::unique_lock lock{mutex_};
    return changed_.wait_for(lock, patience, done);
  }

  // The thread's own.
  Port port_;
  Duration renewal_;
  std::unique_ptr<Router> router_;
  Fd claim_;
  // Shared.
  std::mutex mutex_;
  std::condition_variable changed_;
  State state_;
  bool stopping_ = false;
};

PortMapper::PortMapper(Port port, Duration renewal) : worker_(std::make_shared<Worker>(port, renewal)) {
  std::thread{&Worker::run, worker_}.detach();
}

PortMapper::~PortMapper() { worker_->stop(); }

PortMapper::State PortMapper::state() const { return worker_->state(0s); }

PortMapper::State PortMapper::await(Duration patience) const { return worker_->state(patience); }

std::optional<std::string> PortMapper::poll_news() {
  const std::string story = state().story;
  return std::exchange(told_, story) == story ? std::nullopt : std::optional{story};
}

std::unique_ptr<PortMapper> map_port(bool wanted, const Address& listen, const std::vector<Address>& peers) {
  const auto beyond = [&](const Address& peer) { return is_behind_router(listen, peer); };
  return wanted && std::ranges::any_of(peers, beyond) ? std::make_unique<PortMapper>(Port{listen.port})
                                                      : nullptr;
}

}  // namespace mixcast
