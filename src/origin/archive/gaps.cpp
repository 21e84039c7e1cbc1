#include "origin/archive/gaps.h"

#include <utility>

namespace mixcast {
namespace {

// From one frame to the next. Only a steady frame rate shows a single missing one.
std::optional<std::int64_t> longest_step(Take take) {
  if (take.size() < 2) return std::nullopt;
  std::vector<std::int64_t> steps;
  for (std::size_t i = 1; i < take.size(); ++i) steps.push_back(take[i].dts - take[i - 1].dts);
  std::ranges::sort(steps);
  const std::int64_t usual = steps[steps.size() / 4];
  const bool steady = 4 * steps[(steps.size() - 1) * 3 / 4] <= 5 * usual;
  return steady ? usual * 3 / 2 : steps.back();
}

}  // namespace

bool Gaps::lies_before(const Part& part, bool joined) {
  const std::optional<Part> before = std::exchange(before_, part);
  if (!before) return true;
  const Shot& shot = *part.shot;
  if (part.frame != nullptr && before->frame != nullptr) {
    if (part.frame->dts == before->frame->dts || is_next(*before->frame, *part.frame, shot) ||
        is_next(*before->frame, *part.frame, *before->shot))
      return false;
    // Two servers' timestamps may have different starts, but another version has hidden only what it has.
    if (part.frame != shot.take.data()) return !is_next(part.frame[-1], *part.frame, shot);
  }
  if (part.position != shot.parts.front().position) return false;
  const bool goes_on = shot.joint == Joint::kExact && before->clip.segment == shot.previous;
  return !joined && !goes_on;
}

bool Gaps::is_next(const VideoFrame& one, const VideoFrame& next, const Shot& shot) {
  if (!longest_steps_.contains(&shot)) longest_steps_[&shot] = longest_step(shot.take);
  return one.dts < next.dts && next.dts - one.dts <= longest_steps_[&shot];
}

}  // namespace mixcast
