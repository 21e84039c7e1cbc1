#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/node.h"
#include "host/udp_socket.h"

namespace mixcast {

// Wraps a node that sends more small datagrams than one core can, in any order. A few threads send what they
// have room for. The rest goes through the loop as usual, so a backlog stays where the node can see it.
class ParallelSender final : public Node {
 public:
  ParallelSender(Node& node, const UdpSocket& socket);

  void handle_datagram(Instant now, const Datagram& datagram) override {
    node_.handle_datagram(now, datagram);
  }
  void handle_wakeup(Instant now) override { node_.handle_wakeup(now); }
  void handle_stop(Instant now) override { node_.handle_stop(now); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override { return node_.next_wakeup(); }
  [[nodiscard]] bool finished() const override { return node_.finished(); }

 private:
  struct Parcel {
    std::vector<Transmit> transmits;
    Bytes bytes;  // Theirs, end to end.
  };

  [[nodiscard]] bool has_room();
  [[nodiscard]] Parcel pack(Instant now, ByteSpan scratch);
  void post(Parcel parcel);
  [[nodiscard]] std::optional<Parcel> wait_for_parcel(const std::stop_token& stop);
  void send_parcels(const std::stop_token& stop, UdpSocket socket);

  Node& node_;
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Parcel> parcels_;
  std::vector<std::jthread> threads_;
};

}  // namespace mixcast
