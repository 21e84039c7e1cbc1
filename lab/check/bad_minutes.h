#pragma once

#include "lab/check/moment.h"
#include "lab/check/pace.h"
#include "lab/record/observation.h"

namespace mixcast::lab {

// Cuts a viewer's time into pieces of up to a minute, and finds the bad ones: those with a glitch, with a
// second without a picture, or with a segment played at an age of over 3 s.
//
// Its time leaves out its pauses and cuts, the 4 s after each, and all that promise 3 excuses. Excuses go by
// births, so a glitch is dated by its segment's birth too.
class BadMinutes {
 public:
  explicit BadMinutes(Duration started) : started_(started), shown_at_(started), shown_born_(started) {}

  // `index` is the segment's place among the publications. Returns whether the picture went on unbroken.
  bool played(const Moment& now, std::size_t index, Rung rung);
  void changed(const Moment& now, Change change);
  // Once, when the viewer has gone.
  void finish(const Moment& now, std::optional<Duration> first_picture_at);

  // These two only after finish().
  [[nodiscard]] bool excuses(Duration born) const;
  [[nodiscard]] bool glitched(Span births) const;

 private:
  struct Flawed : Span {
    Flaw flaw = Flaw::kSkip;
  };

  // Whether a segment that counts is missing before this one.
  bool note_gap(const Moment& now, std::size_t index);
  [[nodiscard]] bool is_due(const Publication& segment) const {
    return !hindered_since_ && segment.born > recovered_;
  }
  // The parts of a span that are not left out.
  [[nodiscard]] std::vector<Span> counted(Span span) const;
  [[nodiscard]] std::optional<std::pair<Duration, Flaw>> first_flaw(Span piece) const;
  [[nodiscard]] Episode episode_at(Duration time) const;

  Duration started_;
  Duration shown_at_;  // Of the last picture.
  Duration shown_born_;
  std::optional<std::size_t> next_index_;
  Rung rung_ = kWholeStream;
  Pace pace_;
  bool broken_ = true;     // Until the next keyframe.
  bool returning_ = true;  // It has had no picture since its start, or its last fault.
  Duration stretch_began_{};
  Duration recovered_ = Duration::min();  // From its last pause or cut.
  std::optional<Duration> hindered_since_;
  std::vector<Span> left_out_;
  std::vector<Flawed> glitches_;
  std::vector<Flawed> blanks_;
  std::vector<Flawed> lateness_;
  std::vector<std::pair<Span, Episode>> episodes_;
};

}  // namespace mixcast::lab
