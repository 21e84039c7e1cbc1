// A part of messages.cpp: how each kind of field is written and read.
#pragma once

#include <cmath>

#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// Times take 56 bits, so that no sum of a few of them overflows.
constexpr std::uint64_t kTimeLimit = std::uint64_t{1} << 56;

// Each layout is written once, as a function that both an Encoder and a Decoder can walk.
template <typename Io, typename T>
using Field = std::conditional_t<Io::kWrites, const T, T>;

class Encoder {
 public:
  static constexpr bool kWrites = true;
  explicit Encoder(ByteSpan buffer) : out_(buffer) {}

  void u8(int value) { out_.u8(std::clamp(value, 0, 0xff)); }
  void u16(std::uint16_t value) { out_.u16(value); }
  void u32(std::int64_t value) { out_.u32(std::clamp<std::int64_t>(value, 0, 0xffff'ffff)); }
  void u48(std::int64_t value) { out_.u48(value); }
  void u64(auto value) { out_.u64(static_cast<std::uint64_t>(value)); }
  void choice(auto value, auto /*last*/) { out_.u8(static_cast<std::uint8_t>(value)); }
  void millis(Duration value) { out_.u16(std::clamp<std::int64_t>(value / 1ms, 0, 0xffff)); }
  void tenths(Duration value) { u32(value / 100ms); }
  void percent(double value) { out_.u16(std::clamp<std::int64_t>(std::llround(100 * value), 0, 0xffff)); }
  // These wrap around.
  void counter(std::int64_t value) { out_.u48(value); }
  void counter(std::uint64_t value) { out_.u32(value); }
  void short_counter(std::int64_t value) { out_.u32(value); }
  void kbps(Rate value) { u32(value.bits_per_second / 1000); }
  void share(double value) { out_.u16(std::lround((value > 0 ? std::min(value, 1.0) : 0) * 0xffff)); }
  void time(EventTime value) { u64(value.time_since_epoch().count()); }
  void address(const Address& value) { out_.address(value); }
  void bytes(ByteView value) { out_.bytes(value); }
  void beacon(const Beacon& value) { write_beacon(out_, value); }
  void rung(const RungInfo& value) {
    out_.u16(value.height);
    out_.u8(value.name.size());
    for (const char letter : value.name) out_.u8(letter);
  }
  // One byte, with a bit for each bool, or for each optional part that is present.
  void flags(const auto&... flag) {
    int bits = 0;
    int place = 0;
    ((bits |= (flag ? 1 : 0) << place++), ...);
    out_.u8(bits);
  }
  // Unless one is set, the datagram ends here. So an event without a safety net spends nothing on one.
  void last_flags(const auto&... flag) {
    if ((flag || ...)) flags(flag...);
  }
  void count(const auto& list, std::size_t limit) {
    MIXCAST_CHECK(list.size() <= limit);
    out_.u8(list.size());
  }
  void sized(const auto& value, std::size_t limit) {
    MIXCAST_CHECK(value.size() <= limit);
    out_.u16(value.size());
    std::copy(value.begin(), value.end(), out_.reserve(value.size()).begin());
  }
  void pad() { std::ranges::fill(out_.reserve(std::max(kPaddedBytes, out_.size()) - out_.size()), 0); }

  [[nodiscard]] ByteView written() const { return out_.written(); }

 private:
  Writer out_;
};

class Decoder {
 public:
  static constexpr bool kWrites = false;
  explicit Decoder(ByteView datagram) : in_(datagram), size_(datagram.size()) {}

  void u8(int& value) { value = in_.u8(); }
  void u16(std::uint16_t& value) { value = in_.u16(); }
  void u32(std::uint32_t& value) { value = in_.u32(); }
  void u32(int& value) { value = static_cast<int>(in_.u32() & 0x7fff'ffff); }
  void u48(std::int64_t& value) { value = in_.u48(); }
  template <typename T>
  void u64(T& value) {
    value = T{in_.u64()};
  }
  template <typename T>
  void choice(T& value, T last) {
    value = T{in_.u8()};
    require(value <= last);
  }
  void millis(Duration& value) { value = in_.u16() * 1ms; }
  void tenths(Duration& value) { value = std::int64_t{in_.u32()} * 100ms; }
  void percent(double& value) { value = in_.u16() / 100.0; }
  void counter(std::int64_t& value) { value = in_.u48(); }
  void counter(std::uint64_t& value) { value = in_.u32(); }
  void short_counter(std::int64_t& value) { value = in_.u32(); }
  void kbps(Rate& value) { value = {std::int64_t{in_.u32()} * 1000}; }
  void share(double& value) { value = in_.u16() / double{0xffff}; }
  void time(EventTime& value) {
    const std::uint64_t micros = in_.u64();
    require(micros < kTimeLimit);
    value = EventTime{Duration{micros}};
  }
  void address(Address& value) { value = in_.address(); }
  void bytes(ByteSpan value) { in_.copy_to(value); }
  void beacon(Beacon& value) { value = read_beacon(in_); }
  void rung(RungInfo& value) {
    value.height = in_.u16();
    const ByteView name = in_.bytes(in_.u8());
    value.name.assign(name.begin(), name.end());
    require(is_rung_name(value.name));
  }
  void flags(auto&... flag) {
    int bits = in_.u8();
    ((set(flag, bits & 1), bits >>= 1), ...);
    require(bits == 0);
  }
  void last_flags(auto&... flag) {
    if (in_.remaining() == 0) return;
    flags(flag...);
    require((static_cast<bool>(flag) || ...));
  }
  void count(auto& list, std::size_t limit) {
    const std::size_t size = in_.u8();
    require(size <= limit);
    list.resize(std::min(size, limit));
  }
  void sized(auto& value, std::size_t limit) {
    const ByteView read = in_.bytes(in_.u16());
    require(read.size() <= limit);
    value.assign(read.begin(), read.end());
  }
  void pad() {
    require(size_ == std::max(kPaddedBytes, size_ - in_.remaining()));
    in_.bytes(in_.remaining());
  }

  [[nodiscard]] bool complete() const { return in_.ok() && in_.remaining() == 0; }

 private:
  static void set(bool& flag, bool on) { flag = on; }
  template <typename T>
  static void set(std::optional<T>& part, bool on) {
    if (on) part.emplace();
  }
  void require(bool condition) {
    if (!condition) in_.reject();
  }

  Reader in_;
  std::size_t size_;
};

}  // namespace mixcast::tracking
