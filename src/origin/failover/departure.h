#pragma once

#include "origin/failover/member.h"

namespace mixcast::standby {

// At an event's end, a partner that has been silent for this long is taken to have left.
inline constexpr Duration kEndWait = 3s;

// Decides when a server that does not end the event itself may leave.
class Departure {
 public:
  // `member` must outlive it.
  Departure(Instant now, Member& member) : member_(member), last_needed_(now) {}

  // On each turn.
  void advance(Instant now, bool had_input, bool input_ended);

  // Whether another server has ended the event.
  [[nodiscard]] bool saw_end() const { return saw_end_; }
  // As in Partnership.
  [[nodiscard]] std::optional<SegmentId> dismissal() const { return dismissal_; }
  [[nodiscard]] bool has_own_show() const { return has_own_show_; }
  [[nodiscard]] bool gives_up(Instant now) const;

 private:
  Member& member_;
  Instant last_needed_;
  bool saw_end_ = false;
  bool has_own_show_ = false;
  SegmentId last_of_event_ = 0;  // Once it is on our disk.
  std::optional<SegmentId> dismissal_;
};

}  // namespace mixcast::standby
