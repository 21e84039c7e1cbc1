#pragma once

#include <optional>

#include "protocol/link/session.h"

namespace mixcast::linking {

struct KeyPair {
  Key secret{};
  Key public_key{};
};

// A host's side of Noise_IX_25519_AESGCM_SHA256 (https://noiseprotocol.org/noise.html, revision 34):
//
//   -> e, s
//   <- e, ee, se, s, es
//
// The prologue is the protocol version and the channel id. Each payload is its sender's route.
// The first message proves nothing: only a datagram sealed with the new keys shows who dialed.
class Noise {
 public:
  struct Offer {
    Key ephemeral_secret{};
    Greeting greeting{};
  };

  struct Answer {
    Reply reply{};
    SessionKeys keys;
  };

  Noise(const Crypto& crypto, const ChannelId& channel, const Seed& seed,
        const std::optional<Key>& secret = {});

  [[nodiscard]] PeerId self() const { return self_; }
  // Who a greeting claims to be from.
  [[nodiscard]] PeerId claimed_sender(const Greeting& greeting) const;

  [[nodiscard]] Offer offer(Route local);
  [[nodiscard]] std::optional<Answer> answer(const Greeting& greeting, Route local);
  // Nothing, unless `callee` wrote this reply to this offer.
  [[nodiscard]] std::optional<SessionKeys> finish(const Offer& offer, Reply reply, PeerId callee) const;

 private:
  [[nodiscard]] KeyPair next_key_pair();
  [[nodiscard]] PeerId fingerprint(ByteView public_key) const;

  const Crypto& crypto_;
  ChannelId channel_;
  Seed ratchet_;
  KeyPair identity_;
  PeerId self_;
};

}  // namespace mixcast::linking
