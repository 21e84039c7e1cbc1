#pragma once

#include "protocol/mesh/viewer_types.h"
#include "protocol/tracking/level.h"

namespace mixcast {

// A person's choice of a rung. It gives way to the automatic choice while only other rungs have video.
class RungPick {
 public:
  // `wish` is the one that the viewer begins with.
  explicit RungPick(const RungWish& wish = {}) : wish_(wish), told_(wish) {}

  void set(RungWish wish) { wish_ = std::move(wish); }

  // What the viewer is to wish for, if that has changed.
  [[nodiscard]] std::optional<RungWish> poll(const Level& level) {
    RungWish wish = wish_;
    const auto rung = find_rung(level.ladder, wish.name);
    if (rung && wish.name != kAudioRungName && !level[*rung].live && level.below(kWholeStream))
      wish.name.clear();
    if (wish.name == told_.name && wish.max_height == told_.max_height && wish.hidden == told_.hidden)
      return std::nullopt;
    return told_ = wish;
  }

 private:
  RungWish wish_;
  RungWish told_;
};

}  // namespace mixcast
