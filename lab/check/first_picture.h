#pragma once

#include <utility>

#include "lab/check/pace.h"
#include "lab/record/publications.h"

namespace mixcast::lab {

// Where a viewer's start ends: at the first played keyframe that 1 s of stream follows without a glitch.
class FirstPicture {
 public:
  // `index` is the segment's place among the publications.
  void played(std::size_t index, const Publication& segment, const Play& play) {
    if (confirmed_) return;
    const bool gap = std::exchange(next_index_, index + 1) != index;
    if (gap) pace_.restart();
    if (pace_.glitch(play) || gap) keyframe_.reset();
    if (!keyframe_ && segment.keyframe) keyframe_ = play;
    confirmed_ = keyframe_ && play.born >= keyframe_->born + 1s;
  }

  // Instead, for an empty version.
  void passed(std::size_t index) { next_index_ += next_index_ == index ? 1 : 0; }

  // When that keyframe was played.
  [[nodiscard]] std::optional<Duration> at() const {
    return confirmed_ ? std::optional{keyframe_->born + keyframe_->age} : std::nullopt;
  }

 private:
  Pace pace_;
  std::size_t next_index_ = 0;
  std::optional<Play> keyframe_;
  bool confirmed_ = false;
};

}  // namespace mixcast::lab
