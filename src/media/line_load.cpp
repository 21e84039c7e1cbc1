#include "media/line_load.h"

#include <algorithm>
#include <cmath>

namespace mixcast {
namespace {

constexpr int kFewestFrames = 16;
constexpr int kRecentFrames = 256;
constexpr double kStandardErrors = 3;
constexpr double kRateSwing = 0.16;  // About the standard deviation of a rate that swings by 30%.
constexpr double kSaturated = 0.95;  // A protocol spends some of the line on each frame, whatever its size.
// A frame that an outage or a pause has held up would outweigh all the others.
constexpr double kLongestStallS = 0.5;
constexpr double kMostSlowdown = 2;

}  // namespace

void LineLoad::add_frame(int packets, Duration took) {
  const double expected = frames_ == 0 ? 0 : time_ * std::max(packets / size_, 1.0);
  if (to_seconds(took) > kLongestStallS + kMostSlowdown * expected) return;
  const double size_off = packets - size_;
  const double time_off = to_seconds(took) - time_;
  frames_ = std::min(frames_ + 1, kRecentFrames);
  const double weight = 1.0 / frames_;
  size_ += weight * size_off;
  time_ += weight * time_off;
  size_variance_ = (1 - weight) * (size_variance_ + weight * size_off * size_off);
  time_variance_ = (1 - weight) * (time_variance_ + weight * time_off * time_off);
  size_tail_ += weight * (std::pow((1 - weight) * size_off, 4) - size_tail_);
  covariance_ = (1 - weight) * (covariance_ + weight * size_off * time_off);
}

bool LineLoad::has_room() const { return utilization(kStandardErrors).value_or(1) < kSaturated; }

bool LineLoad::is_busy() const { return !has_room() && utilization(-kStandardErrors).value_or(0) > 0.5; }

std::optional<double> LineLoad::utilization(double standard_errors) const {
  if (frames_ < kFewestFrames || size_variance_ <= 0 || time_ <= 0) return std::nullopt;
  const double slope = covariance_ / size_variance_;
  const double unexplained = std::max(time_variance_ - slope * covariance_, 0.0);
  // The slope may rest on one keyframe, which may have met a good moment of the line.
  const double luck = std::pow(kRateSwing * slope, 2) * size_tail_ / size_variance_;
  const double standard_error = std::sqrt((unexplained + luck) / (frames_ * size_variance_));
  return (slope + standard_errors * standard_error) * size_ / time_;
}

}  // namespace mixcast
