#pragma once

#include <optional>

#include "base/units.h"

namespace mixcast {

// Estimates from the arrival of frames whether the line that brings them is ever idle. It is for inputs whose
// protocol cannot tell.
//
// On a saturated line, a frame takes time in proportion to its size. An encoder that is slow itself takes
// about as long for a small frame as for a large one. So the slope of time over size gives the line's
// utilization. Frames that all have one size show nothing.
class LineLoad {
 public:
  // `took` runs from the end of the frame before to the end of this one.
  void add_frame(int packets, Duration took);
  // Whether the utilization is below 100% by more than the jitter explains.
  [[nodiscard]] bool has_room() const;
  // Whether it is nearer to 100% than to none, likewise.
  [[nodiscard]] bool is_busy() const;

 private:
  // The estimate, moved by so many standard errors.
  [[nodiscard]] std::optional<double> utilization(double standard_errors) const;

  // These follow the recent frames. Sizes are in packets, and times in seconds.
  int frames_ = 0;
  double size_ = 0;
  double time_ = 0;
  double size_variance_ = 0;
  double time_variance_ = 0;
  double size_tail_ = 0;  // The fourth central moment.
  double covariance_ = 0;
};

}  // namespace mixcast
