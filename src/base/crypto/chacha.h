#pragma once

#include "base/crypto/crypto.h"

namespace mixcast {

// real_crypto(), but that it seals with ChaCha20-Poly1305. WebAssembly has no instructions for AES, which
// there takes several times as long (journal/fast-path.md). A stand-in stays as it is.
[[nodiscard]] const Crypto& with_chacha(const Crypto& crypto);

}  // namespace mixcast
