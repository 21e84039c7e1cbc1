#include "edge/http/stream_window.h"

#include "protocol/mesh/segments/layout.h"

namespace mixcast::stream {
namespace {

// For a missing segment. Without it there is no picture until the next keyframe, which is about as long.
constexpr Duration kPatience = 1500ms;
// More numbers than this are a jump at the origin, and no loss.
constexpr SegmentId kLongestGap = 256;
// A joiner must have played it before it is too old.
constexpr Duration kOldestStart = 3500ms;

}  // namespace

void Window::add(Instant now, const Body& body) {
  const wire::SegmentHeader header = body.header();
  if (!released_.empty() && header.id <= released_.back().id) return;
  waiting_[header.id] = {header.id,       body.born(),    now,
                         header.keyframe, body.resumes(), frame(FrameType::kSegment, body.whole())};
}

std::vector<Window::Entry> Window::release(Instant now) {
  std::vector<Entry> due;
  while (!waiting_.empty() && is_due(now, waiting_.begin()->second)) {
    due.push_back(released_.emplace_back(std::move(waiting_.extract(waiting_.begin()).mapped())));
    while (released_.back().born - released_.front().born > kMaxDelay) released_.pop_front();
  }
  return due;
}

std::optional<SegmentId> Window::start(EventTime time, std::optional<SegmentId> wanted) const {
  if (wanted && !released_.empty() && *wanted >= released_.front().id) return wanted;
  const auto keyframe = std::find_if(released_.rbegin(), released_.rend(), std::mem_fn(&Entry::keyframe));
  if (keyframe == released_.rend() || time - keyframe->born > kOldestStart) return std::nullopt;
  return keyframe->id;
}

bool Window::is_due(Instant now, const Entry& entry) const {
  if (released_.empty() || entry.resumes || now - entry.added >= kPatience) return true;
  const SegmentId gap = entry.id - released_.back().id - 1;
  return gap == 0 || gap > kLongestGap;
}

}  // namespace mixcast::stream
