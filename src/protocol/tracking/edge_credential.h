#pragma once

#include <string>

#include "base/crypto/crypto.h"
#include "base/result.h"

namespace mixcast::tracking {

inline constexpr std::size_t kMaxEdgeNameBytes = 32;

// The organizer's word that the holder of a key may run an edge or a tracker. It lets nobody sign video.
struct EdgeCertificate {
  std::string name;
  Key key{};
  EventTime expires;  // Unix time.
  Signature signature{};
};

// What an edge is given: the certificate, and the secret from which its key grows.
struct EdgeCredential {
  EdgeCertificate certificate;
  Seed secret{};

  [[nodiscard]] static Result<EdgeCredential> issue(const Crypto& crypto, const EventKey& event,
                                                    const std::string& name, EventTime expires,
                                                    const Seed& secret);
};

// A tracker's word, by its credential, that an X25519 key is its own.
struct Vouch {
  EdgeCertificate certificate;
  Signature signature{};
};

[[nodiscard]] Vouch vouch_for(const Crypto& crypto, const EdgeCredential& credential, const Key& key);
// Its certificate too, but for the expiry.
[[nodiscard]] bool is_authentic(const Crypto& crypto, const ChannelId& channel, const Vouch& vouch,
                                const Key& key);

// Names appear in logs and metrics, so they have only letters, digits, dots, dashes and underscores.
[[nodiscard]] Result<> check_edge_name(std::string_view name);
// What a revocation says in place of the name.
[[nodiscard]] std::uint64_t tag_of_edge(const Crypto& crypto, std::string_view name);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const ChannelId& channel,
                                const EdgeCertificate& certificate);

}  // namespace mixcast::tracking
