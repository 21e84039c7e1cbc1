#pragma once

#include <mutex>
#include <thread>

#include "edge/shard/coordinator.h"
#include "platform/net/udp_socket.h"

namespace mixcast {

// Runs a shard on a thread and a socket of its own. After request_stop() the shard drains, and otherwise it
// ends with this object.
class ShardThread {
 public:
  using Status = Coordinator::ShardStatus;

  ShardThread(UdpSocket socket, const ShardConfig& config);

  // It measures `busy` itself.
  void update(const ShardConditions& conditions);
  void add(const std::shared_ptr<const Body>& body, const std::optional<Signature>& seal);
  [[nodiscard]] Status status();

 private:
  struct Mail {
    std::optional<ShardConditions> conditions;
    std::deque<std::pair<std::shared_ptr<const Body>, std::optional<Signature>>> segments;
  };

  void run(const std::stop_token& abandoned, const ShardConfig& config);
  void read_mail(Shard& shard, Duration slept);

  UdpSocket socket_;
  Fd bell_;
  std::mutex mutex_;
  Mail mail_;
  Status status_;
  // Only its own thread has these.
  Instant measured_ = host_now();
  Duration slept_{};
  Duration ran_{};
  double busy_ = 0;
  double cpu_ = 0;
  std::jthread thread_;
};

}  // namespace mixcast
