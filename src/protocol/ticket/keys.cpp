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

std::string listing(const std::set<std::uint64_t>& tags) {
  std::string text;
  for (const std::uint64_t tag : tags) text += ' ' + std::to_string(tag);
  return text;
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
      public_keys_{crypto.public_key(envelopes_)} {}

void Secrets::share(const Crypto& crypto, const Seed& shared) {
  shared_ = shared;
  passes_.key = crypto.event_key(crypto.derive(shared, "passes"));
}

Secrets Secrets::of_event(const Crypto& crypto, const EventKey& event, const Key& issuer,
                          const std::set<std::uint64_t>& revoked_edges) {
  std::string purpose = "ticket secrets";
  const auto grow = [&] { return crypto.hmac(crypto.derive(seed_of(event), purpose), issuer); };
  const Seed lasting = grow();
  purpose += listing(revoked_edges);
  Seed seed = grow();
  std::copy_n(lasting.begin(), kLastingBytes, seed.begin());
  return Secrets{crypto, seed, issuer}.renewed(crypto, event, {}, {}, revoked_edges);
}

Secrets Secrets::renewed(const Crypto& crypto, const EventKey& event, EventTime since, EventTime follows,
                         const std::set<std::uint64_t>& revoked_edges) const {
  const Seed origins_own = crypto.hmac(crypto.derive(seed_of(event), "generations"), seed_);
  const EventKey root = crypto.event_key(crypto.derive(origins_own, "root"));
  Secrets next = *this;
  next.share(crypto, crypto.derive(origins_own, std::to_string(since.time_since_epoch() / 1ms) + " after " +
                                                    std::to_string(follows.time_since_epoch() / 1ms) +
                                                    " without" + listing(revoked_edges)));
  next.passes_.certificate = certify(crypto, root, {next.passes_.key.channel, since, follows});
  next.public_keys_.passes = root.channel;
  return next;
}

Generation Secrets::generation() const {
  const PassKey key = read_key(passes_.certificate);
  return {key.since, key.follows, Reader{key.key}.u64()};
}

std::optional<Secrets> Secrets::unwrap(const Crypto& crypto, const Key& secret, const Envelope& envelope,
                                       const PublicKeys& expected) {
  const Bytes text = open(crypto, secret, 0, envelope).value_or(Bytes{});
  Seed seed{};
  Key issuer{};
  Reader in{text};
  in.copy_to(seed);
  in.copy_to(issuer);
  Secrets secrets{crypto, seed, issuer};
  in.copy_to(seed);
  secrets.share(crypto, seed);
  Certificate& certificate = secrets.passes_.certificate;
  in.copy_to(certificate);
  secrets.public_keys_.passes = expected.passes;
  if (secrets.public_keys_ != expected || read_key(certificate).key != secrets.passes_.key.channel ||
      !is_authentic(crypto, expected.passes, certificate))
    return std::nullopt;
  return secrets;
}

// The sender's key is for this text and this recipient alone, so the nonce can be fixed.
Envelope Secrets::wrap(const Crypto& crypto, const Key& recipient) const {
  std::array<std::uint8_t, 2 * sizeof(Seed) + sizeof(Key) + sizeof(Certificate)> text;
  Writer out{text};
  out.bytes(seed_);
  out.bytes(issuer_);
  out.bytes(shared_);
  out.bytes(passes_.certificate);
  return seal(crypto, crypto.hmac(crypto.derive(shared_, "wrapping"), recipient), recipient, 0, text);
}

Seed Secrets::lasting() const {
  Seed lasting{};
  std::copy_n(seed_.begin(), kLastingBytes, lasting.begin());
  return lasting;
}

std::uint64_t Secrets::tag_of(const Crypto& crypto, std::string_view seat) const {
  const Digest digest = crypto.hmac(crypto.derive(lasting(), "seats"), bytes_of(seat));
  return Reader{digest}.u64();
}

Tag Secrets::net_folder(const Crypto& crypto, EventTime issued) const {
  std::array<std::uint8_t, 8> period;
  Writer{period}.u64(issued.time_since_epoch() / kFolderPeriod);
  return crypto.mac(crypto.derive(shared_, "safety net"), period);
}

EventKey own_issuer(const Crypto& crypto, const EventKey& event) {
  return crypto.event_key(crypto.derive(seed_of(event), "ticket issuer"));
}

Key own_trackers_secret(const Crypto& crypto, const EventKey& event) {
  return crypto.derive(seed_of(event), "own trackers");
}

}  // namespace mixcast::ticket
