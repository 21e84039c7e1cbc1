#pragma once

#include <optional>

#include "base/units.h"

namespace mixcast {

// Tells a sender without a congestion window how much of a bottleneck it should leave to others. The limit of
// a link holds nothing back, since that link may be the stream's only way: lanes beyond it are asked to move.
//
// A stream needs its rate also where a radio loses 2%, so loss alone limits nothing. Nor does delay alone,
// which every keyframe causes. Only a buffer that keeps running over does: loss at the top of the delay (see
// OverflowDetector), in several reports in a row or behind a queue that stands. Then the guard sets a limit,
// and cuts it at each further overflow. The first limit is still above the mean rate, so that a few bursts of
// our own move nothing.
//
// It never cuts below a share of what TCP would get with the same overflows (RFC 5348):
//
//   1.22 x segment / (round trip x sqrt(overflows a datagram))
//
// A stream that takes a small part of a busy line is left alone. As the overflows fade, that floor rises,
// and in the end the limit goes.
class Guard {
 public:
  // What a receiver has said since its last report.
  struct Report {
    int lost = 0;
    bool overflowed = false;
    bool has_room = false;
    Duration round_trip{};
    Duration queue{};  // The part of the round trip that is a queue on the way there.
    // It is about our own uplink. A queue that stands there is another program's, whatever we lose, and other
    // hosts can take over from us.
    bool own_line = false;
  };

  void note_sent(std::size_t bytes) { unreported_bytes_ += static_cast<double>(bytes); }
  void note_report(Instant now, const Report& report);

  // None, nearly always.
  [[nodiscard]] std::optional<Rate> limit() const { return limit_; }
  // As of the last report.
  [[nodiscard]] Rate rate() const;
  [[nodiscard]] Instant last_overflow() const { return last_overflow_; }

 private:
  void fade(Duration elapsed);
  [[nodiscard]] bool is_congestion(const Report& report, double loss, bool queue_stands);
  void cut(Instant now, const Report& report, bool queue_stands);
  [[nodiscard]] Rate floor(const Report& report) const;

  std::optional<Rate> limit_;
  Rate first_limit_;
  Instant reported_ = kLongAgo;
  Instant last_overflow_ = kLongAgo;
  Instant counted_ = kLongAgo;  // The last overflow that was a new one.
  Instant cut_ = kLongAgo;
  Instant drained_ = kLongAgo;  // When a report last told of no long queue.
  double unreported_bytes_ = 0;
  double recent_bytes_ = 0;  // For the rate.
  double bytes_ = 0;         // These two fade alike.
  double overflows_ = 0;
  double at_top_ = 0.3;  // The share of the last losses that looked like overflow.
  double loss_ = 0;
};

}  // namespace mixcast
