#include "origin/archive/kept/backlog.h"

#include <ranges>

#include "media/alignment.h"
#include "origin/archive/events.h"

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

bool are_alike(const VideoFrame& one, const VideoFrame& other) {
  return one.picture == other.picture && one.sound == other.sound;
}

// Orders skews by their size, without a tie.
auto farness(Duration skew) { return std::pair{std::chrono::abs(skew), skew < 0s}; }

// Whether the frames go on for `span` from that one, forwards or back, with no step longer than so many
// ticks.
bool go_on(const auto& frames, std::ptrdiff_t from, Duration span, std::int64_t longest_step) {
  const int side = span < 0s ? -1 : 1;
  for (std::ptrdiff_t at = from; side * (frames[at].born - frames[from].born - span) < 0s; at += side) {
    if (at + side < 0 || at + side == std::ssize(frames)) return false;
    const std::int64_t step = side * (frames[at + side].dts - frames[at].dts);
    const std::int64_t pause = side * (frames[at + side].born - frames[at].born) * kTsTicksPerSecond / 1s;
    if ((step > 0 ? step : pause) > longest_step) return false;
  }
  return true;
}

// Whether the archive has every frame that is nearer than the twin to the input's frame.
bool has_all_nearer(const StoredFrames::Twin& twin) {
  const auto frames = twin.among->frames();
  const std::ptrdiff_t at = twin.frame - frames.data();
  const std::int64_t before = at > 0 ? frames[at].dts - frames[at - 1].dts : kTsTicksPerSecond;
  const std::int64_t after = at + 1 < std::ssize(frames) ? frames[at + 1].dts - frames[at].dts : before;
  return go_on(frames, at, -2 * twin.skew, std::min(std::abs(before), std::abs(after)) * 3 / 2);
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
    for (const VideoFrame& frame : chain.index.frames())
      by_picture_.emplace(frame.picture, Twin{&chain.index, &frame});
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

std::optional<StoredFrames::Twin> StoredFrames::twin_of(const VideoFrame& frame, Duration offset) const {
  const auto rank = [](const Twin& twin) { return std::pair{twin.step != 0, farness(twin.skew)}; };
  std::optional<Twin> best;
  for (auto [entry, end] = by_picture_.equal_range(frame.picture); entry != end; ++entry) {
    Twin twin = entry->second;
    twin.skew = twin.frame->born - offset - frame.born;
    twin.step = ticks_between(frame.dts, twin.frame->dts);
    if (!are_alike(*twin.frame, frame) || std::chrono::abs(twin.skew) > kMostSkew) continue;
    if (!best || rank(twin) < rank(*best)) best = twin;
  }
  return best;
}

bool StoredFrames::has_far_twin(const VideoFrame& frame, Duration offset, Reading reading) const {
  const auto [begin, end] = by_picture_.equal_range(frame.picture);
  return std::any_of(begin, end, [&](const auto& entry) {
    const VideoFrame& twin = *entry.second.frame;
    const Duration born = twin.born - offset;
    return are_alike(twin, frame) && std::chrono::abs(born - frame.born) > kMostSkew &&
           ticks_between(twin.dts, frame.dts) == 0 && reading.from <= born && born <= reading.to;
  });
}

bool StoredFrames::covers(Duration born) const { return contains(births_, born.count()); }

std::int64_t Backlog::add(ByteView media, Duration born, bool keyframe) {
  if (!read_.empty()) read_.pop_back();
  frames_ -= std::ssize(index_.frames());
  index_.add(media, born, keyframe);
  for (const VideoFrame& frame : index_.frames()) {
    if (readings_.empty() || frame.dts < last_dts_ || frame.born - readings_.back().to > kLongestBreak)
      readings_.push_back({frame.born});
    readings_.back().to = frame.born;
    last_dts_ = frame.dts;
    read_.push_back({++frames_, frame, readings_.size() - 1});
  }
  index_.forget_before(index_.size());
  return frames_;
}

void Backlog::strike_off(const StoredFrames& stored, Duration offset, Duration settled) {
  for (std::ptrdiff_t at = 0; at < std::ssize(read_); ++at) {
    Read& each = read_[at];
    if (!each.missing) continue;
    const auto twin = stored.twin_of(each.frame, offset);
    each.missing =
        !stored.has_far_twin(each.frame, offset, reach_of(each)) && !(twin && is_itself(at, *twin));
    if (twin || !each.missing) same_encoder_.add(around(each.frame.born, kMostSkew));
    if (!each.missing) last_found_ = std::max(last_found_, each.count);
  }
  // Another encoder's frames are never found. It is enough that their moments are recorded.
  for (Read& each : read_) {
    const Duration born = each.frame.born;
    if (each.missing && !alone_ && born < settled && !contains(same_encoder_, born.count()))
      each.missing = !stored.covers(born + offset);
  }
  forget_found();
}

Reading Backlog::reach_of(const Read& read) const {
  const Reading& reading = readings_[read.reading];
  return is_source_ ? Reading{read.reading == 0 ? Duration::min() : reading.from, Duration::max()} : reading;
}

bool Backlog::is_itself(std::ptrdiff_t at, const StoredFrames::Twin& twin) const {
  if ((twin.step != 0 && (alone_ || !has_other_start(at, twin))) || has_rival(at, twin)) return false;
  const Reading& reading = readings_[read_[at].reading];
  if (twin.step == 0 && reading.to - reading.from > 2 * kMostSkew) return true;  // Too long for a round.
  // A rival may also be a frame that never came here. Where the input cannot rule that out, the archive must
  // show that this frame has no nearer place.
  return std::chrono::abs(twin.skew) <= kLeastBreak / 2 ||
         go_on(std::views::transform(read_, &Read::frame), at, 2 * twin.skew, kTsTicksPerSecond) ||
         has_all_nearer(twin);
}

// Whether it is known that the twin's timestamps are not ours. If they are, it is of another round.
bool Backlog::has_other_start(std::ptrdiff_t at, const StoredFrames::Twin& twin) const {
  if (index_.is_remuxed() || twin.among->is_remuxed() ||
      std::chrono::abs(twin.skew - twin.step * 1000 / kTsTicksPerSecond * 1ms) > kMostSkew)
    return true;
  const int side = twin.step < 0 ? -1 : 1;
  const std::int64_t dts = read_[at].frame.dts + twin.step;
  const std::size_t reading = read_[at].reading;
  for (; at >= 0 && at + 1 < std::ssize(read_) && read_[at].reading == reading; at += side) {
    const VideoFrame& frame = read_[at].frame;
    if (side * (frame.dts - dts) >= 0) return frame.dts != dts || frame.picture != twin.frame->picture;
  }
  return false;
}

// Whether another frame of the input fits the twin better.
bool Backlog::has_rival(std::ptrdiff_t at, const StoredFrames::Twin& twin) const {
  const VideoFrame& frame = read_[at].frame;
  const int side = twin.skew < 0s ? -1 : 1;
  for (at += side; at >= 0 && at < std::ssize(read_); at += side) {
    const VideoFrame& rival = read_[at].frame;
    const Duration apart = rival.born - frame.born;
    if (std::chrono::abs(apart) > std::chrono::abs(2 * twin.skew)) break;
    if (are_alike(rival, frame) && (twin.step != 0 || rival.dts == frame.dts) &&
        farness(twin.skew - apart) < farness(twin.skew))
      return true;
  }
  return false;
}

void Backlog::forget_found() {
  constexpr auto kReach = static_cast<std::int64_t>(kRemembered);
  boost::icl::interval_set<std::int64_t> wanted;
  for (const Read& each : read_) {
    if (each.missing || each.count == frames_)
      wanted.add(boost::icl::interval<std::int64_t>::closed(each.count - kReach, each.count + kReach));
  }
  std::erase_if(read_, [&](const Read& each) { return !contains(wanted, each.count); });
}

bool Backlog::needs(std::int64_t first, std::int64_t last, Duration due) const {
  const auto begin = std::ranges::lower_bound(read_, first - kContext, {}, &Read::count);
  const auto end = std::ranges::upper_bound(read_, last + kContext, {}, &Read::count);
  const auto next = std::find_if(begin, std::max(begin, end), [](const Read& each) { return each.missing; });
  return next < end && next->frame.born < due;
}

}  // namespace mixcast
