#include "lab/record/experience.h"

namespace mixcast::lab {

void Experience::merge(const Experience& other) {
  for (std::size_t i = 0; i < classes.size(); ++i) {
    classes[i].time += other.classes[i].time;
    classes[i].bad_time += other.classes[i].bad_time;
    for (Rung rung = 0; rung <= kMaxRungs; ++rung) classes[i].in_rung[rung] += other.classes[i].in_rung[rung];
  }
  starts.insert(starts.end(), other.starts.begin(), other.starts.end());
  bad_pieces.insert(bad_pieces.end(), other.bad_pieces.begin(), other.bad_pieces.end());
  unhindered_retries += other.unhindered_retries;
  settled_time += other.settled_time;
  settled_switches += other.settled_switches;
  switches += other.switches;
  glitchy_switches += other.glitchy_switches;
  steps_up += other.steps_up;
  reversals += other.reversals;
  step_down.merge(other.step_down);
  step_up.merge(other.step_up);
  earnings.insert(earnings.end(), other.earnings.begin(), other.earnings.end());
}

}  // namespace mixcast::lab
