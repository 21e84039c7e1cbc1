#pragma once

#include "protocol/mesh/swarm.h"

namespace mixcast {

// A viewer's way into another rung, while it goes on playing the old one. It owns the new rung's swarm until
// playback has gone over, and a move that is withdrawn is not seen.
class Move {
 public:
  enum class Style {
    // All lanes of both rungs flow for a while.
    kOverlap,
    // The same, but lanes are added one at a time, so that a downlink that is too narrow fills slowly.
    kProbe,
    // For a downlink that carries either rung, but not both. One new lane flows until a switch point, the
    // *cut*.
    // There the old rung's lanes end and the others begin.
    kCutOver,
  };
  enum class Progress { kApproaching, kReady, kFailed };

  Move(Instant now, std::unique_ptr<Swarm> swarm, SwitchReason reason, Style style);

  // Call it once a tick. When it is ready, playback should go over at the next switch point.
  [[nodiscard]] Progress advance(Instant now, const Playback& playback);
  // The old rung overfills the downlink. Its lanes end now, and repairs bring the rest up to that switch
  // point.
  void flee_at(Instant cut) {
    cut_ = cut;
    flees_ = true;
  }
  [[nodiscard]] bool flees() const { return flees_; }
  // What the new swarm orders, and what the old one still does.
  void limit(Instant now, Situation& situation) const;
  void limit_old(const Store& old, Situation& situation) const;

  [[nodiscard]] Swarm& swarm() const { return *swarm_; }
  [[nodiscard]] std::unique_ptr<Swarm> release() { return std::move(swarm_); }
  [[nodiscard]] SwitchReason reason() const { return reason_; }
  [[nodiscard]] Style style() const { return style_; }
  // Its birth, or kNever.
  [[nodiscard]] Instant cut() const { return cut_; }
  // The part of the uplink and the seats that it may claim against the old rung. A rung has few free places,
  // so a viewer that gave nothing there until it had switched would seldom get in.
  [[nodiscard]] double claim(Instant now) const;

 private:
  [[nodiscard]] Instant find_cut(Instant now, const Playback& playback) const;
  [[nodiscard]] Progress advance_cut_over(Instant now, const Playback& playback);
  [[nodiscard]] Instant wanted_since(Instant now, Duration delay) const;
  [[nodiscard]] bool flows(Instant now, Duration delay) const;

  std::unique_ptr<Swarm> swarm_;
  SwitchReason reason_;
  Style style_;
  wire::Lane first_lane_;
  Instant began_;
  Instant met_;       // When it first had a neighbor with the stream.
  Instant supplied_;  // Since when every lane has had a supplier.
  Instant flowing_;
  Instant cut_ = kNever;
  bool flees_ = false;
};

}  // namespace mixcast
