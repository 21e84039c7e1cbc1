#include "base/crypto/crypto.h"

#include <nettle/sha2.h>
#include <sodium.h>

#include "base/crypto/aes_gcm.h"

namespace mixcast {
namespace {

constexpr std::size_t kTagBytes = sizeof(Tag);

// Nettle's, which uses the processor's SHA instructions where there are any. libsodium's does not.
Digest sha256(std::initializer_list<ByteView> parts) {
  sha256_ctx state;
  sha256_init(&state);
  for (const ByteView part : parts) {
    if (!part.empty()) sha256_update(&state, part.size(), part.data());
  }
  Digest digest;
  sha256_digest(&state, digest.size(), digest.data());
  return digest;
}

// What a signature covers. It is quicker than Ed25519's own SHA-512, and needs no copy of a segment.
// The context's length comes first, so that no two pairs of context and message look alike.
Digest in_context(std::string_view context, ByteView message) {
  std::array<std::uint8_t, 4> length;
  Writer{length}.u32(context.size());
  return sha256({length, bytes_of(context), message});
}

class Sodium final : public Crypto {
 public:
  explicit Sodium(const AesGcm& cipher) : cipher_(cipher) { MIXCAST_CHECK(sodium_init() >= 0); }

  EventKey event_key(const Seed& seed) const override {
    EventKey key;
    crypto_sign_seed_keypair(key.channel.data(), key.secret.data(), seed.data());
    return key;
  }

  Signature sign(const EventKey& key, std::string_view context, ByteView message) const override {
    return sign_plain(key, in_context(context, message));
  }

  bool verify(const ChannelId& channel, std::string_view context, ByteView message,
              const Signature& signature) const override {
    return verify_plain(channel, in_context(context, message), signature);
  }

  Signature sign_plain(const EventKey& key, ByteView message) const override {
    Signature signature;
    crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), key.secret.data());
    return signature;
  }

  bool verify_plain(const Key& signer, ByteView message, const Signature& signature) const override {
    return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), signer.data()) == 0;
  }

  Tag mac(const Key& key, ByteView message) const override {
    Tag tag;
    crypto_generichash(tag.data(), tag.size(), message.data(), message.size(), key.data(), key.size());
    return tag;
  }

  Seed derive(const Seed& seed, std::string_view purpose) const override {
    return hmac(seed, bytes_of(purpose));
  }

  Digest hash(ByteView head, ByteView tail) const override { return sha256({head, tail}); }

  Digest hmac(const Key& key, ByteView message) const override {
    Digest digest;
    crypto_auth_hmacsha256(digest.data(), message.data(), message.size(), key.data());
    return digest;
  }

  Key public_key(const Key& secret) const override {
    Key key;
    crypto_scalarmult_base(key.data(), secret.data());
    return key;
  }

  std::optional<Key> shared_secret(const Key& secret, const Key& their_public) const override {
    Key key;
    if (crypto_scalarmult(key.data(), secret.data(), their_public.data()) != 0) return std::nullopt;
    return key;
  }

  void seal(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) const override {
    MIXCAST_CHECK(box.size() >= kTagBytes);
    cipher_.seal(key, nonce, associated, box);
  }

  bool open(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) const override {
    return box.size() >= kTagBytes && cipher_.open(key, nonce, associated, box);
  }

 private:
  AesGcm cipher_;
};

}  // namespace

const Crypto& real_crypto() {
  static const Sodium crypto{aes_gcm()};
  return crypto;
}

std::unique_ptr<const Crypto> crypto_with(const AesGcm& cipher) { return std::make_unique<Sodium>(cipher); }

}  // namespace mixcast
