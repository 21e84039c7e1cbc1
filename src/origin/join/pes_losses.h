#pragma once

#include "media/continuity.h"

namespace mixcast::joiner {

inline constexpr std::size_t kPesPrefixBytes = 6;  // Up to its length.

// As the last TS packet of a PES packet is, but for one in 184.
inline bool is_stuffed(const TsPacket& packet) {
  const ByteView field = packet.bytes().first(kTsPacketBytes - packet.payload().size()).subspan(4);
  constexpr std::size_t kWithClock = 8;
  return field.size() == 1 || (field.size() == 2 && field[1] == 0) ||
         (field.size() > 2 && field.back() == 0xff && (field.size() > kWithClock || (field[1] & 0x10) == 0));
}

// Finds lost TS packets in one track, from its first PES packet on. The continuity counter misses a loss of
// 15 or 16, which is just what FFmpeg puts in a PES packet of audio. Its stated length still shows most of
// those.
class PesLosses {
 public:
  // For each packet with payload.
  [[nodiscard]] bool follows_loss(const TsPacket& packet) {
    begun_ = begun_ || packet.pes_stream();
    if (!begun_ || repeats_.is_repeat(packet)) return false;
    const ByteView payload = packet.payload();
    const bool lost = continuity_.follows_gap(packet) || (owed_ && is_torn_by(packet));
    if (lost) owed_.reset();
    if (packet.starts_unit()) {
      const std::size_t length = packet.dts() ? payload[4] << 8 | payload[5] : 0;
      owed_ = length != 0 ? std::optional{kPesPrefixBytes + length} : std::nullopt;
    }
    if (owed_) *owed_ -= std::min(*owed_, payload.size());
    return lost;
  }

 private:
  // Some muxers fill the last packet up behind the audio.
  [[nodiscard]] bool is_torn_by(const TsPacket& packet) const {
    const ByteView excess = packet.payload().subspan(std::min(*owed_, packet.payload().size()));
    return packet.starts_unit() ? *owed_ > 0
                                : std::ranges::any_of(excess, [](int byte) { return byte != 0xff; });
  }

  Continuity continuity_;
  Repeats repeats_;
  std::optional<std::size_t> owed_;
  bool begun_ = false;
};

}  // namespace mixcast::joiner
