#include "lab/check/picture.h"

namespace mixcast::lab {

bool Picture::see(const Publication& segment, const Fate& fate) {
  span_ += advance_to(segment, fate);
  if (!fate.played) {
    broken_ = true;
    pace_.restart();
    return true;
  }
  const auto glitch = pace_.glitch(fate.play_of(segment));
  lost_ += glitch.value_or(0s);
  return glitch.has_value();
}

void Picture::excuse(const Publication& segment, const Fate& fate) {
  last_born_.reset();
  pace_.restart();
  if (fate.played && segment.keyframe) broken_ = false;
}

void Picture::trail(const Publication& segment, const Fate& fate) {
  if (fate.played) advance_to(segment, fate);
}

Duration Picture::advance_to(const Publication& segment, const Fate& fate) {
  const Duration step = segment.born - last_born_.value_or(segment.born);
  last_born_ = segment.born;
  if (broken_) lost_ += step;
  if (fate.played && segment.keyframe) broken_ = false;
  return step;
}

}  // namespace mixcast::lab
