#pragma once

#include <utility>

#include "origin/ingest/whip/h264_unpacker.h"
#include "origin/ingest/whip/lip_sync.h"
#include "origin/ingest/whip/rtcp.h"
#include "origin/ingest/whip/sdp.h"

namespace mixcast::ingest::whip {

// Turns a publisher's decrypted RTP into frames on one timeline, and says what RTCP it is to get. It has no
// I/O.
//
// Each track begins when its first packet comes. LipSync then moves it to its true place.
class Receiver {
 public:
  struct Frame {
    bool is_video = false;
    bool keyframe = false;
    Duration time{};
    Bytes bytes;  // H.264 in Annex B, or an Opus packet.
  };

  Receiver(Instant now, const Offer& offer);

  void handle_rtp(Instant now, ByteView bytes);
  void handle_rtcp(Instant now, ByteView bytes);
  // The first is a keyframe. With kNever, it waits for no more packets. It fails on B-frames.
  Result<std::vector<Frame>> poll_frames(Instant now);
  // One for each datagram. Call it every few milliseconds.
  [[nodiscard]] std::vector<Bytes> poll_feedback(Instant now);
  // Whether packets or pictures have been given up since the last call.
  [[nodiscard]] bool take_loss() { return std::exchange(has_loss_, false); }
  [[nodiscard]] bool is_in_mid_picture() const { return unpacker_.is_in_mid_picture(); }

 private:
  struct Track {
    LipSync::Track kind;
    Section section;
    std::int64_t rate = 0;
    RtpQueue queue;
    Reception reception;
    Duration start{};
    std::uint32_t timestamp = 0;            // The latest,
    std::int64_t ticks = 0;                 // and how far it is from the first.
    std::optional<std::uint64_t> reported;  // The clock of the latest report that LipSync has.

    [[nodiscard]] Duration time_of(std::uint32_t other) const;
    Duration advance_to(std::uint32_t next);
    std::optional<RtpPacket> poll(Instant now, bool& has_loss);
  };

  static void add(Instant now, Track& track, RtpPacket packet);
  void pass_on_report(Track& track);

  Instant began_;
  int transport_number_id_;
  bool takes_lone_feedback_;
  Track video_;
  Track audio_;
  H264Unpacker unpacker_;
  LipSync sync_;
  std::optional<std::uint64_t> first_report_;  // Its clock.
  Arrivals arrivals_;
  std::optional<Duration> last_picture_;
  Instant last_packet_;
  Instant last_keyframe_ = kLongAgo;
  Instant last_request_ = kLongAgo;
  Instant next_arrivals_ = kLongAgo;
  Instant next_report_ = kLongAgo;
  bool has_loss_ = false;
};

}  // namespace mixcast::ingest::whip
