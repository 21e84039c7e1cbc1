#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/units.h"
#include "media/ts_packet.h"

namespace mixcast {

// One picture in a stream, with the tables before it and the sound after it. Positions count the stream's
// bytes.
struct VideoFrame {
  std::int64_t dts = 0;  // In ticks of 90 kHz. It does not wrap.
  Duration born{};       // Since the epoch of the caller's clock.
  // Digests of the coded picture and sound, without what a muxer puts around them.
  std::uint64_t picture = 0;
  std::uint64_t sound = 0;
  std::uint64_t opening = 0;  // Of the picture's first bytes, which an incomplete one has too.

  std::int64_t begin = 0;
  std::int64_t video_begin = 0;
  std::int64_t video_end = 0;
  std::int64_t end = 0;
  bool ends_in_tables = false;  // Those of a next frame, whose picture has not come.
};

// The id in the PAT of a stream that was made here from RTMP. Its timestamps count from the start of one
// connection, and so say nothing about another server's.
inline constexpr std::uint16_t kRemuxedStreamId = 0x6d78;

// Frames whose timestamps rise without a break. The last one may be incomplete.
using Take = std::span<const VideoFrame>;

// Finds the frames in MPEG-TS that may begin and end at any packet.
class FrameIndex {
 public:
  // `keyframe` as in a Cut.
  void add(ByteView media, Duration born, bool keyframe);
  // Forgets the frames that end before `position`.
  void forget_before(std::int64_t position);
  void shift_births(Duration by);

  // Oldest first. They are valid until the index changes.
  [[nodiscard]] std::vector<Take> takes() const;
  [[nodiscard]] std::span<const VideoFrame> frames() const { return frames_; }
  // Whether a frame that begins there or later is at least one frame too far from the one before. Only a
  // steady frame rate can show that. An encoder that drops frames by itself looks the same.
  [[nodiscard]] bool skips_from(std::int64_t position) const;
  [[nodiscard]] std::int64_t size() const { return size_; }
  [[nodiscard]] bool is_remuxed() const { return remuxed_; }

 private:
  void add_packet(const TsPacket& packet, std::int64_t position, Duration born);
  void begin_frame(std::int64_t dts, ByteView picture, std::int64_t position, Duration born);

  std::vector<VideoFrame> frames_;
  std::int64_t size_ = 0;
  bool remuxed_ = false;
  std::optional<int> video_pid_;
  std::optional<std::int64_t> tables_;  // Where the first PAT since the last video packet is.
};

}  // namespace mixcast
