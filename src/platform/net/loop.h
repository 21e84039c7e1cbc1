#pragma once

#include <poll.h>

#include <span>

#include <functional>
#include "base/node.h"

#include "platform/net/batcher.h"
#include "platform/net/parallel_sender.h"
#include "platform/net/udp_socket.h"

namespace mixcast {

struct LoopOptions {
  int send_threads = 0;  // Without any it sends by itself, which is quicker unless it is very busy.
  bool batches = false;  // See Batcher. Deadlines and `others` then wait for its turns, and get no revents.
  std::function<bool()> puts_off_stop;  // While it says so, request_stop() has no effect.
};

// Drives a Node with a socket and the host's clock. Its owner calls turn() until done, and tends its other
// inputs and outputs in between. Every turn is short, whatever is flooding the socket.
class Loop {
 public:
  Loop(UdpSocket& socket, Node& node, const LoopOptions& options = {});

  // Sleeps until the node has work, one of `others` is ready (see their revents) or `deadline` comes.
  // Then it hands the node what came, and sends what the node has to say.
  void turn(Instant deadline, std::span<pollfd> others = {});
  // For an owner that has given the node something between turns.
  void transmit();
  // Also happens by itself, after request_stop().
  void stop();

  [[nodiscard]] bool stopping() const { return stopping_; }
  // In all.
  [[nodiscard]] Duration slept() const { return slept_; }

 private:
  bool sleep(Instant deadline, std::span<pollfd> others);
  std::size_t receive();
  void wake();

  UdpSocket& socket_;
  Node& node_;
  std::optional<ParallelSender> sender_;
  std::optional<Batcher> batcher_;
  std::function<bool()> puts_off_stop_;
  Duration slept_{};
  bool stopping_ = false;
  bool more_to_read_ = false;
  bool more_to_send_ = true;
  Instant wakeup_held_since_ = kNever;
};

// Comes due once a second.
class SecondTicker {
 public:
  [[nodiscard]] Instant next() const { return next_; }
  [[nodiscard]] bool take(Instant now) {
    if (now < next_) return false;
    next_ = now + 1s;
    return true;
  }

 private:
  Instant next_ = host_now() + 1s;
};

}  // namespace mixcast
