#pragma once

#include "base/token_bucket.h"

namespace mixcast {

// What one neighbor may draw from our uplink beyond its standing orders, so that neither greed nor a choked
// downlink can take what others need.
class Allowance {
 public:
  // Repair and backlog may take the whole uplink for a second, but in the long run only a third of it.
  [[nodiscard]] bool take_extra(Instant now, Duration uplink_time) {
    return extras_.take(now, to_seconds(uplink_time), kExtraShare, from_seconds(1 / kExtraShare));
  }

  // A *hog* keeps asking for more repairs than losses explain.
  void note_asked(Instant now, int packets) {
    if (!asked_.take(now, packets, kUsualRepairs, kRepairBurst)) hog_until_ = now + kRepairBurst;
  }
  [[nodiscard]] bool is_hog(Instant now) const { return now < hog_until_; }

  // A retry budget, as in gRPC: each fresh packet earns a part of one replacement. A line that loses more
  // than that is full, and replacements would only make it worse.
  void note_fresh_packet() { replacements_ = std::min(replacements_ + kReplacedShare, kLongestBurst); }
  [[nodiscard]] bool take_replacement(Instant now) {
    if (replacements_ < 1) {
      paced_until_ = now + kPacedFor;
      return false;
    }
    --replacements_;
    return true;
  }
  // Its buffer cannot hold our bursts, so for a while it gets little more than the stream's pace. The packet
  // carries so much of the stream.
  [[nodiscard]] bool take_turn(Instant now, Duration stream_time) {
    return now >= paced_until_ ||
           pace_.take(now, to_seconds(stream_time), kPace, std::max(kPacedBurst, 2 * stream_time));
  }

 private:
  static constexpr double kExtraShare = 1.0 / 3;
  static constexpr double kUsualRepairs = 16;  // Packets a second.
  static constexpr Duration kRepairBurst = 4s;
  static constexpr double kReplacedShare = 0.25;
  static constexpr double kLongestBurst = 16;
  static constexpr Duration kPacedFor = 5s;
  static constexpr Duration kPacedBurst = 30ms;
  static constexpr double kPace = 1.5;

  TokenBucket extras_;
  TokenBucket asked_;
  TokenBucket pace_;
  Instant hog_until_ = kLongAgo;
  Instant paced_until_ = kLongAgo;
  double replacements_ = kLongestBurst / 4;
};

}  // namespace mixcast
