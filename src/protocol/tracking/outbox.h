#pragma once

#include <deque>

#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// Encoded datagrams that wait for the driver.
class Outbox {
 public:
  explicit Outbox(const ChannelId& channel) : channel_(channel) {}

  // Returns the size of the IP packet, or 0 if the driver is so far behind that it is dropped.
  std::size_t push(Instant now, const Address& to, const Message& message) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    return push(now, to, ByteView{buffer}.first(encode(channel_, message, buffer)));
  }
  std::size_t push(Instant now, const Address& to, ByteView datagram) {
    if (queue_.size() >= kMostWaiting) return 0;
    queue_.push_back({now, to, {datagram.begin(), datagram.end()}});
    return datagram.size() + to.header_bytes();
  }
  std::optional<Transmit> poll(ByteSpan buffer) {
    if (queue_.empty()) return std::nullopt;
    const Waiting waiting = std::move(queue_.front());
    queue_.pop_front();
    std::ranges::copy(waiting.bytes, buffer.begin());
    return Transmit{.to = waiting.to, .size = waiting.bytes.size()};
  }

  // How long the oldest has waited.
  [[nodiscard]] Duration lag(Instant now) const {
    return queue_.empty() ? Duration{} : now - queue_.front().since;
  }

 private:
  static constexpr std::size_t kMostWaiting = 65'536;

  struct Waiting {
    Instant since;
    Address to;
    Bytes bytes;
  };

  ChannelId channel_;
  std::deque<Waiting> queue_;
};

}  // namespace mixcast::tracking
