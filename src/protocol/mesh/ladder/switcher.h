#pragma once

#include "protocol/mesh/ladder/downlink_gauge.h"
#include "protocol/mesh/ladder/rung_chooser.h"
#include "protocol/mesh/playback/joiner.h"
#include "protocol/mesh/swarm.h"

namespace mixcast {

// Owns a viewer's swarms, and moves it from rung to rung as the RungChooser says.
//
// Beside the swarm that it watches, a viewer may have a *second*: one that it carries for others, or one that
// it is about to switch to. Playback goes over once that one has flowed for a while, so a climb is its own
// probe, and one that fails is not seen. The old swarm then relays on until its receivers have moved.
// Behind a full downlink there is no room for both, so the old swarm is left at once.
//
// A server that keeps all rungs never switches: it watches the top rung, and has a swarm in each of the
// others.
class Switcher {
 public:
  Switcher(Swarm::Host& host, Swarm::Player& player, RungWish wish, bool keeps_all);

  void set_wish(RungWish wish) { chooser_.set_wish(std::move(wish)); }
  void handle_datagram(Instant now, const Datagram& datagram);
  // Once a tick, and when the trackers have spoken.
  void steer(Instant now, Playback& playback, Joiner& joiner);
  // After Playback::advance().
  void follow_playback(Instant now, const Playback& playback, Joiner& joiner);

  [[nodiscard]] Swarm& watched() const { return *watched_; }
  // Null if it has none in that rung.
  [[nodiscard]] Swarm* find(Rung rung) const;
  // The watched one comes first.
  [[nodiscard]] wire::Few<Swarm*, kMaxRungs> all() const;
  [[nodiscard]] bool keeps_all() const { return keeps_all_; }
  // Whether it tries that swarm out, in order to climb.
  [[nodiscard]] bool probes(const Swarm& swarm) const {
    return &swarm == second_.get() && move_ == SwitchReason::kRoom;
  }
  // A probe adds one lane at a time, so that a downlink that is too narrow fills slowly.
  [[nodiscard]] int lanes_wanted(Instant now, const Swarm& swarm) const;
  // What was born before a probe had all its lanes is not repaired.
  [[nodiscard]] Instant wanted_since(const Swarm& swarm) const {
    return probes(swarm) ? supplied_since_ : kLongAgo;
  }
  // Whether a shortage moves it to a lower rung. Otherwise it is shed.
  [[nodiscard]] bool can_step_down() const;
  [[nodiscard]] RungPresence presence() const;

 private:
  void choose(Instant now, const Ladder& ladder, Playback& playback, Joiner& joiner);
  void keep_all(Instant now, const Level& level, Playback& playback, Joiner& joiner);
  void watch_downlink(Instant now, const Level& level);
  void jump(Instant now, RungChooser::Choice choice, Playback& playback, Joiner& joiner);
  void approach(Instant now, RungChooser::Choice choice, Playback& playback, Joiner& joiner);
  void carry(Instant now, Rung rung, bool stalled);
  void set_second(Instant now, Rung rung);
  void promote_second(Instant now, Joiner& joiner);
  [[nodiscard]] bool second_flows(Instant now, Duration delay) const;
  void tidy(Instant now, const Playback& playback);

  Swarm::Host& host_;
  Swarm::Player& player_;
  RungChooser chooser_;
  DownlinkGauge downlink_;
  std::unique_ptr<Swarm> watched_;
  std::unique_ptr<Swarm> second_;
  std::unique_ptr<Swarm> retired_;
  bool keeps_all_;
  std::vector<std::unique_ptr<Swarm>> lower_;  // If it keeps all: those below the top rung, in order.
  const Store* played_;
  std::optional<SwitchReason> move_;  // Why it is switching to the second swarm. None if it only carries it.
  SwitchReason jumped_for_{};
  Instant second_since_;
  Instant probing_since_;  // When it first had a neighbor with the stream.
  Instant supplied_since_;
  Instant flowing_since_;  // The second swarm.
  Instant may_carry_ = kLongAgo;
  Instant switched_ = kLongAgo;
};

}  // namespace mixcast
