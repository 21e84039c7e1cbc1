#pragma once

#include <memory>

#include "base/crypto/crypto.h"

namespace mixcast {

// One library's AES-256-GCM, with Noise's nonces. A box ends with its tag.
struct AesGcm {
  void (*seal)(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box);
  bool (*open)(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box);
};

// Four zero bytes, then the counter, big-endian.
[[nodiscard]] std::array<std::uint8_t, 12> noise_nonce(std::uint64_t counter);

// libsodium's, which is the quickest with a cold cache, if the processor has the instructions that it needs.
[[nodiscard]] const AesGcm& aes_gcm();
// Nettle's, for all other processors.
[[nodiscard]] const AesGcm& portable_aes_gcm();

// As real_crypto(), but for that cipher.
[[nodiscard]] std::unique_ptr<const Crypto> crypto_with(const AesGcm& cipher);

}  // namespace mixcast
