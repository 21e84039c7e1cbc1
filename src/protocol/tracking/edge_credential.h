#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/crypto/crypto.h"
#include "base/result.h"

namespace mixcast::tracking {

inline constexpr std::size_t kMaxEdgeNameBytes = 32;

inline constexpr std::size_t kMaxPoolNameBytes = 16;

// The organizer's word that the holder of a key may certify edges named POOL.ID, until their expiry.
struct PoolCertificate {
  Key key{};
  Signature signature{};
};

// The organizer's word that the holder of a key may run an edge or a tracker. It lets nobody sign video.
struct EdgeCertificate {
  std::string name;
  Key key{};
  EventTime expires;  // Unix time.
  Signature signature{};
  std::optional<PoolCertificate> pool;  // Of a *replica*. Then the signature is by its key.
};

// What an edge is given: the certificate, and the secret from which its key grows.
struct EdgeCredential {
  EdgeCertificate certificate;
  Seed secret{};

  [[nodiscard]] static Result<EdgeCredential> issue(const Crypto& crypto, const EventKey& event,
                                                    const std::string& name, EventTime expires,
                                                    const Seed& secret);
};

// What makes replicas' credentials, without the event's key.
struct PoolCredential {
  std::string name;
  EventTime expires;
  PoolCertificate certificate;
  Seed secret{};

  [[nodiscard]] static Result<PoolCredential> issue(const Crypto& crypto, const EventKey& event,
                                                    const std::string& name, EventTime expires,
                                                    const Seed& secret);
  [[nodiscard]] Result<EdgeCredential> replica(const Crypto& crypto, const std::string& id,
                                               const Seed& own_secret) const;
};

// What a replica shows the link's trackers in place of a relay's ticket, since nobody can sign one for each.
[[nodiscard]] std::string write_replica_ticket(const Crypto& crypto, const EdgeCredential& replica);
// Nothing unless it is one, and authentic. It may have expired.
[[nodiscard]] std::optional<EdgeCertificate> read_replica_ticket(const Crypto& crypto,
                                                                 const ChannelId& channel,
                                                                 std::string_view text);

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
// Its own, and its pool's. A revocation of either holds for it.
[[nodiscard]] std::vector<std::string> names_of(const EdgeCertificate& certificate);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const ChannelId& channel,
                                const EdgeCertificate& certificate);

}  // namespace mixcast::tracking
