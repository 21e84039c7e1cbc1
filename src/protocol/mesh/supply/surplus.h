#pragma once

#include <optional>

#include "base/segment.h"
#include "protocol/mesh/segments/burst.h"
#include "protocol/tracking/presence.h"

namespace mixcast {

// How the origin spends the upload that the audience has beyond the stream. A viewer cannot tell whether
// there is any. The origin can, from the trackers' census, and signs its choice into every segment.
//
// *Headroom.* A keyframe passes a lane at the pace of its fullest uplink, so it helps only if all hosts book
// less at once. That makes the trees deeper, so the headroom follows the length of the stream's bursts.
//
// *Hedging.* Relays bridge late lanes, and viewers order repairs early. Only the lab's `--spares` adds
// spares too. A spare packet hides one loss, or one broken lane, without a round trip. It goes to the
// segments that can least afford one: a keyframe and those that queue behind it. It also lengthens that
// queue, so a stream with long bursts gets none. Nor does an audience on jittery lines, whose lateness is no
// loss.
class Surplus {
 public:
  // For each segment. `lanes` is what all lanes together take of an uplink.
  void update(Instant now, const Burst& burst, Rate lanes, const std::optional<AudienceSummary>& audience);
  // Whether the segment gets a spare.
  [[nodiscard]] bool take_spare(const Burst& burst, int blocks);

  [[nodiscard]] Headroom headroom() const { return {static_cast<std::uint8_t>(steps_), hedging_}; }

 private:
  Instant updated_ = kNever;
  Duration peak_burst_{};
  double steps_ = 0;
  bool hedging_ = false;
  bool spending_ = false;  // From a burst on, until the spares that were saved up are gone.
  double spares_ = 0;      // That may be dealt now.
};

}  // namespace mixcast
