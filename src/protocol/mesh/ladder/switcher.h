#pragma once

#include "protocol/mesh/ladder/carrier.h"
#include "protocol/mesh/ladder/downlink_gauge.h"
#include "protocol/mesh/ladder/lean.h"
#include "protocol/mesh/ladder/move.h"
#include "protocol/mesh/ladder/rung_chooser.h"
#include "protocol/mesh/ladder/switch_points.h"
#include "protocol/mesh/playback/joiner.h"

namespace mixcast {

// Owns a viewer's swarms, and takes it from rung to rung as the RungChooser says.
//
// Beside the swarm that it watches, a viewer may have one that it is about to switch to (a Move), and one
// that it passes on for others (a Carrier). After a switch, the old rung is carried until its receivers have
// moved. Only if the old rung cannot be had at all does the viewer *jump*: it leaves that swarm at once, and
// may lose the picture up to the next switch point.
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
  // Narrows what a swarm orders to its part.
  void limit(Instant now, const Swarm& swarm, Situation& situation) const;

  [[nodiscard]] Swarm& watched() const { return *watched_; }
  // Null if it has none in that rung.
  [[nodiscard]] Swarm* find(Rung rung) const;
  // The watched one comes first.
  [[nodiscard]] wire::Few<Swarm*, kMaxRungs> all() const;
  [[nodiscard]] bool keeps_all() const { return keeps_all_; }
  [[nodiscard]] bool carries(const Swarm& swarm) const { return carrier_ && &carrier_->swarm() == &swarm; }
  // Whether a shortage moves it to a lower rung. Otherwise it is shed.
  [[nodiscard]] bool can_step_down() const;
  [[nodiscard]] RungPresence presence() const;
  // While it has given up the played rung for another: the birth of the last piece that it can play, in
  // either.
  [[nodiscard]] std::optional<Instant> held_across_switch(const Playback& playback) const;
  [[nodiscard]] const std::optional<Lean>& lean() const { return lean_; }

 private:
  void keep_all(Instant now, const Level& level, Playback& playback, Joiner& joiner);
  void choose(Instant now, const Level& level, Playback& playback, Joiner& joiner);
  void watch_downlink(Instant now, const Level& level, bool behind);
  [[nodiscard]] RungChooser::Facts facts(Instant now, const Level& level, const Playback& playback) const;
  // Zero if nothing newer comes.
  [[nodiscard]] Duration hole_age(Instant now, const Playback& playback) const;
  [[nodiscard]] bool falls_behind(Instant now, const Playback& playback) const;
  [[nodiscard]] Escape escape(Instant now, const Playback& playback) const;
  // Whether it leaves a rung that overfills the downlink by a Move.
  bool flee(Instant now, RungChooser::Choice choice, const Playback& playback);
  void jump(Instant now, RungChooser::Choice choice, Playback& playback, Joiner& joiner);
  [[nodiscard]] bool must_hurry(RungChooser::Choice choice, const Level& level) const;
  void begin_move(Instant now, RungChooser::Choice choice, const Level& level);
  void advance_move(Instant now, Playback& playback, Joiner& joiner);
  void withdraw(Instant now, std::string_view reason);
  void carry(Instant now, const RungChooser::Facts& facts);
  // The swarm that it has in that rung beside the watched one, or else a new one.
  [[nodiscard]] std::unique_ptr<Swarm> take_swarm(Instant now, Rung rung);
  // Returns the swarm that it has watched until now.
  std::unique_ptr<Swarm> watch(Instant now, std::unique_ptr<Swarm> swarm, Joiner& joiner);
  void review_rejoining(Instant now, const Playback& playback);
  [[nodiscard]] bool is_urgent(Instant now, RungChooser::Choice choice, const Playback& playback) const;
  void drain(Instant now, std::unique_ptr<Swarm> swarm);
  void share(Instant now);
  void tidy(Instant now, const Playback& playback);

  Swarm::Host& host_;
  Swarm::Player& player_;
  bool keeps_all_;
  bool late_ = false;
  RungChooser chooser_;
  DownlinkGauge downlink_;
  Rate bandwidth_;  // Its last reading that was believed.
  std::unique_ptr<Swarm> watched_;
  std::optional<Move> move_;
  std::optional<Carrier> carrier_;
  std::optional<Lean> lean_;
  std::vector<std::unique_ptr<Swarm>> lower_;  // If it keeps all: those below the top rung, in order.
  const Store* played_;
  SwitchReason jumped_for_{};
  // After a jump: the birth of the last switch point that playback could still reach without a gap,
  // or else of the next.
  Instant rejoins_at_ = kNever;
  Instant may_carry_ = kLongAgo;
  Instant reserve_until_ = kLongAgo;
  Instant switched_ = kLongAgo;
};

}  // namespace mixcast
