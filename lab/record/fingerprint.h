#pragma once

#include <fmt/format.h>
#include <isa-l/crc64.h>

#include <string_view>

#include "base/crypto/crypto.h"
#include "lab/record/publications.h"

namespace mixcast::lab {

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

// CRC-64 keeps up with a thousand viewers' output on a few percent of a core.
inline Fingerprint fingerprint_of(ByteView bytes) { return crc64_ecma_refl(0, bytes.data(), bytes.size()); }

inline std::string sha256_of(ByteView bytes) {
  return fmt::format("{:02x}", fmt::join(real_crypto().hash(bytes, {}), ""));
}

}  // namespace mixcast::lab
