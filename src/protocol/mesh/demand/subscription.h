#pragma once

#include "protocol/mesh/neighbors/neighborhood.h"
#include "protocol/mesh/segments/store.h"

namespace mixcast {

// A standing order that we have placed.
struct Placed {
  NeighborId supplier;
  wire::StandingOrder order;
  Instant placed;
  Duration promised{};                     // The age at which its supplier said the packets would arrive.
  SegmentId newest = 0;                    // That its supplier held then.
  std::optional<wire::Standing> standing;  // None until it is answered.
  wire::Path path;
  bool yields = false;
};

// Only the origin's grants have an empty path. Anyone else who sends one is taken for a root.
[[nodiscard]] wire::Grant believed_grant(wire::Grant grant, PeerId sender, PeerId origin);

// Whom to order a lane from if its supplier fails. See Succession.
struct Fallback {
  PeerId peer{};
  Instant until = kLongAgo;
  bool due = false;     // The supplier is leaving.
  bool pulses = false;  // So its silence shows sooner.
};

// Where one lane comes from, and how well it does.
//
// It changes hands without a gap or an overlap: the next order begins at a segment that is still to come, and
// once it is granted, the current one is told to end there.
class Subscription {
 public:
  enum class State {
    kSeeking,  // It has no supplier.
    kFlowing,
    kCutOff,  // The supplier says that the lane does not reach it either.
    kSilent,  // The supplier is overdue to say anything. Until another is found, it may yet come back.
  };

  void place(Instant now, const Neighbor& supplier, const wire::StandingOrder& order, Duration promised,
             Neighborhood& neighbors);
  // Asks the same supplier again, from this segment on.
  void renew(Instant now, SegmentId from, bool sealed, Neighborhood& neighbors);
  // Keeps the place, but takes nothing until that segment is born.
  void pause(Instant now, SegmentId resumed, Instant until, Neighborhood& neighbors);
  void cancel(Instant now, Neighborhood& neighbors);
  void handle_grant(Instant now, const Neighbor& from, const wire::Grant& grant, Neighborhood& neighbors);
  void set_fallback(const Fallback& fallback) { fallback_ = fallback; }
  void note_owed(Instant born) { owed_since_ = std::min(owed_since_, born); }
  void note_packet(Instant now, NeighborId from, const HeldSegment& segment);
  // Gives up on suppliers that are gone or do not answer.
  void tick(Instant now, Neighborhood& neighbors, const Store& store);
  void add_order(NeighborId to, wire::Bid bid, wire::Status& status) const;

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] Duration in_state_for(Instant now) const { return now - state_since_; }
  [[nodiscard]] bool paused(Instant now) const { return now < paused_until_; }
  [[nodiscard]] const std::optional<Placed>& current() const { return current_; }
  [[nodiscard]] const std::optional<Placed>& next() const { return next_; }
  [[nodiscard]] bool from_origin() const { return current_ && current_->path.empty(); }
  [[nodiscard]] bool changing() const { return next_.has_value(); }
  [[nodiscard]] bool awaits(NeighborId neighbor) const { return next_ && next_->supplier == neighbor; }
  [[nodiscard]] bool uses(NeighborId neighbor) const;
  // What was pushed before we withdrew an order may have lain in a queue since, and is still welcome.
  [[nodiscard]] bool expects(Instant now, NeighborId neighbor) const {
    return uses(neighbor) || (neighbor == former_ && now - withdrawn_ < tuning::kLongestHiccup);
  }
  // The order that should bring this segment's packets, if any.
  [[nodiscard]] const Placed* covering(SegmentId id) const;
  // At which the lane's packets arrive when all is well, or have been overdue while nothing comes. Our own
  // link's delays are left out.
  [[nodiscard]] Duration age(Instant now) const;
  [[nodiscard]] Duration usual_age() const { return age_; }
  [[nodiscard]] SegmentId last_segment() const { return last_segment_; }
  // The origin's receiver through which the lane's packets are coming, or 0.
  [[nodiscard]] std::uint16_t root(Instant now) const;
  // The supplier, if it has granted the lane, says that the lane flows, and has never sent a packet.
  [[nodiscard]] const Neighbor* liar(const Neighborhood& neighbors, const Store& store) const;
  [[nodiscard]] std::optional<PeerId> fallback(Instant now) const {
    return now < fallback_.until ? std::optional{fallback_.peer} : std::nullopt;
  }
  // Whether it is time to order from the fallback.
  [[nodiscard]] bool falling_back(Instant now) const {
    return fallback(now) && (state_ == State::kSilent || fallback_.due);
  }
  // Whether the last supplier was the origin, or was fed by it.
  [[nodiscard]] bool near_origin() const { return near_origin_; }

 private:
  void watch_supplier(Instant now, Neighborhood& neighbors, const Store& store);
  void enter(Instant now, State state);
  void take_over(Instant now, Neighborhood& neighbors);
  void withdraw(std::optional<Placed>& placed, Instant backoff_until, Neighborhood& neighbors);

  std::optional<Placed> ending_;
  std::optional<Placed> current_;
  std::optional<Placed> next_;
  NeighborId former_;
  Instant withdrawn_ = kLongAgo;
  Fallback fallback_;
  std::uint8_t serial_ = 0;
  Instant changed_ = kLongAgo;
  State state_ = State::kSeeking;
  Instant state_since_ = kLongAgo;
  Instant paused_until_ = kLongAgo;
  Instant rooted_ = kLongAgo;  // When the lane's root last changed.
  Instant last_packet_ = kLongAgo;
  Duration age_{};
  Duration own_delay_{};  // What our own link adds is no supplier's fault, and no other would do better.
  // The birth of the oldest segment that the lane has owed since its last packet.
  Instant owed_since_ = kNever;
  SegmentId last_segment_ = 0;
  bool near_origin_ = false;
};

}  // namespace mixcast
