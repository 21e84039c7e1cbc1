#include "lab/stand_in_crypto.h"

#include <initializer_list>

namespace mixcast::lab {
namespace {

constexpr std::size_t kTagBytes = sizeof(Tag);

// Each step can be undone, so a change to one word always changes the result.
std::uint64_t absorb(std::uint64_t state, std::uint64_t word) {
  state = (state ^ word) * 0x9e3779b97f4a7c15;
  return state ^ (state >> 29);
}

std::uint64_t absorb(std::uint64_t state, ByteView bytes) {
  state = absorb(state + 1, bytes.size());
  Reader reader{bytes};
  while (reader.remaining() >= 8) state = absorb(state, reader.u64());
  while (reader.remaining() > 0) state = absorb(state, reader.u8());
  return state;
}

template <typename Array>
Array scramble(std::initializer_list<ByteView> parts) {
  std::uint64_t state = 0;
  for (const ByteView part : parts) state = absorb(state, part);
  Array out;
  Writer writer{out};
  for (Random random{state}; writer.room() > 0;) writer.u64(random.next());
  return out;
}

std::pair<std::uint64_t, std::uint64_t> box_tag(const Key& key, std::uint64_t nonce, std::size_t size) {
  Reader words{key};
  return {words.u64() ^ nonce, words.u64() ^ size};
}

class StandIn final : public Crypto {
 public:
  explicit StandIn(bool gullible) : gullible_(gullible) {}

  EventKey event_key(const Seed& seed) const override {
    EventKey key{.channel = scramble<ChannelId>({seed})};
    Writer writer{key.secret};
    writer.bytes(seed);
    writer.bytes(key.channel);
    return key;
  }

  Signature sign(const EventKey& key, std::string_view context, ByteView message) const override {
    return scramble<Signature>({key.channel, bytes_of(context), message});
  }

  bool verify(const ChannelId& channel, std::string_view context, ByteView message,
              const Signature& signature) const override {
    return gullible_ || signature == scramble<Signature>({channel, bytes_of(context), message});
  }

  Signature sign_plain(const EventKey& key, ByteView message) const override {
    return sign(key, {}, message);
  }
  bool verify_plain(const Key& signer, ByteView message, const Signature& signature) const override {
    return verify(signer, {}, message, signature);
  }

  Tag mac(const Key& key, ByteView message) const override { return scramble<Tag>({key, message}); }
  Seed derive(const Seed& seed, std::string_view purpose) const override {
    return hmac(seed, bytes_of(purpose));
  }
  Digest hash(ByteView head, ByteView tail) const override { return scramble<Digest>({head, tail}); }
  Digest hmac(const Key& key, ByteView message) const override { return scramble<Digest>({key, message}); }

  Key public_key(const Key& secret) const override { return secret; }

  std::optional<Key> shared_secret(const Key& secret, const Key& their_public) const override {
    return scramble<Key>({std::min(secret, their_public), std::max(secret, their_public)});
  }

  void seal(const Key& key, std::uint64_t nonce, ByteView, ByteSpan box) const override {
    MIXCAST_CHECK(box.size() >= kTagBytes);
    const auto [first, second] = box_tag(key, nonce, box.size());
    Writer tag{box.last(kTagBytes)};
    tag.u64(first);
    tag.u64(second);
  }

  bool open(const Key& key, std::uint64_t nonce, ByteView, ByteSpan box) const override {
    if (box.size() < kTagBytes) return false;
    Reader tag{box.last(kTagBytes)};
    return std::pair{tag.u64(), tag.u64()} == box_tag(key, nonce, box.size());
  }

 private:
  bool gullible_;
};

}  // namespace

const Crypto& stand_in_crypto() {
  static const StandIn crypto{false};
  return crypto;
}

const Crypto& gullible_crypto() {
  static const StandIn crypto{true};
  return crypto;
}

}  // namespace mixcast::lab
