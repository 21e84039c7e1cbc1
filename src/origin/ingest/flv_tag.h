#pragma once

#include <vector>

#include "base/result.h"
#include "origin/ingest/ts_muxer.h"

// The bodies of FLV's audio and video tags: annex E of Adobe's FLV specification 10.1, and Enhanced RTMP v2.
namespace mixcast::ingest {

// What one tag holds for one track.
struct FlvPacket {
  enum class Kind : std::uint8_t { kConfig, kFrame, kMalformed };

  Kind kind = Kind::kMalformed;
  TsMuxer::Codec codec{};
  std::uint8_t track = 0;
  bool keyframe = false;
  std::int32_t reorder_ms = 0;  // The PTS less the DTS.
  ByteView data;                // A view of the tag's body.
};

// Both fail on a codec that cannot be carried, and name it.
Result<std::vector<FlvPacket>> parse_video_tag(ByteView body);
Result<std::vector<FlvPacket>> parse_audio_tag(ByteView body);

}  // namespace mixcast::ingest
