#include "media/alignment.h"

#include <cstdlib>
#include <map>
#include <set>
#include <tuple>

namespace mixcast {
namespace {

constexpr int kMostCompared = 600;
// A packet lost on the way to one server spoils a picture, and must not make it another encoder.
constexpr int kPicturesPerFlaw = 20;

// Two muxers may pack one encoder's sound differently. So where pictures and timestamps agree, other sound
// refutes them only from this skew on, where the timestamps may be those of a loop that has begun again.
constexpr Duration kShortestLoop = 2s;

// So many different ones, all in the right place, are no chance.
constexpr std::size_t kTellingSounds = 2;

// Among this many frames a still picture repeats, though H.264 counts them in each header, usually to 16.
constexpr std::size_t kStillRepeats = 48;
// That count takes longer than this, even at 60 frames a second.
constexpr std::int64_t kBeforeStillRepeats = kTsTicksPerSecond / 4;

// What the bytes say of one offset.
struct Evidence {
  int same_pictures = 0;
  int other_pictures = 0;
  bool has_rare_picture = false;
  // Where frames fall between two of the other take's. One such place is a gap in that one's input.
  std::set<std::size_t> unpaired;
  int same_sound = 0;              // Less the frames whose sound differs.
  std::set<std::uint64_t> sounds;  // Those that agree. Silence is only one.

