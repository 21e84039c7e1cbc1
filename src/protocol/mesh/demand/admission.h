#pragma once

#include "base/random.h"
#include "base/units.h"

namespace mixcast {

// Admission control: whether this viewer takes the whole stream, or waits for room.
//
// Five lanes of six show no picture, so a shortage of upload that is shared breaks the stream for all. It is
// shed instead, with no coordinator:
//
//                     no picture, and a lane sold out, for its patience
//     watching  ------------------------------------------------------>  waiting
//         ^                                                               |   ^
//         |  all lanes granted                       after a backoff      |   |  not in time
//         +---------------------------  trying  <-------------------------+   |
//                                          +----------------------------------+
//
// A waiting viewer takes only the lanes that it passes on to several others. The more a viewer gives, the
// longer its patience and the sooner its turn, so givers are the last out and the first in. A viewer that is
// trying displaces nobody who plays and shares, unless it has never played itself. It needs free places in
// all lanes at once in order to come in, but must lack a lane for seconds in order to go. That gap is the
// hysteresis which keeps it from flapping.
class Admission {
 public:
  enum class State { kWatching, kWaiting, kTrying };

  struct Outlook {
    bool served = true;     // Every lane has a supplier.
    bool sold_out = false;  // A lane that it lacks is on offer, but nobody has room.
    bool whole = true;      // Segments are being decoded.
    double giving = 0;      // The streams that its uplink could pass on.
    int starving = 0;       // Neighbors that have no picture, though the stream flows.
  };

  explicit Admission(Random& random) : random_(random) {}

  // Only while the stream is in reach: an outage is no shortage.
  void update(Instant now, const Outlook& outlook);
  // Otherwise. What was lacking as the outage began showed no shortage either. So if the stream itself was
  // out of reach, one that waits tries as soon as it is back.
  void excuse(bool out_of_reach = false) {
    if (state_ == State::kWatching) pressure_ = 0ms;
    if (state_ == State::kWaiting && out_of_reach) pressure_ = 1h;
  }

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool waits() const { return state_ != State::kWatching; }

 private:
  [[nodiscard]] Duration dwell(const Outlook& outlook) const;
  void enter(State state);

  Random& random_;
  State state_ = State::kWatching;
  Duration pressure_{};       // Time in this state. While it watches: time in want, less time without.
  bool has_watched_ = false;  // A joiner needs all its patience to get a first picture.
  double luck_ = 0.5;
  Instant updated_ = kLongAgo;
};

}  // namespace mixcast
