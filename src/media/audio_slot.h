#pragma once

#include "media/program.h"

namespace mixcast {

// RTMP shows that a stream has audio only with its first frame, and some HLS players stop when a track is
// added. So while a stream that came by RTMP has no audio, this lists the AAC track that it would get.
// SilenceFiller then fills that. Any other stream passes unchanged.
class AudioSlot {
 public:
  // Each segment, in order.
  [[nodiscard]] Bytes pass(Bytes media);

 private:
  ProgramTables tables_;
};

}  // namespace mixcast
