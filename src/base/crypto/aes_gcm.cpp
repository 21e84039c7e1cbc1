#include "base/crypto/aes_gcm.h"

#include <nettle/gcm.h>
#include <sodium.h>

namespace mixcast {
namespace {

void sodium_seal(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  crypto_aead_aes256gcm_encrypt(box.data(), nullptr, box.data(), box.size() - sizeof(Tag), associated.data(),
                                associated.size(), nullptr, noise_nonce(nonce).data(), key.data());
}

bool sodium_open(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  return crypto_aead_aes256gcm_decrypt(box.data(), nullptr, nullptr, box.data(), box.size(),
                                       associated.data(), associated.size(), noise_nonce(nonce).data(),
                                       key.data()) == 0;
}

// Encrypts or decrypts all but the tag, and returns what the tag should be.
Tag nettle_crypt(decltype(&gcm_aes256_encrypt) crypt, const Key& key, std::uint64_t nonce,
                 ByteView associated, ByteSpan box) {
  gcm_aes256_ctx state;
  gcm_aes256_set_key(&state, key.data());
  gcm_aes256_set_iv(&state, GCM_IV_SIZE, noise_nonce(nonce).data());
  gcm_aes256_update(&state, associated.size(), associated.data());
  crypt(&state, box.size() - sizeof(Tag), box.data(), box.data());
  Tag tag;
  gcm_aes256_digest(&state, tag.size(), tag.data());
  return tag;
}

void nettle_seal(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  copy_bytes(nettle_crypt(gcm_aes256_encrypt, key, nonce, associated, box), box.last(sizeof(Tag)));
}

bool nettle_open(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  const Tag tag = nettle_crypt(gcm_aes256_decrypt, key, nonce, associated, box);
  return crypto_verify_16(tag.data(), box.last(sizeof(Tag)).data()) == 0;
}

constexpr AesGcm kSodium{sodium_seal, sodium_open};
constexpr AesGcm kNettle{nettle_seal, nettle_open};

}  // namespace

std::array<std::uint8_t, 12> noise_nonce(std::uint64_t counter) {
  std::array<std::uint8_t, GCM_IV_SIZE> bytes{};
  for (std::size_t i = bytes.size(); counter != 0; counter >>= 8)
    bytes[--i] = static_cast<std::uint8_t>(counter);
  return bytes;
}

const AesGcm& aes_gcm() {
  static const bool available = sodium_init() >= 0 && crypto_aead_aes256gcm_is_available() != 0;
  return available ? kSodium : kNettle;
}

const AesGcm& portable_aes_gcm() { return kNettle; }

}  // namespace mixcast
