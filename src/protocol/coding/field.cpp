#include "protocol/coding/field.h"

#include <isa-l/erasure_code.h>

#include <array>
#include <cstring>

namespace mixcast::coding {
namespace {

// ISA-L multiplies by a constant through a 32-byte table. Copying one is far cheaper than making it.
using Table = std::array<std::uint8_t, 32>;

const std::array<Table, 256> kTables = [] {
  std::array<Table, 256> tables{};
  for (int factor = 0; factor < 256; ++factor) gf_vect_mul_init(factor, tables[factor].data());
  return tables;
}();

// ISA-L takes its inputs as mutable pointers, but does not write through them.
std::uint8_t* input(const std::uint8_t* bytes) { return const_cast<std::uint8_t*>(bytes); }

}  // namespace

std::uint8_t inverse(std::uint8_t value) { return gf_inv(value); }

void combine(ByteView factors, const std::uint8_t* rows, std::size_t stride, ByteSpan out) {
  MIXCAST_CHECK(!factors.empty() && factors.size() <= kMaxBlocks);
  std::array<Table, kMaxBlocks> tables;
  std::array<std::uint8_t*, kMaxBlocks> sources;
  for (std::size_t i = 0; i < factors.size(); ++i) {
    tables[i] = kTables[factors[i]];
    sources[i] = input(rows + i * stride);
  }
  const auto run = [&](ByteSpan target) {
    gf_vect_dot_prod(static_cast<int>(target.size()), static_cast<int>(factors.size()), tables[0].data(),
                     sources.data(), target.data());
  };
  if (out.size() >= kMinRowBytes) return run(out);
  std::array<std::uint8_t, kMinRowBytes> padded;
  run(padded);
  std::memcpy(out.data(), padded.data(), out.size());
}

void add_multiple(std::uint8_t factor, ByteView row, ByteSpan out) {
  MIXCAST_CHECK(row.size() == out.size() && row.size() >= kMinRowBytes);
  if (factor == 0) return;
  gf_vect_mad(static_cast<int>(row.size()), 1, 0, input(kTables[factor].data()), input(row.data()),
              out.data());
}

}  // namespace mixcast::coding
