#include "mesh/playback/repeat_filter.h"

#include "base/term.h"
#include "media/ts_packet.h"

namespace mixcast {
namespace {

// Two origins that read a frame at once may date it this differently.
constexpr Duration kOriginSkew = 100ms;
// Of a standby's input. Timestamps that are further behind are taken for another encoder's.
constexpr std::chrono::seconds kLongestLag = 3s;
constexpr std::int64_t kDtsMask = (std::int64_t{1} << 33) - 1;

// Of the first and the last picture that begin in it.
std::optional<std::pair<std::int64_t, std::int64_t>> timestamps_of(ByteView media) {
  std::optional<std::pair<std::int64_t, std::int64_t>> span;
  for (; media.size() >= kTsPacketBytes; media = media.subspan(kTsPacketBytes)) {
    const TsPacket packet{media.first(kTsPacketBytes)};
    const auto dts = packet.dts();
    if (dts && (*packet.pes_stream() & 0xf0) == 0xe0) span = {span ? span->first : *dts, *dts};
  }
  return span;
}

}  // namespace

void RepeatFilter::note_played(const HeldSegment& segment) {
  id_ = segment.header().id;
  born_ = segment.body()->born();
  if (const auto span = timestamps_of(segment.body()->media())) dts_ = span->second;
}

bool RepeatFilter::repeats(const HeldSegment& segment) const {
  if (!id_ || !is_new_term(*id_, segment.header().id)) return false;
  const Duration later = segment.body()->born() - born_;
  if (later < kOriginSkew) return true;
  if (!dts_ || later > kLongestLag + kOriginSkew) return false;
  // A segment in which no picture begins is the rest of one that was not played.
  const auto span = timestamps_of(segment.body()->media());
  return !span || ((*dts_ - span->first) & kDtsMask) <= kLongestLag.count() * kTsTicksPerSecond;
}

}  // namespace mixcast
