#pragma once

#include "base/segment.h"
#include "base/term.h"
#include "media/skew.h"
#include "media/ts_packet.h"

namespace mixcast {

// Tells where a viewer's segments leave something out, so that a decoder must wait for a keyframe. Numbers
// jump at a takeover too, but the new origin may go on with the very next picture.
class SkipFinder {
 public:
  // For each played segment.
  [[nodiscard]] bool follows_skip(const Segment& segment) {
    const SegmentId last = std::exchange(last_id_, segment.id).value_or(segment.id - 1);
    const bool is_takeover = is_new_term(last, segment.id) || (awaits_picture_ && segment.id == last + 1);
    goes_on_ = note_pictures(segment, is_takeover && (awaits_picture_ || !segment.keyframe));
    awaits_picture_ = is_takeover && !goes_on_.has_value() && (awaits_picture_ || !segment.keyframe);
    if (awaits_picture_) return false;
    last_born_ = segment.born;
    return is_takeover ? !has_next_picture() : segment.id != last + 1;
  }
  // Whether that segment has the very next picture, however much later it was born.
  [[nodiscard]] bool has_next_picture() const { return goes_on_ == true; }
  // Whether that will show only with a later segment, which has a picture.
  [[nodiscard]] bool is_undecided() const { return awaits_picture_; }

 private:
  static constexpr Duration kLongestSplice = 3s;

  // Whether the first that begins here comes one frame after the last. Only an exact splice begins a term
  // between keyframes, but its server's timestamps may have another start, as over RTMP. They then show a
  // skip only if the births allow for it. After a long pause, it is rather the term's beginning that was
  // missed.
  std::optional<bool> note_pictures(const Segment& segment, bool is_spliced) {
    const Duration later = segment.born - last_born_;
    const std::int64_t longest_skip = (later + kUsualSkew) / 1ms * kTsTicksPerSecond / 1000;
    std::optional<bool> goes_on;
    for (ByteView media = segment.media; media.size() >= kTsPacketBytes;
         media = media.subspan(kTsPacketBytes)) {
      const TsPacket packet{media.first(kTsPacketBytes)};
      const auto dts = packet.dts();
      if (!dts || (*packet.pes_stream() & 0xf0) != 0xe0) continue;
      const std::int64_t step = ticks_between(std::exchange(last_dts_, dts).value_or(*dts), *dts);
      if (!goes_on)
        goes_on = (step > 0 && 2 * step < 3 * step_) ||
                  (is_spliced && later <= kLongestSplice &&
                   (step <= 0 || step > std::max(longest_skip, kTsTicksPerSecond)));
      step_ = step;
    }
    return goes_on;
  }

  std::optional<SegmentId> last_id_;
  std::optional<std::int64_t> last_dts_;
  std::int64_t step_ = 0;
  EventTime last_born_;
  std::optional<bool> goes_on_;
  bool awaits_picture_ = false;  // A term has begun between keyframes, and has had no picture yet.
};

}  // namespace mixcast
