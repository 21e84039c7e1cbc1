#include "mesh/playback/repeat_filter.h"

#include "base/term.h"
#include "media/ts_packet.h"

namespace mixcast {
namespace {

// Two origins that read a frame at once may date it this differently.
constexpr Duration kOriginSkew = 100ms;
// Of a standby's input. It is also the longest that a wrong guess stops the picture.
constexpr std::chrono::seconds kLongestLag = 3s;
// Several keyframe intervals, so that the pictures of a still are seen to recur.
constexpr std::size_t kRemembered = 512;
// Past a keyframe's parameter sets, which are always the same.
constexpr std::size_t kHashedBytes = 512;

// In ticks, on a clock of 33 bits that wraps.
constexpr std::int64_t since(std::int64_t from, std::int64_t to) {
  return (to - from) & ((std::int64_t{1} << 33) - 1);
}

}  // namespace

void RepeatFilter::note_played(const HeldSegment& segment) {
  id_ = segment.header().id;
  born_ = segment.body()->born();
  for (const Picture& picture : pictures_in(segment)) shown_.push_back(picture);
  while (shown_.size() > kRemembered) shown_.pop_front();
}

bool RepeatFilter::repeats(const HeldSegment& segment) const {
  if (!id_ || !is_new_term(*id_, segment.header().id)) return false;
  const Duration later = segment.body()->born() - born_;
  if (later < kOriginSkew) return true;
  if (shown_.empty() || later > kLongestLag + kOriginSkew) return false;
  // A segment in which no picture begins is the rest of one that was not played.
  const std::vector<Picture> pictures = pictures_in(segment);
  return pictures.empty() || was_shown(pictures.front());
}

bool RepeatFilter::was_shown(const Picture& picture) const {
  const auto recent = [&](const Picture& each) {
    return since(each.dts, shown_.back().dts) <= kLongestLag.count() * kTsTicksPerSecond;
  };
  if (std::ranges::count(shown_, picture) > 0) return true;
  // Bytes that recur, or that we showed longer ago, are those of a still or a loop.
  if (std::ranges::count(shown_, picture.hash, &Picture::hash) == 1)
    return recent(*std::ranges::find(shown_, picture.hash, &Picture::hash));
  // One that we never had, but that lies behind. If we showed another for that time, the timestamps have
  // another base.
  const auto at_that_time = [&](const Picture& each) {
    return since(each.dts, picture.dts) < kTsTicksPerSecond / 20;
  };
  return recent(picture) && std::ranges::none_of(shown_, at_that_time);
}

std::vector<RepeatFilter::Picture> RepeatFilter::pictures_in(const HeldSegment& segment) {
  std::vector<Picture> pictures;
  std::optional<int> pid;
  std::size_t hashed = 0;
  for (ByteView rest = segment.body()->media(); rest.size() >= kTsPacketBytes;
       rest = rest.subspan(kTsPacketBytes)) {
    const TsPacket packet{rest.first(kTsPacketBytes)};
    if (const auto dts = packet.dts(); dts && (*packet.pes_stream() & 0xf0) == 0xe0) {
      pictures.push_back({*dts});
      pid = packet.pid();
      hashed = 0;
    }
    if (packet.pid() != pid) continue;
    const ByteView bytes = packet.elementary_bytes();
    for (std::size_t i = 0; i < bytes.size() && hashed < kHashedBytes; ++i, ++hashed)
      pictures.back().hash = pictures.back().hash * 257 + bytes[i];
  }
  return pictures;
}

}  // namespace mixcast
