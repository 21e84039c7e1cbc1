#pragma once

#include "base/units.h"

namespace mixcast {

// The receiver's half of a Guard. It sees every datagram of one path, and tells the sender two things.
class OverflowDetector {
 public:
  // `queued`: what the datagram took beyond the path's least delay. `bulk`: it is no small control datagram.
  void note_arrival(Instant at, Duration queued, bool bulk, bool after_gap);

  // Whether the last loss looked like a buffer that ran over. That drops only when it is full, so the
  // datagram before has waited nearly as long as any. A radio loses at any delay. With jitter, some of its
  // losses pass this test by chance, so the sender believes only a clear majority.
  [[nodiscard]] bool overflowed() const { return overflowed_; }
  // Whether the link, with what others bring `beside` it from the same host, takes under half of its path. A
  // keyframe arrives no faster than the narrowest line carries it, so the fastest recent train proves that
  // much.
  [[nodiscard]] bool has_room(Rate beside = {}) const;
  [[nodiscard]] Rate mean() const { return mean_; }

 private:
  void end_train(Instant at, Duration queued);

  Duration last_{};
  Duration high_{};  // It settles where one delay in twenty is longer.
  // Of the queues that have lately built up. The buffer holds at least that.
  Duration deepest_{};
  Duration older_deepest_{};
  bool overflowed_ = false;

  Instant train_began_ = kLongAgo;
  Duration train_queued_{};
  Duration train_least_{};  // Of the delays.
  Duration last_least_{};
  std::int64_t train_bytes_ = 0;
  Rate peak_;
  Rate older_peak_;
  Instant renew_at_ = kLongAgo;
  Rate mean_;
};

}  // namespace mixcast
