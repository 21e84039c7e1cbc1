#include "archive/kept/backlog.h"

#include "archive/events.h"
#include "media/alignment.h"

namespace mixcast {
namespace {

// Live copies, those of a catch-up and those read at the start may all come in turns.
constexpr std::size_t kMostChains = 8;
// Twice the most skew, at 60 frames a second.
constexpr std::size_t kRemembered = 1024;
// Frames that were gathered into one segment share a birth, so a shorter pause shows no break.
constexpr Duration kLeastBreak = 500ms;

auto around(Duration time, Duration reach) {
  return boost::icl::interval<std::int64_t>::closed((time - reach).count(), (time + reach).count());
}

}  // namespace

void StoredFrames::add(const Segment& segment) {
  const auto chain = std::ranges::find(chains_, segment.previous, &Chain::last);
  chain == chains_.end() ? void(chains_.emplace_front()) : chains_.splice(chains_.begin(), chains_, chain);
  chains_.front().last = segment.id;
  chains_.front().index.add(segment.media, segment.born.time_since_epoch(), segment.keyframe);
  births_.add(around(segment.born.time_since_epoch(), kLeastBreak / 2));
}

void StoredFrames::sort() {
  for (const Chain& chain : chains_) {
    for (const VideoFrame& frame : chain.index.frames()) by_picture_.emplace(frame.picture, &frame);
  }
}

void StoredFrames::forget() {
  by_picture_.clear();
  chains_.resize(std::min(chains_.size(), kMostChains));
  for (Chain& chain : chains_) {
    const auto frames = chain.index.frames();
    if (frames.size() > kRemembered) chain.index.forget_before(frames.last(kRemembered).front().end);
  }
}

bool StoredFrames::has(const VideoFrame& frame, Duration offset, Reading reading) const {
  const auto [begin, end] = by_picture_.equal_range(frame.picture);
  return std::any_of(begin, end, [&](const auto& entry) {
    const VideoFrame& twin = *entry.second;
    const Duration born = twin.born - offset;
    return twin.sound == frame.sound &&
           (std::chrono::abs(born - frame.born) <= kMostSkew ||
            (ticks_between(twin.dts, frame.dts) == 0 && reading.from <= born && born <= reading.to));
  });
}

bool StoredFrames::covers(Duration born) const { return contains(births_, born.count()); }

std::int64_t Backlog::add(ByteView media, Duration born, bool keyframe) {
  if (!missing_.empty() && missing_.back().count == frames_) missing_.pop_back();
  frames_ -= std::ssize(index_.frames());
  index_.add(media, born, keyframe);
  for (const VideoFrame& frame : index_.frames()) {
    if (readings_.empty() || frame.dts < last_dts_ || frame.born - readings_.back().to > kLongestBreak)
      readings_.push_back({frame.born});
    readings_.back().to = frame.born;
    last_dts_ = frame.dts;
    missing_.push_back({++frames_, frame, readings_.size() - 1});
  }
  index_.forget_before(index_.size());
  return frames_;
}

void Backlog::strike_off(const StoredFrames& stored, Duration offset, Duration settled) {
  std::erase_if(missing_, [&](const Missing& each) {
    Reading reading = readings_[each.reading];
    if (is_source_) reading = {each.reading == 0 ? Duration::min() : reading.from, Duration::max()};
    if (!stored.has(each.frame, offset, reading)) return false;
    same_encoder_.add(around(each.frame.born, kMostSkew));
    last_found_ = std::max(last_found_, each.count);
    return true;
  });
  // Another encoder's frames are never found. It is enough that their moments are recorded.
  std::erase_if(missing_, [&](const Missing& each) {
    const Duration born = each.frame.born;
    return !alone_ && born < settled && !contains(same_encoder_, born.count()) &&
           stored.covers(born + offset);
  });
}

bool Backlog::needs(std::int64_t first, std::int64_t last, Duration due) const {
  const auto next = std::ranges::lower_bound(missing_, first - kContext, {}, &Missing::count);
  return next != missing_.end() && next->count <= last + kContext && next->frame.born < due;
}

}  // namespace mixcast
