#pragma once

#include <boost/circular_buffer.hpp>
#include <memory>

#include "lab/check/first_picture.h"
#include "lab/check/overload_windows.h"
#include "lab/check/start_limit.h"
#include "lab/check/stretch.h"
#include "lab/record/hot_memory.h"

namespace mixcast::lab {

// Promise 3: a viewer begins to play, keeps running, and plays 99% of each long stretch on time.
// Whether a segment is due is known only when it is 6 s old, so the fates of younger ones wait here.
class SmoothChecker {
 public:
  SmoothChecker(const RunFacts& facts, const ViewerFacts& viewer, Duration started);

  // Before anything else at this moment.
  void advance(const Moment& now);
  // `index` is the segment's place among the publications.
  void decoded(const Moment& now, std::size_t index, const Decoded& event);
  void played(const Moment& now, std::size_t index, Rung rung);
  void told_to_retry(const Moment& now, Duration after);
  void changed(const Moment& now, Change change);

  [[nodiscard]] std::optional<Duration> first_picture_at() const { return first_picture_.at(); }
  void list_hot(HotMemory& hot) const;

 private:
  void settle_next(const Moment& now);
  void end_stretch(const Moment& now);
  // Null once the segment is settled.
  Fate* fate_of(std::size_t index);

  Duration started_;
  std::size_t settled_ = 0;             // How many publications are settled.
  boost::circular_buffer<Fate> fates_;  // Of those that follow.
  std::size_t last_played_ = 0;
  std::optional<Duration> first_played_at_;
  std::optional<Duration> free_since_;  // Nothing while it is paused or cut off.
  std::optional<Stretch> stretch_;
  std::optional<StartLimit> start_limit_;  // While it is free to play, and never has.
  FirstPicture first_picture_;
  Rung settled_rung_ = kWholeStream;
  std::vector<Span> narrowings_;              // The births that they excuse.
  std::unique_ptr<OverloadWindows> windows_;  // If the scenario declares an overload.
};

}  // namespace mixcast::lab