  [[nodiscard]] bool confirms() const {
    return same_pictures > 0 && other_pictures * kPicturesPerFlaw <= same_pictures;
  }
  [[nodiscard]] bool says_nothing() const {
    return same_pictures + other_pictures == 0 && unpaired.size() < 2;
  }
};

// The beginnings of two incomplete pictures prove nothing, unless they are rare.
bool look_alike(Take one, const VideoFrame& frame, Take other, const VideoFrame& twin,
                const Recurring& recurring) {
  const int incomplete = (&frame == &one.back()) + (&twin == &other.back());
  return (frame.picture == twin.picture && incomplete < 2) ||
         (incomplete > 0 && frame.opening == twin.opening && recurring.is_rare(frame));
}

Evidence compare(Take one, Take other, std::int64_t offset, const Recurring& recurring) {
  Evidence evidence;
  const Take overlap = one.subspan(find_frame(one, other.front().dts - offset).index);
  for (const VideoFrame& frame : overlap.first(std::min<std::size_t>(overlap.size(), kMostCompared))) {
    const auto [index, found] = find_frame(other, frame.dts + offset);
    if (index == other.size()) break;
    if (!found) {
      evidence.unpaired.insert(index);
      continue;
    }
    const VideoFrame& twin = other[index];
    const bool complete = &frame != &one.back() && &twin != &other.back();
    const bool alike = look_alike(one, frame, other, twin, recurring);
    evidence.same_pictures += alike;
    evidence.has_rare_picture |= alike && recurring.is_rare(frame);
    evidence.other_pictures += complete && frame.picture != twin.picture;
    if (complete && (frame.sound != 0 || twin.sound != 0))
      evidence.same_sound += frame.sound == twin.sound ? 1 : -1;
    if (complete && frame.sound == twin.sound && frame.sound != 0) evidence.sounds.insert(frame.sound);
  }
  return evidence;
}

// Offsets that are worth trying, each with the skew that it implies.
using Candidates = std::map<std::int64_t, Duration>;

// An overlap includes an end of one of the takes. Each frame that looks like such an end suggests an offset.
void add_lookalikes(Take probed, Take searched, int sign, const Recurring& recurring,
                    Candidates& candidates) {
  const std::size_t last = probed.size() - 1;
  for (const std::size_t probe : {std::size_t{0}, last - (last > 0), last}) {
    for (const VideoFrame& frame : searched) {
      const Duration skew = std::chrono::abs(frame.born - probed[probe].born);
      if (!look_alike(probed, probed[probe], searched, frame, recurring) || skew > kMostSkew) continue;
      const std::int64_t offset = sign * (frame.dts - probed[probe].dts);
      const auto near = candidates.lower_bound(offset - kRounding);
      if (near == candidates.end() || near->first > offset + kRounding) candidates.emplace(offset, skew);
    }
  }
}

// In the middle of what they share. A muxer may have held back the frames at either end.
Duration usual_skew(Take one, Take other, std::int64_t offset) {
  const std::size_t begin = find_frame(one, other.front().dts - offset).index;
  const std::size_t end = find_frame(one, other.back().dts - offset).index;
  const VideoFrame& frame = one[std::min((begin + end) / 2, one.size() - 1)];
  const VideoFrame& twin = other[std::min(find_frame(other, frame.dts + offset).index, other.size() - 1)];
  return std::chrono::abs(twin.born - frame.born);
}

// Whether a still picture would have fitted in a second place too, among so many frames.
bool rules_out_still(std::size_t frames, std::int64_t shift) {
  const bool two_complete = frames > 2;
  return frames >= kStillRepeats || (two_complete && std::abs(shift) < kBeforeStillRepeats);
}

}  // namespace

void Recurring::add(std::span<const VideoFrame> frames) {
  knows_ = knows_ || frames.size() >= kStillRepeats;
  for (std::unordered_set<std::uint64_t> seen; const VideoFrame& frame : frames) {
    if (!seen.insert(frame.opening).second) openings_.insert(frame.opening);
  }
}

std::optional<Alignment> align(Take one, Take other, const Recurring& recurring, bool own_starts) {
  if (one.empty() || other.empty()) return std::nullopt;
  // If the timestamps are the same, the offset is zero, or as many wraps as only one of the two has seen.
  const std::int64_t born_apart = (other.front().born - one.front().born) / 1ms * kTsTicksPerSecond / 1000;
  const std::int64_t skew_ticks = ticks_between(one.front().dts + born_apart, other.front().dts);
  const std::int64_t zero = other.front().dts - one.front().dts - born_apart - skew_ticks;
  const Duration skew = std::abs(skew_ticks) * 1000 / kTsTicksPerSecond * 1ms;

  Candidates candidates;
  add_lookalikes(one, other, 1, recurring, candidates);
  add_lookalikes(other, one, -1, recurring, candidates);
  const bool unmistakable = candidates.size() == 1 && rules_out_still(std::max(one.size(), other.size()),
                                                                      candidates.begin()->first - zero);
  for (auto& [offset, implied] : candidates) implied = own_starts ? usual_skew(one, other, offset) : implied;
  if (skew <= kMostSkew) candidates.emplace(zero, skew);

  // A still picture fits in many places. Then equal timestamps decide, then what is rare, then the least
  // skew.
  using Rank = std::tuple<bool, bool, bool, bool, Duration>;
  std::multimap<Rank, Alignment> confirmed;
  int telling_ones = 0;
  for (const auto& [offset, implied] : candidates) {
    const Evidence evidence = compare(one, other, offset, recurring);
    const bool other_sound = evidence.same_sound < 0;
    if (!evidence.confirms() || (other_sound && (offset != zero || implied > kShortestLoop))) continue;
    const bool telling = evidence.sounds.size() >= kTellingSounds || evidence.has_rare_picture;
    telling_ones += telling;
    confirmed.emplace(Rank{other_sound, evidence.other_pictures != 0, offset != zero, !telling, implied},
                      Alignment{offset, implied, true, telling});
  }
  // Where the timestamps say that the takes do not overlap, only pictures or sounds that fit nowhere else
  // overrule them.
  const bool overruled = ((unmistakable || own_starts) && !confirmed.empty()) || telling_ones == 1;
  if (!overruled && skew <= kMostSkew && compare(one, other, zero, recurring).says_nothing())
    return Alignment{zero, skew};
  return confirmed.empty() ? std::nullopt : std::optional{confirmed.begin()->second};
}

bool allows(Take one, Take other, std::int64_t offset) {
  const Evidence evidence = compare(one, other, offset, {});
  return evidence.other_pictures * kPicturesPerFlaw <= evidence.same_pictures && evidence.same_sound >= 0;
}

Take born_between(Take take, Duration from, Duration to) {
  const auto begin = std::ranges::lower_bound(take, from, {}, &VideoFrame::born);
  return {begin, std::ranges::upper_bound(begin, take.end(), to, {}, &VideoFrame::born)};
}

FramePlace find_frame(Take take, std::int64_t dts) {
  const auto frame = std::ranges::lower_bound(take, dts - kRounding, {}, &VideoFrame::dts);
  return {static_cast<std::size_t>(frame - take.begin()),
          frame != take.end() && frame->dts <= dts + kRounding};
}

std::int64_t end_of(const VideoFrame& theirs, const VideoFrame& ours, bool complete) {
  const std::int64_t end = theirs.picture == ours.picture
                               ? ours.video_end + theirs.end - theirs.video_end
                               : ours.video_begin + theirs.end - theirs.video_begin;
  // Another muxer may have put more sound behind this picture.
  return complete && !theirs.ends_in_tables ? std::min(end, ours.end) : end;
}

}  // namespace mixcast
