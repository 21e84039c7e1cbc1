#pragma once

#include "origin/join/clip.h"
#include "origin/join/pictures.h"

namespace mixcast {

// Births between which two inputs are joined without proof, so that frames may be missing, repeated or out of
// order.
struct Guess {
  EventTime from;
  EventTime to;
};

}  // namespace mixcast

namespace mixcast::joiner {

// Stored input that is one unbroken stream of bytes: published segments with consecutive numbers and no
// splice (a run), or cuts that were not published from that server (a spare).
struct Log {
  std::size_t stretch = 0;  // Of a spare, from 1.
  // A run follows that segment. A spare that names one is a lone origin's, and lies before the next.
  SegmentId previous = 0;
  Joint joint = Joint::kUnsaid;
  int series = 0;            // Runs of one series were published one after the other.
  TakeOffset source;         // Of its first byte. Archives before format 4 have none.
  std::int64_t made_up = 0;  // So many bytes at its start are not the take's own: a splice has written them.
  EventTime numbered;        // When a lone origin of formats 1 to 3 gave this run its first number.
  std::vector<Clip> clips;
  std::vector<Picture> pictures;
  std::int64_t size = 0;
  bool remuxed = false;

  [[nodiscard]] bool published() const { return stretch == 0; }
  [[nodiscard]] bool is_lone_spare() const { return !published() && previous != 0; }
  [[nodiscard]] bool holds(SegmentId id) const {
    return published() && clips.front().segment <= id && id <= clips.back().segment;
  }
};

}  // namespace mixcast::joiner
