#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"

// Arithmetic on rows of GF(2^8) elements.
namespace mixcast::coding {

// The most blocks in a generation, and so the most rows in one combination.
inline constexpr int kMaxBlocks = 64;

// The vector kernels work on at least this many bytes. Whoever stores shorter rows leaves this much readable
// space after the last one.
inline constexpr std::size_t kMinRowBytes = 64;

[[nodiscard]] std::uint8_t inverse(std::uint8_t value);

// out = the sum of factors[i] x row i, where row i begins at rows + i x stride.
void combine(ByteView factors, const std::uint8_t* rows, std::size_t stride, ByteSpan out);

// out += factor x row, for rows of at least kMinRowBytes.
void add_multiple(std::uint8_t factor, ByteView row, ByteSpan out);

}  // namespace mixcast::coding
