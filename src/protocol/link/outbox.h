#pragma once

#include <optional>
#include <vector>

#include "base/node.h"
#include "protocol/link/session.h"

namespace mixcast::linking {

// The link's own datagrams, until they are polled. When full it drops them, as the network might.
class Outbox {
 public:
  Outbox(const Crypto& crypto, int max_links) : crypto_(crypto), capacity_(64 + 2 * max_links) {}

  void send(const Address& to, const Handshake& handshake);
  void send(const Address& to, Session& session, const Probe& probe);

  [[nodiscard]] std::optional<Transmit> poll(ByteSpan buffer) {
    if (queue_.empty()) return std::nullopt;
    return pop(buffer);
  }

 private:
  struct Entry {
    Transmit transmit;
    std::array<std::uint8_t, kMaxHandshakeBytes> bytes;
  };

  void push(const Address& to, ByteView bytes);
  Transmit pop(ByteSpan buffer);

  const Crypto& crypto_;
  std::size_t capacity_;
  std::size_t next_ = 0;
  std::vector<Entry> queue_;
};

}  // namespace mixcast::linking
