#pragma once

#include "origin/ingest/whip/rtp.h"

namespace mixcast::ingest::whip {

// Makes whole pictures of H.264's RTP packets (RFC 6184). At first, and after a loss, it waits for a
// keyframe.
class H264Unpacker {
 public:
  struct Picture {
    std::uint32_t timestamp = 0;
    bool keyframe = false;
    Bytes access_unit;  // Annex B, with a delimiter.
  };

  // In order.
  [[nodiscard]] std::vector<Picture> add(const RtpPacket& packet);
  [[nodiscard]] bool awaits_keyframe() const { return awaits_keyframe_; }

 private:
  // False if it is malformed.
  [[nodiscard]] bool unpack(ByteView payload);
  void add_nal(ByteView bytes);
  void finish(std::vector<Picture>& pictures);
  void break_off();

  Picture open_;
  Bytes fragments_;  // Of one NAL unit.
  bool has_slice_ = false;
  bool has_had_sps_ = false;
  bool awaits_keyframe_ = true;
};

}  // namespace mixcast::ingest::whip
