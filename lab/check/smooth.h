#pragma once

#include <boost/circular_buffer.hpp>

#include "base/hot_memory.h"
#include "lab/check/stretch.h"

namespace mixcast::lab {

// Promise 3: a viewer begins to play, keeps running, and plays 99% of each long stretch on time.
// Whether a segment is due is known only when it is 6 s old, so the fates of younger ones wait here.
class SmoothChecker {
 public:
  explicit SmoothChecker(Duration started) : waiting_since_(started) {}

  // Before anything else at this moment.
  void advance(const Moment& now);
  // `index` is the segment's place among the publications.
  void decoded(const Moment& now, std::size_t index, const Decoded& event);
  void played(const Moment& now, std::size_t index);
  void changed(const Moment& now, Change change);
  void list_hot(HotMemory& hot) const;

 private:
  void check_start(const Moment& now);
  void end_stretch(const Moment& now);
  // Null once the segment is settled.
  Fate* fate_of(std::size_t index);

  std::size_t settled_ = 0;             // How many publications are settled.
  boost::circular_buffer<Fate> fates_;  // Of those that follow.
  std::size_t last_played_ = 0;
  std::optional<Stretch> stretch_;
  std::optional<Duration> waiting_since_;  // While it is free to play, and never has.
  bool has_played_ = false;
  bool hindered_ = false;  // Paused or cut off.
};

}  // namespace mixcast::lab
