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
// MPEG audio of layer II or III (ISO/IEC 11172-3 and 13818-3).
[[nodiscard]] AudioFrameHeader read_mpeg_header(ByteView bytes);
// The whole frames with which a PES packet's payload begins, if it is MPEG audio, AC-3, E-AC-3, DTS or LATM.
// One that is followed by anything but a header does not count, since bytes may be missing inside it. Frames
// of LATM get the samples and the rate of `latm`, which may be 0.
[[nodiscard]] std::vector<AudioFrameHeader> whole_frames_in(ByteView payload,
                                                            const AudioFrameHeader& latm = {});
// Only some frames of LATM tell those.
[[nodiscard]] std::optional<AudioFrameHeader> latm_config_in(ByteView payload);

}  // namespace mixcast
