#pragma once

#include <set>
#include <utility>

#include "base/result.h"
#include "origin/ingest/picture_joiner.h"
#include "origin/ingest/rtmp_chunks.h"
#include "origin/ingest/ts_muxer.h"

namespace mixcast::ingest {

// Turns RTMP's media, which are the bodies of FLV tags, into MPEG-TS: tracks of H.264, HEVC, AAC and MP3.
// FFmpeg would do it, but holds each frame until it has a later one of the other track (journal/player.md).
class FlvRemuxer {
 public:
  FlvRemuxer() = default;
  // One for each audio track, since RTMP has no field for them.
  explicit FlvRemuxer(std::vector<std::string> languages) : muxer_(std::move(languages)) {}

  // The packets for this one message. It fails on what it cannot carry. A malformed frame is left out.
  [[nodiscard]] Result<Bytes> remux(const RtmpMessage& message);
  // The packets of a picture that was still waiting for more.
  [[nodiscard]] Bytes finish();
  // How many frames it has left out since the last call.
  [[nodiscard]] int take_left_out() { return std::exchange(left_out_, 0); }
  // The name of a kind of data message, such as "onCuePoint", when the first is left out.
  [[nodiscard]] std::optional<std::string> take_dropped_data() { return std::exchange(dropped_data_, {}); }

 private:
  Result<> add(std::int64_t time_ms, const FlvPacket& packet);
  void drop_data(ByteView body);
  Result<> read_aac_config(std::uint8_t track, Reader in);
  void add_aac(std::uint8_t track, std::int64_t pts_ms, ByteView frame);

  TsMuxer muxer_;
  std::map<std::uint8_t, PictureJoiner> video_;
  std::map<std::uint8_t, std::uint64_t> adts_headers_;  // Less the frame's length.
  std::set<std::string> data_names_;
  std::optional<std::string> dropped_data_;
  int left_out_ = 0;
};

}  // namespace mixcast::ingest
