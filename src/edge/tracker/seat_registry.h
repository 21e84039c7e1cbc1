#pragma once

#include <map>

#include "base/token_bucket.h"
#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// A door repeats its claim this often. A dead door's seats are free after the lease.
inline constexpr Duration kSeatRenewal = 8s;
inline constexpr Duration kSeatLease = 20s;

// A page may be reloaded a few times in a row, and then once a minute.
inline bool take_handover(Instant now, TokenBucket& handovers) {
  return handovers.take(now, 1, 1 / to_seconds(1min), 5min);
}

// Who holds each ticket's seat, at any door of the event. Each of the link's trackers keeps one.
//
// A seat belongs to the first holder, until it has left every door. That holder may enter several doors, as a
// page does that tries its edges. But it may stay at only one of the mesh and one of HTTP: to stay at a
// second takes the place of the first. That is free, since viewers are moved. If the first door then claims
// the seat again, two people use it, and that counts as a handover.
//
// A page takes the HTTP stream beside the mesh now and then, and may have another address for each. But a
// stream that lasts at another site than a mesh viewer with video is a second person's, and is refused.
class SeatRegistry {
 public:
  struct Door {
    std::uint64_t id = 0;
    bool by_http = false;
  };

  // Whether the claim is granted.
  bool hear(Instant now, const Door& door, const SeatClaim& claim);
  // Looks at a share of the seats, in turn, and forgets those that are free.
  void sweep(Instant now, double share);

 private:
  struct Place {
    Door door;
    Instant until;
    bool stays = false;
    std::uint32_t site = 0;
  };
  struct Seat {
    std::uint64_t holder = 0;
    std::vector<Place> places;
    TokenBucket handovers;
    TokenBucket overlaps;  // Renewals of such a stream.
    // Who had the last pass, and from where.
    std::uint64_t pass_holder = 0;
    std::uint64_t pass_door = 0;

    // `returns` says that the door goes on serving after another has taken its place.
    [[nodiscard]] bool admits(Instant now, const Door& door, const SeatClaim& claim, bool returns);
    [[nodiscard]] bool admits_stream(Instant now, const SeatClaim& claim);
  };

  std::map<std::uint64_t, Seat> seats_;
  std::uint64_t sweep_cursor_ = 0;
};

}  // namespace mixcast::tracking
