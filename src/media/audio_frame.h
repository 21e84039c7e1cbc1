#pragma once

#include "media/ts_packet.h"

namespace mixcast {

// What the first bytes of an audio frame say.
struct AudioFrameHeader {
  enum class State { kInvalid, kIncomplete, kValid };

  State state = State::kInvalid;
  std::size_t size = 0;  // With the header.
  int samples = 0;
  int sample_rate = 0;

  // How long a valid frame lasts.
  [[nodiscard]] std::int64_t ticks() const {
    return (samples * kTsTicksPerSecond + sample_rate / 2) / sample_rate;
  }
};

// AAC behind an ADTS header (ISO/IEC 13818-7).
[[nodiscard]] AudioFrameHeader read_adts_header(ByteView bytes);
// An Opus packet (RFC 6716) behind the control header that it has in MPEG-TS.
[[nodiscard]] AudioFrameHeader read_opus_header(ByteView bytes);

}  // namespace mixcast
