#pragma once

#include "protocol/mesh/viewer.h"
#include "protocol/webrtc/switchboard.h"

namespace mixcast {

// Tells an edge's death from a pause of the encoder. In both, video stops while the neighbors still answer.
// But only after a death should a whole shard turn to the HTTP stream. So when video stops, it pings the
// edge.
class EdgeWatch {
 public:
  void note_datagram(Instant now, std::size_t bytes) {
    if (bytes >= kLeastVideoBytes) suspect_at_ = now + kDry;
  }

  // At least every 50 ms.
  void tick(Instant now, const Viewer& viewer, browser::Switchboard& switchboard) {
    const auto edge = viewer.trackers().edge();
    if (now < suspect_at_ || !edge) return;
    if (switchboard.probe(now, edge->address) > suspect_at_) {
      suspect_at_ = kNever;
    } else if (now - suspect_at_ > patience(viewer)) {
      suspect_at_ = kNever;
      lost_at_ = now;
    }
  }

  [[nodiscard]] bool is_lost(Instant now) const { return now - lost_at_ < kRejoining; }

 private:
  static constexpr std::size_t kLeastVideoBytes = 600;
  static constexpr Duration kDry = 150ms;
  static constexpr Duration kMargin = 200ms;  // For a second ping.
  static constexpr Duration kLongestRoundTrip = 400ms;
  static constexpr Duration kRejoining = 4s;
  // Three to the first byte of a stream, and five for TCP to bring what the viewer holds already.
  static constexpr int kTripsOfOpening = 8;

  // The shard may go on from a second edge, which gets half of the buffer for that. The other half is the
  // stream's, and more on a long path.
  static Duration patience(const Viewer& viewer) {
    const Duration round_trip = std::min(viewer.trackers().last_round_trip(), kLongestRoundTrip);
    const Duration in_hand = viewer.playback().delay() - viewer.store().decode_age() - kDry;
    return std::max(round_trip + kMargin, in_hand - std::max(in_hand / 2, kTripsOfOpening * round_trip));
  }

  Instant suspect_at_ = kNever;
  Instant lost_at_ = kLongAgo;
};

}  // namespace mixcast
