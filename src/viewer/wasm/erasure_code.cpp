// The four functions of ISA-L that protocol/coding/field.cpp calls, on WebAssembly's vectors.
#include <isa-l/erasure_code.h>
#include <wasm_simd128.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace {

constexpr int kPolynomial = 0x11d;
constexpr int kVector = 16;

constexpr std::uint8_t multiply(int a, int b) {
  int product = 0;
  for (; b != 0; b >>= 1, a = (a << 1) ^ (a & 0x80 ? kPolynomial : 0)) product ^= b & 1 ? a : 0;
  return product;
}

// A table holds a factor's products with every low half of a byte, then with every high half.
v128_t times(const std::uint8_t* table, const std::uint8_t* bytes) {
  const v128_t in = wasm_v128_load(bytes);
  return wasm_i8x16_swizzle(wasm_v128_load(table), in & wasm_i8x16_splat(0x0f)) ^
         wasm_i8x16_swizzle(wasm_v128_load(table + kVector), wasm_u8x16_shr(in, 4));
}

}  // namespace

unsigned char gf_inv(unsigned char value) {
  static constexpr auto kInverses = [] {
    std::array<std::uint8_t, 256> inverses{};
    // Powers of 2 and of its inverse.
    for (int i = 0, up = 1, down = 1; i < 255; ++i, up = multiply(up, 2), down = multiply(down, 0x8e))
      inverses[up] = down;
    return inverses;
  }();
  return kInverses[value];
}

void gf_vect_mul_init(unsigned char factor, unsigned char* table) {
  for (int half = 0; half < kVector; ++half) {
    table[half] = multiply(factor, half);
    table[kVector + half] = multiply(factor, half << 4);
  }
}

// The last vector overlaps the one before it. It is computed first, since `out` may be one of the rows.
void gf_vect_dot_prod(int size, int count, unsigned char* tables, unsigned char** rows, unsigned char* out) {
  const auto sum_at = [&](int at) {
    v128_t sum = wasm_i8x16_splat(0);
    for (int i = 0; i < count; ++i) sum ^= times(tables + 2 * kVector * i, rows[i] + at);
    return sum;
  };
  const v128_t last = sum_at(size - kVector);
  for (int at = 0; at + kVector < size; at += kVector) wasm_v128_store(out + at, sum_at(at));
  wasm_v128_store(out + size - kVector, last);
}

void gf_vect_mad(int size, int /*count*/, int index, unsigned char* tables, unsigned char* row,
                 unsigned char* out) {
  const auto sum_at = [&](int at) {
    return wasm_v128_load(out + at) ^ times(tables + 2 * kVector * index, row + at);
  };
  const v128_t last = sum_at(size - kVector);
  for (int at = 0; at + kVector < size; at += kVector) wasm_v128_store(out + at, sum_at(at));
  wasm_v128_store(out + size - kVector, last);
}
