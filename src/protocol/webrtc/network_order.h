#pragma once

#include "base/bytes.h"

// STUN and SCTP are big-endian, and pad their parts to four bytes.
namespace mixcast::rtc {

inline std::uint16_t read_be16(Reader& in) { return __builtin_bswap16(in.u16()); }
inline std::uint32_t read_be32(Reader& in) { return __builtin_bswap32(in.u32()); }
inline void write_be16(Writer& out, std::size_t value) {
  out.u16(__builtin_bswap16(static_cast<std::uint16_t>(value)));
}
inline void write_be32(Writer& out, std::uint32_t value) { out.u32(__builtin_bswap32(value)); }

constexpr std::size_t padded(std::size_t size) { return (size + 3) / 4 * 4; }

}  // namespace mixcast::rtc
