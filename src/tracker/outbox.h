#pragma once

#include <deque>

#include "tracker/messages.h"

namespace mixcast::tracking {

// Encoded datagrams that wait for the driver.
class Outbox {
 public:
  explicit Outbox(const ChannelId& channel) : channel_(channel) {}

  // Returns the size of the IP packet, or 0 if the driver is so far behind that it is dropped.
  std::size_t push(const Address& to, const Message& message) {
    if (queue_.size() >= kMostWaiting) return 0;
    Waiting& waiting = queue_.emplace_back(to);
    waiting.size = encode(channel_, message, waiting.bytes);
    return waiting.size + to.header_bytes();
  }
  std::optional<Transmit> poll(ByteSpan buffer) {
    if (queue_.empty()) return std::nullopt;
    const Waiting& waiting = queue_.front();
    std::copy_n(waiting.bytes.begin(), waiting.size, buffer.begin());
    const Transmit transmit{.to = waiting.to, .size = waiting.size};
    queue_.pop_front();
    return transmit;
  }

 private:
  static constexpr std::size_t kMostWaiting = 65'536;

  struct Waiting {
    explicit Waiting(const Address& address) : to(address) {}

    Address to;
    std::size_t size = 0;
    std::array<std::uint8_t, kPaddedBytes> bytes;
  };

  ChannelId channel_;
  std::deque<Waiting> queue_;
};

}  // namespace mixcast::tracking
