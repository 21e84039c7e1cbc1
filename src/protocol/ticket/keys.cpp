#include "protocol/ticket/keys.h"

namespace mixcast::ticket {
namespace {

// Of the secrets' seed. No revocation changes these, so that seats keep their tags.
constexpr std::size_t kLastingBytes = 16;

std::optional<Key> key_between(const Crypto& crypto, const Key& secret, const Key& their_public) {
  const auto shared = crypto.shared_secret(secret, their_public);
  return shared ? std::optional{crypto.derive(*shared, "mixcast envelope")} : std::nullopt;
}

Seed seed_of(const EventKey& event) {
  Seed seed;
  Reader{event.secret}.copy_to(seed);
  return seed;
}

}  // namespace

Envelope seal(const Crypto& crypto, const Key& secret, const Key& recipient, std::uint64_t nonce,
              ByteView text) {
  Envelope envelope{.sender = crypto.public_key(secret)};
  const auto key = key_between(crypto, secret, recipient);
  if (!key) return envelope;
  envelope.box.resize(text.size() + sizeof(Tag));
  copy_bytes(text, envelope.box);
  crypto.seal(*key, nonce, envelope.sender, envelope.box);
  return envelope;
}

std::optional<Bytes> open(const Crypto& crypto, const Key& secret, std::uint64_t nonce,
                          const Envelope& envelope) {
  const auto key = key_between(crypto, secret, envelope.sender);
  Bytes text = envelope.box;
  if (!key || !crypto.open(*key, nonce, envelope.sender, text)) return std::nullopt;
  text.resize(text.size() - sizeof(Tag));
  return text;
}

Secrets::Secrets(const Crypto& crypto, const Seed& seed, const Key& issuer)
    : seed_(seed),
      issuer_(issuer),
      envelopes_(crypto.hmac(crypto.derive(seed, "envelopes"), issuer)),
      passes_(crypto.event_key(crypto.derive(seed, "passes"))),
      public_keys_{crypto.public_key(envelopes_), passes_.channel} {}

Secrets Secrets::of_event(const Crypto& crypto, const EventKey& event, const Key& issuer,
                          const std::set<std::uint64_t>& revoked_edges) {
  std::string purpose = "ticket secrets";
  const auto grow = [&] { return crypto.hmac(crypto.derive(seed_of(event), purpose), issuer); };
  const Seed lasting = grow();
  for (const std::uint64_t tag : revoked_edges) purpose += ' ' + std::to_string(tag);
  Seed seed = grow();
  std::copy_n(lasting.begin(), kLastingBytes, seed.begin());
  return {crypto, seed, issuer};
}

std::optional<Secrets> Secrets::unwrap(const Crypto& crypto, const Key& secret, const Envelope& envelope,
                                       const PublicKeys& expected) {
  const Bytes text = open(crypto, secret, 0, envelope).value_or(Bytes{});
  Seed seed{};
  Key issuer{};
  Reader in{text};
  in.copy_to(seed);
  in.copy_to(issuer);
  const Secrets secrets{crypto, seed, issuer};
  return secrets.public_keys() == expected ? std::optional{secrets} : std::nullopt;
}

// The sender's key is for this text and this recipient alone, so the nonce can be fixed.
Envelope Secrets::wrap(const Crypto& crypto, const Key& recipient) const {
  std::array<std::uint8_t, sizeof(Seed) + sizeof(Key)> text;
  Writer out{text};
  out.bytes(seed_);
  out.bytes(issuer_);
  return seal(crypto, crypto.hmac(crypto.derive(seed_, "wrapping"), recipient), recipient, 0, text);
}

std::uint64_t Secrets::tag_of(const Crypto& crypto, std::string_view seat) const {
  Seed lasting{};
  std::copy_n(seed_.begin(), kLastingBytes, lasting.begin());
  const Digest digest = crypto.hmac(crypto.derive(lasting, "seats"), bytes_of(seat));
  return Reader{digest}.u64();
}

Tag Secrets::net_folder(const Crypto& crypto, EventTime issued) const {
  std::array<std::uint8_t, 8> period;
  Writer{period}.u64(issued.time_since_epoch() / kFolderPeriod);
  return crypto.mac(crypto.derive(seed_, "safety net"), period);
}

EventKey own_issuer(const Crypto& crypto, const EventKey& event) {
  return crypto.event_key(crypto.derive(seed_of(event), "ticket issuer"));
}

Key own_trackers_secret(const Crypto& crypto, const EventKey& event) {
  return crypto.derive(seed_of(event), "own trackers");
}

}  // namespace mixcast::ticket
