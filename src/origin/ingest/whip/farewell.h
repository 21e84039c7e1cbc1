#pragma once

#include <functional>

#include "base/units.h"

namespace mixcast::ingest::whip {

// Repeats a session's close_notify, which may be lost. And once FFmpeg has read one, it blocks on each
// further read, so that only more datagrams let it see its consent (RFC 7675) expire after 30 s.
class Farewell {
 public:
  Farewell(Instant now, std::function<void()> send) : send_(std::move(send)), until_(now + 40s) {
    advance(now);
  }

  void advance(Instant now) {
    if (now < next_ || is_over(now)) return;
    next_ = now + 1s;
    send_();
  }
  [[nodiscard]] bool is_over(Instant now) const { return now >= until_; }

 private:
  std::function<void()> send_;
  Instant until_;
  Instant next_ = kLongAgo;
};

}  // namespace mixcast::ingest::whip
