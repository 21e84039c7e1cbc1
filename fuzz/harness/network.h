#pragma once

#include <deque>
#include <functional>

#include "base/node.h"
#include "fuzz/harness/meddler.h"

namespace mixcast::fuzz {

// Drives a few nodes, with a meddler between them. It aborts if one of them spins or sends too large a
// datagram.
class Network {
 public:
  static constexpr Instant kStart{1h};

  explicit Network(ByteView script, std::span<const Packet> old = {}) : meddler_(script, old) {}

  // Where the n-th node to be added listens.
  static Address address(int index) { return Address::v4(0xc0000201 + index, 7000); }
  void add(Node& node) { nodes_.push_back(&node); }
  void replace(int index, Node& node) { nodes_.at(index) = &node; }

  void run_for(Duration span);
  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] bool script_is_done() { return meddler_.is_done(); }

  std::function<void(const Packet&)> wiretap;

 private:
  void deliver(Packet& packet);
  void drain(int index);
  [[nodiscard]] Instant next_event() const;

  Meddler meddler_;
  Instant now_ = kStart;
  std::vector<Node*> nodes_;
  std::deque<std::pair<Instant, Packet>> in_flight_;
};

// Lets the network drive a part of a node.
template <typename Part>
class Driven : public Node {
 public:
  template <typename... Args>
  explicit Driven(Args&&... args) : part(std::forward<Args>(args)...) {}

  void handle_datagram(Instant now, const Datagram& datagram) override {
    (void)part.handle_datagram(now, datagram);
  }
  void handle_wakeup(Instant now) override { part.handle_wakeup(now); }
  void handle_stop(Instant) override {}
  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    return part.poll_transmit(now, buffer);
  }
  Instant next_wakeup() const override { return part.next_wakeup(); }
  bool finished() const override { return false; }

  Part part;
};

}  // namespace mixcast::fuzz
