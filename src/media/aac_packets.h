#pragma once

#include <map>
#include <vector>

#include "media/ts_packet.h"

// AAC with ADTS headers in MPEG-TS. A muxer gathers as many frames in a PES packet as it likes, and writes
// that among the pictures when it likes. So two muxers are not equally far with the sound at one picture.
namespace mixcast {

struct AacFrame {
  std::int64_t pts = 0;
  std::int64_t ticks = 0;  // How long it lasts.
  Bytes bytes;

  // How long after this one's end the other begins, if that one's timestamps are later by `offset`.
  [[nodiscard]] std::int64_t gap_to(const AacFrame& other, std::int64_t offset) const {
    return ticks_between(pts + ticks + offset, other.pts);
  }
  [[nodiscard]] bool is_same(const AacFrame& other, std::int64_t offset) const {
    return 2 * std::abs(ticks_between(pts + offset, other.pts)) < ticks && bytes == other.bytes;
  }
};

// One PES packet, with all on its PID until the next.
struct AacPacket {
  std::vector<TsPacket> packets;

  // Whether it has just the length that its header states, and is filled with frames.
  [[nodiscard]] bool is_whole() const;
  // Those that are complete in its first TS packets.
  [[nodiscard]] std::vector<AacFrame> frames(std::size_t count = SIZE_MAX) const;
  // The TS packets of one like it with only these frames, which must be some of its own, and consecutive.
  [[nodiscard]] Bytes with_only(std::span<const AacFrame> frames) const;
};

// By PID. They point into `media`.
[[nodiscard]] std::map<int, std::vector<AacPacket>> find_aac(ByteView media);

// For a splice at the picture with which both streams end: the TS packets of `ours` with sound that `theirs`
// lacks. They are whole PES packets, of which the last may go on, so they may also repeat some. Nothing if
// the two are equally far, if one muxer may have made both, or if packets of that sound were lost.
[[nodiscard]] Bytes sound_ahead(ByteView theirs, ByteView ours);

}  // namespace mixcast
