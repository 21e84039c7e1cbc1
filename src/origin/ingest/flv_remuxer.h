#pragma once

#include <utility>

#include "base/result.h"
#include "origin/ingest/rtmp_chunks.h"
#include "origin/ingest/ts_muxer.h"

namespace mixcast::ingest {

// Turns RTMP's media, which are the bodies of FLV tags, into MPEG-TS: H.264, with AAC or MP3. FFmpeg would do
// it, but holds each frame until it has a later one of the other track (journal/player.md).
class FlvRemuxer {
 public:
  // The packets for this one message. It fails on what it cannot carry. A malformed frame is left out.
  [[nodiscard]] Result<Bytes> remux(const RtmpMessage& message);
  // How many frames it has left out since the last call.
  [[nodiscard]] int take_left_out() { return std::exchange(left_out_, 0); }

 private:
  Result<> add_video(std::int64_t dts_ms, Reader in);
  Result<> add_sound(std::int64_t pts_ms, Reader in);
  void read_avc_config(Reader in);
  [[nodiscard]] std::optional<Bytes> access_unit(Reader in, bool keyframe) const;
  Result<> read_aac_config(Reader in);
  void add_aac(std::int64_t pts_ms, ByteView frame);

  TsMuxer muxer_;
  std::size_t length_bytes_ = 4;              // Before each NAL unit.
  Bytes parameter_sets_;                      // Annex B.
  std::optional<std::uint64_t> adts_header_;  // Less the frame's length.
  int left_out_ = 0;
};

}  // namespace mixcast::ingest
