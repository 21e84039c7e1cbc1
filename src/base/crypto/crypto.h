#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/random.h"

namespace mixcast {

using Signature = std::array<std::uint8_t, 64>;
using Key = std::array<std::uint8_t, 32>;
using Digest = std::array<std::uint8_t, 32>;
using Tag = std::array<std::uint8_t, 16>;

// The event's secret. Whoever holds it is the origin.
struct EventKey {
  std::array<std::uint8_t, 64> secret{};
  ChannelId channel{};
};

// The primitives, behind an interface so that a simulator can keep their sizes and skip their cost.
// Implementations hold no state and may be shared between threads.
class Crypto {
 public:
  virtual ~Crypto() = default;

  [[nodiscard]] virtual EventKey event_key(const Seed& seed) const = 0;
  // `context` names what is signed, so that one kind of message cannot pass for another.
  [[nodiscard]] virtual Signature sign(const EventKey& key, std::string_view context,
                                       ByteView message) const = 0;
  [[nodiscard]] virtual bool verify(const ChannelId& channel, std::string_view context, ByteView message,
                                    const Signature& signature) const = 0;
  // Ed25519 of the message itself, for formats that are not ours.
  [[nodiscard]] virtual Signature sign_plain(const EventKey& key, ByteView message) const = 0;
  [[nodiscard]] virtual bool verify_plain(const Key& signer, ByteView message,
                                          const Signature& signature) const = 0;
  // A keyed hash, for cookies.
  [[nodiscard]] virtual Tag mac(const Key& key, ByteView message) const = 0;
  // An independent seed or key for each purpose.
  [[nodiscard]] virtual Seed derive(const Seed& seed, std::string_view purpose) const = 0;

  // SHA-256 of `head` followed by `tail`.
  [[nodiscard]] virtual Digest hash(ByteView head, ByteView tail) const = 0;
  // HMAC-SHA-256.
  [[nodiscard]] virtual Digest hmac(const Key& key, ByteView message) const = 0;

  // X25519. There is no shared secret with a point of low order.
  [[nodiscard]] virtual Key public_key(const Key& secret) const = 0;
  [[nodiscard]] virtual std::optional<Key> shared_secret(const Key& secret,
                                                         const Key& their_public) const = 0;

  // AES-256-GCM, in place. The last 16 bytes of `box` are the tag. A failed open() may spoil the box.
  virtual void seal(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) const = 0;
  [[nodiscard]] virtual bool open(const Key& key, std::uint64_t nonce, ByteView associated,
                                  ByteSpan box) const = 0;
};

const Crypto& real_crypto();

inline ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

// A generator that gives nothing away about the keys that grow from the same seed.
inline Random derive_random(const Crypto& crypto, const Seed& seed, std::string_view purpose) {
  const Seed derived = crypto.derive(seed, purpose);
  return Random{Reader{derived}.u64()};
}

}  // namespace mixcast
