#include "protocol/link/noise.h"

#include "base/node.h"

namespace mixcast::linking {
namespace {

// Padded with zeros, it is the first hash.
constexpr Digest kProtocolName{"Noise_IX_25519_AESGCM_SHA256"};

constexpr std::size_t kRouteBytes = 3;

// The parts of either message.
template <typename Span>
struct Parts {
  Span ephemeral, identity, route;
};

template <typename Span>
Parts<Span> cut(Span message, std::size_t tag_bytes) {
  return {message.first(sizeof(Key)), message.subspan(sizeof(Key), sizeof(Key) + tag_bytes),
          message.last(kRouteBytes + tag_bytes)};
}
Parts<ByteView> parts_of(const Greeting& greeting) { return cut(ByteView{greeting}, 0); }
Parts<ByteSpan> parts_of(Reply& reply) { return cut(ByteSpan{reply}, sizeof(Tag)); }
static_assert(sizeof(Greeting) == 2 * sizeof(Key) + kRouteBytes);
static_assert(sizeof(Reply) == sizeof(Greeting) + 2 * sizeof(Tag));

Key key_at(ByteView bytes) {
  Key key{};
  Reader{bytes}.copy_to(key);
  return key;
}

void write_route(ByteSpan bytes, Route route) {
  Writer writer{bytes};
  writer.u16(route.slot);
  writer.u8(route.generation);
}

Route route_at(ByteView bytes) {
  Reader reader{bytes};
  return {.slot = reader.u16(), .generation = static_cast<std::uint8_t>(reader.u8() % Route::kGenerations)};
}

// The specification's SymmetricState, from the end of the first message on. In IX each key seals one box, so
// the nonce is always 0. A step that fails is remembered, so that the caller checks once, last.
class Transcript {
 public:
  Transcript(const Crypto& crypto, const ChannelId& channel, const Greeting& greeting)
      : crypto_(crypto), hash_(kProtocolName), chain_(hash_) {
    std::array<std::uint8_t, 1 + sizeof(ChannelId)> prologue{kProtocolVersion};
    std::ranges::copy(channel, prologue.begin() + 1);
    mix_hash(prologue);
    const auto parts = parts_of(greeting);
    for (const ByteView part : {parts.ephemeral, parts.identity, parts.route}) mix_hash(part);
  }

  void mix_hash(ByteView data) { hash_ = crypto_.hash(hash_, data); }

  void mix_shared_secret(const Key& secret, ByteView their_public) {
    const auto shared = ok_ ? crypto_.shared_secret(secret, key_at(their_public)) : std::nullopt;
    ok_ = shared.has_value();
    if (ok_) std::tie(chain_, key_) = hkdf(*shared);
  }

  void seal(ByteSpan box) {
    crypto_.seal(key_, 0, hash_, box);
    mix_hash(box);
  }

  void open(ByteSpan box) {
    const Digest before = hash_;
    mix_hash(box);
    ok_ = ok_ && crypto_.open(key_, 0, before, box);
  }

  [[nodiscard]] bool ok() const { return ok_; }
  // The dialer's sending key, then the answerer's.
  [[nodiscard]] std::pair<Key, Key> split() const { return hkdf({}); }

 private:
  [[nodiscard]] std::pair<Key, Key> hkdf(ByteView material) const {
    const Key extracted = crypto_.hmac(chain_, material);
    const Key first = crypto_.hmac(extracted, std::array<std::uint8_t, 1>{1});
    std::array<std::uint8_t, sizeof(Key) + 1> next;
    *std::ranges::copy(first, next.begin()).out = 2;
    return {first, crypto_.hmac(extracted, next)};
  }

  const Crypto& crypto_;
  Digest hash_;
  Key chain_;
  Key key_{};
  bool ok_ = true;
};

}  // namespace

Noise::Noise(const Crypto& crypto, const ChannelId& channel, const Seed& seed,
             const std::optional<Key>& secret)
    : crypto_(crypto),
      channel_(channel),
      ratchet_(crypto.derive(seed, "link keys")),
      identity_(secret ? KeyPair{.secret = *secret, .public_key = crypto.public_key(*secret)}
                       : next_key_pair()),
      self_(fingerprint(identity_.public_key)) {}

PeerId Noise::claimed_sender(const Greeting& greeting) const {
  return fingerprint(parts_of(greeting).identity);
}

Noise::Offer Noise::offer(Route local) {
  const KeyPair ephemeral = next_key_pair();
  Offer offer{.ephemeral_secret = ephemeral.secret};
  Writer writer{offer.greeting};
  writer.bytes(ephemeral.public_key);
  writer.bytes(identity_.public_key);
  write_route(writer.reserve(kRouteBytes), local);
  return offer;
}

std::optional<Noise::Answer> Noise::answer(const Greeting& greeting, Route local) {
  const KeyPair ephemeral = next_key_pair();
  Answer answer;
  const auto theirs = parts_of(greeting);
  const auto ours = parts_of(answer.reply);
  std::ranges::copy(ephemeral.public_key, ours.ephemeral.begin());
  std::ranges::copy(identity_.public_key, ours.identity.begin());
  write_route(ours.route, local);

  Transcript transcript{crypto_, channel_, greeting};
  transcript.mix_hash(ours.ephemeral);                               // e
  transcript.mix_shared_secret(ephemeral.secret, theirs.ephemeral);  // ee
  transcript.mix_shared_secret(ephemeral.secret, theirs.identity);   // se
  transcript.seal(ours.identity);                                    // s
  transcript.mix_shared_secret(identity_.secret, theirs.ephemeral);  // es
  transcript.seal(ours.route);
  if (!transcript.ok()) return std::nullopt;

  std::tie(answer.keys.receive, answer.keys.send) = transcript.split();
  answer.keys.remote = route_at(theirs.route);
  return answer;
}

std::optional<SessionKeys> Noise::finish(const Offer& offer, Reply reply, PeerId callee) const {
  const auto theirs = parts_of(reply);
  Transcript transcript{crypto_, channel_, offer.greeting};
  transcript.mix_hash(theirs.ephemeral);                                   // e
  transcript.mix_shared_secret(offer.ephemeral_secret, theirs.ephemeral);  // ee
  transcript.mix_shared_secret(identity_.secret, theirs.ephemeral);        // se
  transcript.open(theirs.identity);                                        // s
  transcript.mix_shared_secret(offer.ephemeral_secret, theirs.identity);   // es
  transcript.open(theirs.route);
  if (!transcript.ok() || fingerprint(theirs.identity.first(sizeof(Key))) != callee) return std::nullopt;

  const auto [send, receive] = transcript.split();
  return SessionKeys{.send = send, .receive = receive, .remote = route_at(theirs.route)};
}

KeyPair Noise::next_key_pair() {
  const Key secret = crypto_.derive(ratchet_, "secret");
  ratchet_ = crypto_.derive(ratchet_, "next");
  return {.secret = secret, .public_key = crypto_.public_key(secret)};
}

PeerId Noise::fingerprint(ByteView public_key) const {
  const Digest digest = crypto_.hash(channel_, public_key);
  return PeerId{Reader{digest}.u64()};
}

}  // namespace mixcast::linking
