#pragma once

#include "edge/http/stream_frames.h"
#include "protocol/tracking/level.h"

namespace mixcast::stream {

// Which rung each HTTP stream gets. One that has named no rung gets the base rung, or a lower one while the
// server's bandwidth is short.
class Rungs {
 public:
  struct Wish {
    std::string name;    // Empty: the server chooses.
    int max_height = 0;  // For that choice. 0: no limit.
  };

  void set_level(const Level& level) { level_ = level; }
  // In place of the level's own.
  void set_base(std::optional<Rung> base) { base_ = base; }
  void note_rate(Rung rung, Rate rate) { rates_[rung] = rate; }
  // Call it a few times a second.
  void fit(std::span<const Wish* const> streams, Rate bandwidth);

  [[nodiscard]] const Ladder& ladder() const { return level_.ladder; }
  [[nodiscard]] Rung choose(const Wish& wish) const { return choose(wish, affordable_); }
  // With the stream's overhead.
  [[nodiscard]] Rate cost(Rung rung) const;
  [[nodiscard]] Frame describe(std::string_view stream, const Wish& wish) const;

 private:
  [[nodiscard]] Rung base() const { return std::max(base_.value_or(level_.base()), kTopRung); }
  [[nodiscard]] Rung choose(const Wish& wish, Rung highest) const;

  Level level_;
  std::optional<Rung> base_;
  Rung affordable_ = kTopRung;
  std::array<Rate, kMaxRungs + 1> rates_{};
};

}  // namespace mixcast::stream
