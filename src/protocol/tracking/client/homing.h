#pragma once

#include <deque>
#include <vector>

#include "base/random.h"
#include "protocol/tracking/client/tracker_session.h"

namespace mixcast::tracking {

// Which tracker a browser talks to. A channel costs a tracker far more than a native viewer does, so a
// browser keeps to one, its *home*, which tells the others about it.
//
// It tries another when its home falls silent, or when the stream stays away, since its home may be full or
// cut off from the origin. It leaves the old one only once the new one has answered.
//
// At an edge, a native viewer has a home too: its shard.
class Homing {
 public:
  using Sessions = std::vector<TrackerSession>;

  // Keeps the first of `sessions`, which the page has drawn and dialed already.
  Homing(Instant now, Sessions& sessions, Random random);

  // For a viewer whom a tracker has referred to an edge's shard. If one of the `rivals` answers sooner, it
  // goes there.
  void move_to(Instant now, Sessions& sessions, const Address& shard, std::span<const Address> rivals = {});
  // From a shard to the link's trackers.
  void go_back(Instant now, Sessions& sessions);
  [[nodiscard]] bool is_moving(Instant now) const;

  void note_request(Instant now, const TrackerSession& session);
  void note_reply(Instant now, Sessions& sessions, Address from);
  // Its home is a shard, however it came there. If that falls silent, the backup is tried first.
  void note_shard(const Address& shard, const std::optional<Address>& backup);
  void note_fed(Instant now);
  void try_another(Instant now, Sessions& sessions);
  void handle_wakeup(Instant now, Sessions& sessions);
  [[nodiscard]] Instant next_wakeup() const { return std::min(repeat_at_, starved_at_); }

 private:
  void put_backup_first(const Sessions& sessions);
  void set_aside(const Address& tracker);
  void starve_after(Instant now, Duration patience);

  Random random_;
  std::deque<Address> others_;    // In the order in which they will be tried.
  std::vector<Address> shards_;   // Among the sessions. Only a referral leads back to one.
  std::vector<Address> offered_;  // Those of the last referral.
  std::optional<Address> backup_;
  Instant repeat_at_ = kNever;
  int repeats_ = 0;           // Since the last answer.
  Instant tried_ = kLongAgo;  // The newest of the sessions.
  Instant referred_ = kLongAgo;
  Duration patience_{};
  Instant starved_at_;
};

}  // namespace mixcast::tracking
