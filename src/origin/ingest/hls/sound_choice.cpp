#include "origin/ingest/hls/sound_choice.h"

namespace mixcast::ingest::hls {
namespace {

// Variants' segments do not end with the same frame of sound.
constexpr Duration kLongestPause = 600ms;

}  // namespace

std::vector<Frame> SoundChoice::pass(Instant due, Frame frame, bool may_step_down) {
  std::vector<Frame> out;
  const Duration half = Duration{500ms} * frame.unit.duration / kTsTicksPerSecond;
  if (frame.track <= heard_) {
    if (frame.track != heard_ && due <= latest_ + half) return out;
    heard_ = frame.track;
    latest_ = std::max(latest_, due);
    std::erase_if(spares_, [&](const Spare& each) { return each.due <= latest_ + half; });
    out.push_back(std::move(frame));
    return out;
  }
  if (due <= latest_ + half) return out;
  spares_.push_back({due, std::move(frame)});
  if (!may_step_down || due - spares_.front().due < kLongestPause) return out;
  heard_ = std::ranges::min(spares_, {}, [](const Spare& each) { return each.frame.track; }).frame.track;
  for (Spare& spare : std::exchange(spares_, {})) {
    if (spare.frame.track != heard_) continue;
    latest_ = spare.due;
    out.push_back(std::move(spare.frame));
  }
  return out;
}

}  // namespace mixcast::ingest::hls
