#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>

#include "edge/report/rises.h"
#include "host/metrics/vitals.h"

namespace mixcast {

// The whole audience's figures as they are now. The badge, the status and the metrics all read these.
class Pulse {
 public:
  // Once a second. `elsewhere` are viewers of whom only another tracker knows.
  void note(Instant now, const std::vector<tracking::NamedFigures>& servers, std::int64_t elsewhere = 0);

  [[nodiscard]] const Headcount& heads() const { return heads_; }
  // Of the last minute.
  [[nodiscard]] Totals recent() const;
  // The video that nobody reports on, over the last few seconds.
  [[nodiscard]] Rate unmeasured_rate() const;
  [[nodiscard]] nlohmann::json describe() const;
  [[nodiscard]] Vitals vitals() const;

 private:
  struct Mark {
    Instant time;
    Totals totals;
    std::int64_t elsewhere = 0;
  };

  Rises rises_;
  Headcount heads_;
  Totals totals_;
  std::deque<Mark> marks_;
};

}  // namespace mixcast
