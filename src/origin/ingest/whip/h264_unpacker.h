#pragma once

#include <utility>

#include "origin/ingest/whip/rtp.h"

namespace mixcast::ingest::whip {

[[nodiscard]] bool carries_sps(ByteView payload);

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
  // Whether it has dropped a picture, or part of one, since the last call.
  [[nodiscard]] bool take_loss() { return std::exchange(has_loss_, false); }
  [[nodiscard]] bool is_in_mid_picture() const { return has_slice_ || !fragments_.empty(); }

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
  bool has_loss_ = false;
};

}  // namespace mixcast::ingest::whip
