#pragma once

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/bytes.h"

namespace mixcast {

inline constexpr std::size_t kTsPacketBytes = 188;
inline constexpr std::uint8_t kTsSyncByte = 0x47;
inline constexpr int kPatPid = 0;
inline constexpr std::int64_t kTsTicksPerSecond = 90'000;

// Timestamps have 33 bits, and wrap after 26 hours.
constexpr std::int64_t ticks_between(std::int64_t from, std::int64_t to) { return (to - from) << 31 >> 31; }

// The few fields of an MPEG-TS packet (ISO/IEC 13818-1) that decide where a segment begins.
class TsPacket {
 public:
  explicit TsPacket(ByteView bytes) : bytes_(bytes) { MIXCAST_CHECK(bytes.size() == kTsPacketBytes); }

  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] int pid() const { return (bytes_[1] & 0x1f) << 8 | bytes_[2]; }
  [[nodiscard]] bool starts_unit() const { return (bytes_[1] & 0x40) != 0; }
  [[nodiscard]] bool random_access() const { return adapted() && bytes_[4] > 0 && (bytes_[5] & 0x40) != 0; }
  [[nodiscard]] bool announces_break() const { return adapted() && bytes_[4] > 0 && (bytes_[5] & 0x80) != 0; }
  [[nodiscard]] int counter() const { return bytes_[3] & 15; }

  [[nodiscard]] ByteView payload() const {
    const std::size_t start = adapted() ? 5 + bytes_[4] : 4;
    return (bytes_[3] & 0x10) != 0 && start < kTsPacketBytes ? bytes_.subspan(start) : ByteView{};
  }

  // The stream id, if a PES packet begins here.
  [[nodiscard]] std::optional<int> pes_stream() const {
    const ByteView pes = payload();
    if (!starts_unit() || pes.size() < 4 || pes[0] != 0 || pes[1] != 0 || pes[2] != 1) return std::nullopt;
    return pes[3];
  }

  // The payload without any PES header.
  [[nodiscard]] ByteView elementary_bytes() const {
    const ByteView pes = payload();
    if (!pes_stream() || pes.size() < 9) return pes;
    return pes.subspan(std::min<std::size_t>(9 + pes[8], pes.size()));
  }

  // The time at which to decode the PES packet that begins here, if it has one. Unlike the presentation
  // time, it rises from frame to frame.
  [[nodiscard]] std::optional<std::int64_t> dts() const {
    const ByteView pes = payload();
    if (!pes_stream() || pes.size() < 19 || (pes[6] & 0xc0) != 0x80 || (pes[7] & 0x80) == 0)
      return std::nullopt;
    const ByteView time = pes.subspan((pes[7] & 0x40) != 0 ? 14 : 9);  // It is left out when the two agree.
    return std::int64_t{time[0] & 0x0e} << 29 | time[1] << 22 | (time[2] & 0xfe) << 14 | time[3] << 7 |
           time[4] >> 1;
  }

 private:
  [[nodiscard]] bool adapted() const { return (bytes_[3] & 0x20) != 0; }

  ByteView bytes_;
};

// The whole packets in `media`, into which they point.
inline auto ts_packets(ByteView media) {
  return std::views::iota(std::size_t{0}, media.size() / kTsPacketBytes) |
         std::views::transform([media](std::size_t index) {
           return TsPacket{media.subspan(index * kTsPacketBytes, kTsPacketBytes)};
         });
}

}  // namespace mixcast
