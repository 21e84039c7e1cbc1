#pragma once

#include "base/crypto/crypto.h"

// AES-GCM for a server, which seals the whole video for each viewer. Keys have 16 or 32 bytes, and a box ends
// with its tag. A thread keeps its last keys expanded, so one viewer's packets are best sealed in a row.
namespace mixcast::gcm {

using Nonce = std::array<std::uint8_t, 12>;

// The plaintext is all `parts`. A single one may be the box's own beginning.
void seal(ByteView key, const Nonce& nonce, ByteView associated, std::span<const ByteView> parts,
          ByteSpan box);
// `plaintext` may be the box's own beginning. A failure may spoil it.
[[nodiscard]] bool open(ByteView key, const Nonce& nonce, ByteView associated, ByteView box,
                        ByteSpan plaintext);

}  // namespace mixcast::gcm

namespace mixcast {

// As real_crypto(), with that. A viewer, which changes keys with each packet, gains nothing by it.
[[nodiscard]] const Crypto& server_crypto();

}  // namespace mixcast
