#include "base/crypto/chacha.h"

#include <sodium.h>

#include "base/crypto/aes_gcm.h"

namespace mixcast {
namespace {

// Four zero bytes, then the counter, little-endian, as Noise has it for this cipher.
std::array<std::uint8_t, 12> nonce_of(std::uint64_t counter) {
  std::array<std::uint8_t, 12> bytes{};
  Writer{ByteSpan{bytes}.last(sizeof counter)}.u64(counter);
  return bytes;
}

void seal(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  crypto_aead_chacha20poly1305_ietf_encrypt(box.data(), nullptr, box.data(), box.size() - sizeof(Tag),
                                            associated.data(), associated.size(), nullptr,
                                            nonce_of(nonce).data(), key.data());
}

bool open(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  return crypto_aead_chacha20poly1305_ietf_decrypt(box.data(), nullptr, nullptr, box.data(), box.size(),
                                                   associated.data(), associated.size(),
                                                   nonce_of(nonce).data(), key.data()) == 0;
}

constexpr AesGcm kChaCha{seal, open};

}  // namespace

const Crypto& with_chacha(const Crypto& crypto) {
  static const auto chacha = crypto_with(kChaCha);
  return &crypto == &real_crypto() ? *chacha : crypto;
}

}  // namespace mixcast
