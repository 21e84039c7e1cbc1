#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/ids.h"

namespace mixcast {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using ByteSpan = std::span<std::uint8_t>;

// GCC 12's std::ranges::copy moves const bytes one at a time.
inline void copy_bytes(ByteView from, ByteSpan to) { std::copy(from.begin(), from.end(), to.begin()); }

// In an address's first byte, beside its family.
inline constexpr int kBrowserBit = 0x80;

// Writes little-endian fields. The caller has made sure that they fit.
class Writer {
 public:
  explicit Writer(ByteSpan buffer) : buffer_(buffer) {}

  void u8(std::uint64_t value) { integer<1>(value); }
  void u16(std::uint64_t value) { integer<2>(value); }
  void u32(std::uint64_t value) { integer<4>(value); }
  void u48(std::uint64_t value) { integer<6>(value); }
  void u64(std::uint64_t value) { integer<8>(value); }
  void bytes(ByteView data) { copy_bytes(data, reserve(data.size())); }
  void address(const Address& value) {
    u8((value.is_v4() ? 4 : 6) | (value.browser ? kBrowserBit : 0));
    bytes(ByteView{value.ip}.last(value.is_v4() ? 4 : 16));
    u16(value.port);
  }
  void contact(const Contact& value) {
    address(value.address);
    u64(static_cast<std::uint64_t>(value.id));
  }
  // The next `count` bytes, for the caller to fill.
  ByteSpan reserve(std::size_t count) {
    MIXCAST_CHECK(count <= room());
    size_ += count;
    return buffer_.subspan(size_ - count, count);
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t room() const { return buffer_.size() - size_; }
  [[nodiscard]] ByteSpan written() const { return buffer_.first(size_); }

 private:
  template <int kWidth>
  void integer(std::uint64_t value) {
    const ByteSpan out = reserve(kWidth);
#pragma GCC unroll 8
    for (int i = 0; i < kWidth; ++i) out[i] = static_cast<std::uint8_t>(value >> (8 * i));
  }

  ByteSpan buffer_;
  std::size_t size_ = 0;
};

// Reads what Writer wrote. Past the end it yields zeros and empty views, so a parser checks ok() once, last.
class Reader {
 public:
  explicit Reader(ByteView data) : rest_(data) {}

  std::uint8_t u8() { return static_cast<std::uint8_t>(integer<1>()); }
  std::uint16_t u16() { return static_cast<std::uint16_t>(integer<2>()); }
  std::uint32_t u32() { return static_cast<std::uint32_t>(integer<4>()); }
  std::int64_t u48() { return static_cast<std::int64_t>(integer<6>()); }
  std::uint64_t u64() { return integer<8>(); }
  ByteView bytes(std::size_t count) {
    if (count > rest_.size()) {
      reject();
      return {};
    }
    const ByteView taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }
  void copy_to(ByteSpan out) { copy_bytes(bytes(out.size()), out); }
  Address address() {
    const int first = u8();
    const int family = first & ~kBrowserBit;
    if (family != 4 && family != 6) reject();
    Address value = Address::v4(0, 0);
    copy_to(ByteSpan{value.ip}.last(family == 4 ? 4 : 16));
    value.port = u16();
    value.browser = first != family;
    return value;
  }
  Contact contact() { return {.address = address(), .id = PeerId{u64()}}; }

  void reject() {
    ok_ = false;
    rest_ = {};
  }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] std::size_t remaining() const { return rest_.size(); }

 private:
  template <int kWidth>
  std::uint64_t integer() {
    const ByteView in = bytes(kWidth);
    if (in.empty()) return 0;
    std::uint64_t value = 0;
#pragma GCC unroll 8
    for (int i = 0; i < kWidth; ++i) value |= std::uint64_t{in[i]} << (8 * i);
    return value;
  }

  ByteView rest_;
  bool ok_ = true;
};

}  // namespace mixcast
