#pragma once

#include "protocol/mesh/viewer_types.h"
#include "protocol/tracking/level.h"

namespace mixcast {

// Decides which rung a viewer should watch, and which it should carry for others.
//
// It watches the highest that its screen, its downlink and the Level allow. It steps down by itself if a lane
// stays sold out or its pieces stay late, the weakest uplinks first. It climbs only after a rest, which
// doubles with each failure, and when the Level admits it.
class RungChooser {
 public:
  struct Facts {
    const Level& level;
    Rung watched = kWholeStream;
    Rung approached = kWholeStream;  // The one that it is moving to, if any.
    std::optional<Rate> uplink;      // None until it is measured.
    bool receiving = false;          // It has verified a piece of the watched rung.
    bool playing = false;
    bool lacking = false;  // A lane has no supplier, and is sold out.
    bool behind = false;   // A piece is long overdue, though newer ones come.
    bool rough = false;    // It has windows, or its neighbors meet late pieces.
    bool has_page = false;
  };
  struct Choice {
    Rung rung = kWholeStream;
    SwitchReason reason{};
    bool at_once = false;  // The watched rung cannot be had up to the next switch point.
  };

  // `luck` is from 0 to 1, and parts viewers who are otherwise alike.
  RungChooser(RungWish wish, double luck) : wish_(std::move(wish)), luck_(luck), draw_(luck) {}

  void set_wish(RungWish wish);
  // The downlink is full, and delivers this much. `drops`: its buffer is short.
  void note_downlink(Instant now, Rate bandwidth, bool drops);
  // It began to fill at about this rate, with a second rung. That limits climbs, and is no reason to step
  // down.
  void note_strain(Instant now, Rate rate);
  // The other rung did not come in time.
  void note_failed_move(Instant now);
  void note_switch(Instant now, Rung from, Rung to);

  // Call it once a tick.
  [[nodiscard]] Choice choose(Instant now, const Facts& facts);
  // `carried` is the one that it carries now. kWholeStream stands for none.
  [[nodiscard]] Rung choose_carried(const Facts& facts, Rung carried) const;
  [[nodiscard]] bool can_carry(const Facts& facts, Rung rung, double slack = 1) const;
  [[nodiscard]] bool pinned(const Ladder& ladder) const { return find_rung(ladder, wish_.name).has_value(); }
  // Whether only a lack of room keeps it from a higher rung.
  [[nodiscard]] bool climbing() const { return climbing_; }
  // The highest rung that it would watch if upload were ample.
  [[nodiscard]] Rung ceiling() const { return ceiling_; }
  // Whether it is on its way to stepping down.
  [[nodiscard]] bool troubled() const;

  [[nodiscard]] static bool carries_both(Rate downlink, Rate one, Rate other);
  // As far as it knows its downlink.
  [[nodiscard]] bool may_carry_both(Rate one, Rate other) const {
    return !downlink_ || carries_both(*downlink_, one, other);
  }

 private:
  [[nodiscard]] std::optional<Rung> wished(const Facts& facts) const;
  [[nodiscard]] Rung for_screen(const Facts& facts) const;
  [[nodiscard]] Rung for_downlink(const Facts& facts) const;
  [[nodiscard]] Rung earned(const Facts& facts) const;
  void weigh_trouble(Instant now, const Facts& facts);
  [[nodiscard]] std::optional<Choice> step_down(Instant now, const Facts& facts, Rung best);
  [[nodiscard]] Choice climb(Instant now, const Facts& facts, Rung best);

  RungWish wish_;
  double luck_;
  double draw_;  // For admission to a rung. It changes with each try.
  std::optional<Rate> downlink_;
  Instant downlink_until_ = kLongAgo;  // After that, it may have grown.
  Instant full_at_ = kLongAgo;         // When the downlink last was.
  Duration downlink_memory_{};
  Duration rest_{};
  Instant rest_until_ = kLongAgo;
  Duration pressure_{};        // Time in trouble, less time without.
  Instant earned_ = kLongAgo;  // When it last earned the watched rung.
  Instant chosen_ = kLongAgo;
  Rung ceiling_ = kWholeStream;
  bool climbing_ = false;
  bool measured_ = false;  // The downlink was, and not only guessed.
  bool drops_ = false;
  bool entering_ = true;  // It has neither played nor stepped down yet.
};

}  // namespace mixcast
