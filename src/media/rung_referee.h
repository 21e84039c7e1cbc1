#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/rung.h"

namespace mixcast {

// Refuses the rungs whose keyframes keep a ladder from having switch points. Viewers can start only at those,
// so one such rung would shut joiners out of all the others. The top rung is never refused.
class RungReferee {
 public:
  // For each picture. `rung` counts the programs.
  void note_picture(Rung rung, std::int64_t pts, bool keyframe);
  void note_switch_point();

  // It is admitted again once its keyframes have followed the top rung's for a while.
  [[nodiscard]] bool refuses(Rung rung) const { return records_[rung].refused; }

 private:
  struct Tally {
    int keyframes = 0;
    int matches = 0;  // Those that show the same moment as one of the top rung's.
  };
  struct Record {
    Tally since_switch_point;
    std::optional<std::int64_t> keyframe_pts;
    // These two are since the top rung's latest keyframe.
    bool has_pictures = false;
    bool has_matched = false;
    int matches_in_a_row = 0;
    int matches_owed = 1;  // For an admission. Each refusal triples it.
    bool refused = false;
  };

  void close_interval();
  void refuse_the_worst();

  std::array<Record, kMaxRungs + 1> records_;
};

}  // namespace mixcast
