#pragma once

#include <set>

#include "protocol/ticket/pass.h"

// The keys of an event with tickets:
//
//   issuer --signs--> ticket --sealed to `envelopes`--> tracker --signs--> pass --> neighbors
//   `passes`, which only origins have --certifies--> the key that signs passes
//
// The origin publishes the public keys in its beacon, and seals the secrets to each tracker that it was told
// of. All that opens video is of one generation, which the origin can replace during a run.
namespace mixcast::ticket {

struct PublicKeys {
  Key envelopes{};  // X25519.
  Key passes{};     // Ed25519.

  bool operator==(const PublicKeys&) const = default;
};

// Text that only the holder of one X25519 key can read.
struct Envelope {
  Key sender{};
  Bytes box;
};

// `nonce` must not be used again for another text between the same keys.
[[nodiscard]] Envelope seal(const Crypto& crypto, const Key& secret, const Key& recipient,
                            std::uint64_t nonce, ByteView text);
[[nodiscard]] std::optional<Bytes> open(const Crypto& crypto, const Key& secret, std::uint64_t nonce,
                                        const Envelope& envelope);

inline constexpr Duration kFolderPeriod = 1min;

// Names a generation, so that an origin which takes over can make the same secrets.
struct Generation {
  EventTime since;  // See PassKey.
  EventTime follows;
  std::uint64_t check = 0;  // The first bytes of its key. Other revocations give another.

  bool operator==(const Generation&) const = default;
};

// All that it takes to check tickets and to issue passes.
class Secrets {
 public:
  // Another issuer gives other secrets, which shuts out trackers that are no longer named. So does another
  // set of revoked edges.
  static Secrets of_event(const Crypto& crypto, const EventKey& event, const Key& issuer,
                          const std::set<std::uint64_t>& revoked_edges = {});
  // With the same public keys and seats. Nobody who has other generations can work it out.
  [[nodiscard]] Secrets renewed(const Crypto& crypto, const EventKey& event, EventTime since,
                                EventTime follows, const std::set<std::uint64_t>& revoked_edges) const;
  // Nothing unless they are the secrets of `expected`.
  static std::optional<Secrets> unwrap(const Crypto& crypto, const Key& secret, const Envelope& envelope,
                                       const PublicKeys& expected);
  [[nodiscard]] Envelope wrap(const Crypto& crypto, const Key& recipient) const;

  [[nodiscard]] const Key& issuer() const { return issuer_; }
  [[nodiscard]] const Key& envelopes() const { return envelopes_; }
  // What servers' keys and secret folders grow from. Like passes(), it is this generation's.
  [[nodiscard]] const Seed& shared() const { return shared_; }
  [[nodiscard]] const Signer& passes() const { return passes_; }
  [[nodiscard]] Generation generation() const;
  [[nodiscard]] const PublicKeys& public_keys() const { return public_keys_; }
  // It outlasts every revocation, so nothing that opens video may rest on it alone.
  [[nodiscard]] Seed lasting() const;
  // Tells seats apart without naming them.
  [[nodiscard]] std::uint64_t tag_of(const Crypto& crypto, std::string_view seat) const;
  // Where the safety net serves those whose pass was issued then. It changes every kFolderPeriod.
  [[nodiscard]] Tag net_folder(const Crypto& crypto, EventTime issued) const;

 private:
  Secrets(const Crypto& crypto, const Seed& seed, const Key& issuer);

  void share(const Crypto& crypto, const Seed& shared);

  Seed seed_;
  Key issuer_;
  Key envelopes_;
  Seed shared_{};
  Signer passes_;
  PublicKeys public_keys_;
};

// For an organizer who has no login service: `mixcast ticket` signs with it.
[[nodiscard]] EventKey own_issuer(const Crypto& crypto, const EventKey& event);
// The X25519 secret of every tracker that runs beside the event's key.
[[nodiscard]] Key own_trackers_secret(const Crypto& crypto, const EventKey& event);

}  // namespace mixcast::ticket
