#pragma once

#include <optional>

#include "media/parameter_sets.h"
#include "origin/ingest/flv_tag.h"

namespace mixcast::ingest {

// Makes access units of one RTMP video track's messages. Some encoders give an SEI, a parameter set or each
// slice a message of its own. Every keyframe gets the newest parameter sets, since playback may start at any.
//
// Nothing marks a picture's last message. So pictures leave at once until one proves to have had more, and
// from then on each waits for the next to begin.
class PictureJoiner {
 public:
  // False if the packet is malformed, and is left out.
  [[nodiscard]] bool add(std::int64_t dts_ms, const FlvPacket& packet, TsMuxer& out);
  void flush(TsMuxer& out);

 private:
  bool read_config(const FlvPacket& packet);
  void begin_picture(const TsMuxer::Picture& picture, TsMuxer& out);
  void continue_picture(TsMuxer& out);

  std::uint8_t track_ = 0;
  bool hevc_ = false;
  std::size_t length_bytes_ = 4;  // Before each NAL unit.
  ParameterSets sets_;
  bool sets_due_ = false;  // A sequence header has come since the last picture.
  // NAL units that are not in a picture yet, in Annex B: all, and all that `sets_` does not have.
  Bytes waiting_;
  Bytes waiting_without_sets_;
  std::optional<TsMuxer::Picture> picture_;  // The latest.
  Bytes unsent_;                             // Of that picture.
  bool splits_pictures_ = false;
};

}  // namespace mixcast::ingest
