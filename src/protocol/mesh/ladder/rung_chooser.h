#pragma once

#include "protocol/mesh/viewer_types.h"
#include "protocol/tracking/level.h"

namespace mixcast {

// Decides which rung a viewer should watch, and which it should carry for others.
//
// It watches the highest that its screen, its downlink and the Level allow. It steps down by itself if a lane
// stays sold out, the weakest uplinks first. It climbs only after a rest, which doubles with each failure.
class RungChooser {
 public:
  struct Facts {
    const Ladder& ladder;
    const Level& level;  // With terms for each rung.
    Rung watched = kWholeStream;
    std::optional<Rate> uplink;  // None until it is measured.
    bool playing = false;
    bool lacking = false;  // A lane has no supplier, and is sold out.
  };
  struct Choice {
    Rung rung = kWholeStream;
    SwitchReason reason{};
  };

  // `luck` is from 0 to 1, and parts viewers who are otherwise alike.
  RungChooser(RungWish wish, double luck) : wish_(std::move(wish)), luck_(luck) {}

  void set_wish(RungWish wish);
  // The downlink is full, and delivers this much.
  void note_downlink(Instant now, Rate bandwidth);
  // It began to fill at about this rate, with a second rung. That bars climbs, and is no reason to step down.
  void note_strain(Instant now, Rate rate);
  // A higher rung did not come in time.
  void note_failed_climb(Instant now);
  void note_switch(Instant now, Rung from, Rung to);

  // Call it once a tick.
  [[nodiscard]] Choice choose(Instant now, const Facts& facts);
  // `carried` is the one that it carries now. kWholeStream stands for none.
  [[nodiscard]] Rung choose_carried(const Facts& facts, Rung carried) const;
  [[nodiscard]] bool pinned(const Ladder& ladder) const { return find_rung(ladder, wish_.name).has_value(); }
  // Whether only a lack of room keeps it from a higher rung.
  [[nodiscard]] bool climbing() const { return climbing_; }

 private:
  [[nodiscard]] Rung for_screen(const Facts& facts) const;
  [[nodiscard]] Rung for_downlink(const Facts& facts) const;
  [[nodiscard]] Rung earned(const Facts& facts) const;
  [[nodiscard]] bool out_of_patience(Instant now, const Facts& facts);

  RungWish wish_;
  double luck_;
  std::optional<Rate> downlink_;
  Instant downlink_until_ = kLongAgo;  // After that, it may have grown.
  Duration downlink_memory_{};
  Duration rest_{};
  Instant rest_until_ = kLongAgo;
  Duration pressure_{};  // Time with a lane sold out, less time without.
  Instant chosen_ = kLongAgo;
  bool climbing_ = false;
  bool measured_ = false;  // The downlink was, and not only guessed.
  bool entering_ = true;   // It has neither played nor stepped down yet.
};

}  // namespace mixcast
