#pragma once

#include <optional>

#include "base/replay_window.h"
#include "protocol/link/datagrams.h"

namespace mixcast::linking {

// What a handshake agrees on.
struct SessionKeys {
  Key send{};
  Key receive{};
  Route remote;
};

struct Unsealed {
  std::uint64_t counter = 0;
  ByteView plaintext;
  bool newest = false;
};

// One link's keys and counters.
class Session {
 public:
  Session() = default;
  // Two browsers seal with ChaCha20-Poly1305, and all others with AES-GCM.
  explicit Session(const SessionKeys& keys, bool between_browsers = false)
      : keys_(keys), between_browsers_(between_browsers) {}

  // `datagram` holds the plaintext, with room for the header before it and for the tag after it.
  void seal(const Crypto& crypto, Content content, ByteSpan datagram, Rung rung = kWholeStream);
  // Nothing, unless the datagram is authentic and fresh.
  [[nodiscard]] std::optional<Unsealed> unseal(const Crypto& crypto, const Header& header, ByteSpan datagram);

  [[nodiscard]] std::uint64_t next_counter() const { return messages_.sent; }

 private:
  struct Counters {
    std::uint64_t sent = 0;
    ReplayWindow received;
  };

  [[nodiscard]] const Crypto& cipher(const Crypto& crypto) const;
  Counters& counters(Content content) { return content == Content::kMessage ? messages_ : probes_; }

  Counters messages_;
  SessionKeys keys_;
  bool between_browsers_ = false;
  Counters probes_;
};

}  // namespace mixcast::linking
