#pragma once

#include "lab/check/bad_minutes.h"

namespace mixcast::lab {

// Counts how one viewer moves between the rungs of a ladder.
class SwitchFigures {
 public:
  explicit SwitchFigures(Duration started) : started_(started) {}

  // `unbroken`: no segment is missing before it.
  void played(const Moment& now, const Publication& segment, Rung rung, bool unbroken);
  void changed(const Moment& now, Change change);
  // Once, when the viewer has gone.
  void finish(const Moment& now, const BadMinutes& minutes);

 private:
  struct Narrowing {
    Duration at{};
    Rate downlink;
    std::optional<Duration> fits_since;  // Unbroken play, in a rung that fits.
    Pace pace;
  };

  void note_switch(const Moment& now, Duration born, Rung to);
  void time_step_down(const Moment& now, const Publication& segment, bool unbroken);

  Duration started_;
  Rung rung_ = kWholeStream;
  std::vector<Duration> switches_;  // The births of their switch points.
  std::optional<Duration> stepped_up_;
  std::optional<Narrowing> narrowing_;  // Until it has stepped down.
  Rung former_ = kWholeStream;          // From before its downlink narrowed, until it is back there.
  std::optional<Duration> widened_;
  bool narrow_ = false;
};

}  // namespace mixcast::lab
