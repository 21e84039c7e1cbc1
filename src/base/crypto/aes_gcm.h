#pragma once

#include "base/crypto/crypto.h"

namespace mixcast {

// One library's AES-256-GCM, with Noise's nonces. A box ends with its tag.
struct AesGcm {
  void (*seal)(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box);
  bool (*open)(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box);
};

// libsodium's, which is the quickest with a cold cache, if the processor has the instructions that it needs.
[[nodiscard]] const AesGcm& aes_gcm();
// Nettle's, for all other processors.
[[nodiscard]] const AesGcm& portable_aes_gcm();

}  // namespace mixcast
