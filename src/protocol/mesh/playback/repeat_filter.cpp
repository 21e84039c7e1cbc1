#include "protocol/mesh/playback/repeat_filter.h"

#include "base/term.h"
#include "media/skew.h"
#include "media/ts_packet.h"

namespace mixcast {
namespace {

// Two origins that read a frame at once may date it this differently.
constexpr Duration kOriginSkew = 100ms;
// Where both pictures and timestamps recur, as in a loop, a standby's input is taken to be no later than
// this. It is the longest that a wrong guess stops the picture.
constexpr std::chrono::seconds kGuessedLag = 3s;
// Twice the most skew at 60 frames a second, so that the pictures of a still or a loop are seen to recur.
constexpr std::size_t kRemembered = 1024;
// What a successor publishes again is dated just after its predecessor's last segment, which we may lack.
constexpr Duration kPublishedAgain = 500ms;
constexpr std::size_t kSegmentsRemembered = 16;
// Within one run, numbers rise more slowly than this. The next run begins at one for each millisecond.
constexpr Duration kLeastSpacing = 10ms;
constexpr SegmentId kLargestBurst = 100;
constexpr std::int64_t kShortestFrame = kTsTicksPerSecond / 120;
// Past a keyframe's parameter sets, which are always the same.
constexpr std::size_t kHashedBytes = 512;
// Past the 700 bytes of its own settings with which x264 begins. They are kept as they are, since two
// origins may end a segment anywhere in them.
constexpr std::size_t kSequelBytes = 1024;

// In ticks, on a clock of 33 bits that wraps.
constexpr std::int64_t since(std::int64_t from, std::int64_t to) {
  return (to - from) & ((std::int64_t{1} << 33) - 1);
}

std::size_t digest_of(const Body& segment) {
  const ByteView media = segment.media();
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(media.data()), media.size()});
}

// A version in the middle of a piece may end with a chunk mark, which is no whole packet.
std::vector<TsPacket> packets_in(const Body& segment) {
  std::vector<TsPacket> packets;
  Reader media{segment.media()};
  for (const PieceIndex::Entry& version : segment.index().versions) {
    for (ByteView rest = media.bytes(std::min(version.size, media.remaining()));
         rest.size() >= kTsPacketBytes; rest = rest.subspan(kTsPacketBytes))
      packets.emplace_back(rest.first(kTsPacketBytes));
  }
  return packets;
}

}  // namespace

bool RepeatFilter::Picture::looks_like(const Picture& other) const {
  const auto [mine, theirs] = std::ranges::mismatch(sequel, other.sequel);
  return hash == other.hash && (mine == sequel.end() || theirs == other.sequel.end());
}

void RepeatFilter::note_played(const Body& segment) {
  if (std::exchange(rung_, segment.rung()) != segment.rung()) shown_.clear();
  id_ = segment.header().id;
  if (rung_ != kWholeStream) last_number_ = segment.index().end() - 1;
  born_ = segment.born();
  refused_ = false;
  follower_.reset();
  if (digests_.size() == kSegmentsRemembered) digests_.pop_front();
  digests_.push_back(digest_of(segment));
  for (Picture& picture : pictures_in(segment)) {
    if (!segment.header().keyframe) picture.sequel = Bytes{};
    shown_.push_back(std::move(picture));
  }
  while (shown_.size() > kRemembered) shown_.pop_front();
}

bool RepeatFilter::repeats(const Body& segment) {
  if (!begins_run(segment) || segment.header().id == follower_) return false;
  // A successor may publish the last segments again. What follows the one that we played last is new.
  const std::size_t digest = digest_of(segment);
  const bool again = !shown_.empty() && std::ranges::count(digests_, digest) == 1 &&
                     segment.born() - born_ < kPublishedAgain;
  if (again && digest == digests_.back()) follower_ = segment.header().id + 1;
  const bool repeat = again || is_repeat(segment);
  refused_ = refused_ || repeat;
  return repeat;
}

bool RepeatFilter::is_repeat(const Body& segment) const {
  const Duration later = segment.born() - born_;
  // Only after an exact splice does a run begin between keyframes, and then it may have the very next frame.
  const bool goes_on = !shown_.empty() && !segment.header().keyframe && !refused_ && later > 0s;
  if (later < kOriginSkew && !goes_on) return true;
  if (shown_.empty() || later > kMostSkew + kOriginSkew) return false;
  // A segment in which no picture begins is the rest of one: of the last that we showed, or of one skipped.
  // The exception is a switch point, whose piece may have only the tables.
  const std::vector<Picture> pictures = pictures_in(segment);
  const bool switch_point = segment.rung() != kWholeStream && segment.header().keyframe;
  return pictures.empty() ? later >= kOriginSkew && !switch_point : was_shown(pictures.front());
}

bool RepeatFilter::begins_run(const Body& segment) const {
  if (!id_) return false;
  const Duration later = std::max<Duration>(segment.born() - born_, 0s);
  if (segment.rung() != rung_) {
    const SegmentId last = rung_ == kWholeStream ? *id_ : last_number_;
    return segment.index().first - last > kLargestBurst + later / 1ms;
  }
  // At a switchover the serials may jump while the numbers go on.
  if (rung_ != kWholeStream && segment.index().first == last_number_ + 1) return false;
  return is_new_term(*id_, segment.header().id) ||
         (!shown_.empty() && segment.header().id - *id_ > kLargestBurst + later / kLeastSpacing);
}

bool RepeatFilter::was_shown(const Picture& picture) const {
  // Bytes that we showed longer ago are those of a loop, or of a source that has begun again.
  const auto alike = [&](const Picture& each) { return each.looks_like(picture); };
  if (std::ranges::count_if(shown_, alike) == 1) {
    const auto twin = std::ranges::find_if(shown_, alike);
    std::int64_t played = 0;  // Since then. A jump in the timestamps takes no time.
    for (auto each = twin; each + 1 != shown_.end(); ++each) {
      if (const std::int64_t step = since(each->dts, each[1].dts); step <= kTsTicksPerSecond) played += step;
    }
    return picture.born - twin->born <= kMostSkew + kOriginSkew &&
           played <= kMostSkew / 1s * kTsTicksPerSecond;
  }
  // Those of a still recur, but with other timestamps.
  const auto same = [&](const Picture& each) { return alike(each) && each.dts == picture.dts; };
  if (std::ranges::count_if(shown_, same) == 1) return true;
  if (std::ranges::any_of(shown_, same)) return picture.born - born_ <= kGuessedLag + kOriginSkew;
  // One that we never had, but that lies behind. If we have lately shown another for that time, the
  // timestamps have another base.
  std::int64_t step = kTsTicksPerSecond / 20;
  for (std::size_t i = 1; i < shown_.size(); ++i) {
    const std::int64_t each = since(shown_[i - 1].dts, shown_[i].dts);
    if (each >= kShortestFrame) step = std::min(step, each);
  }
  const auto at_that_time = [&](const Picture& each) {
    return std::abs(ticks_between(each.dts, picture.dts)) <= step * 3 / 4 &&
           picture.born - each.born <= 2 * kMostSkew;
  };
  const Duration behind = since(picture.dts, shown_.back().dts) * 1000 / kTsTicksPerSecond * 1ms;
  return behind + (picture.born - born_) <= kMostSkew + kOriginSkew &&
         std::ranges::none_of(shown_, at_that_time);
}

std::vector<RepeatFilter::Picture> RepeatFilter::pictures_in(const Body& segment) {
  std::vector<Picture> pictures;
  std::optional<int> pid;
  std::size_t hashed = 0;
  for (const TsPacket& packet : packets_in(segment)) {
    if (const auto dts = packet.dts(); dts && (*packet.pes_stream() & 0xf0) == 0xe0) {
      pictures.push_back({*dts, 0, segment.born()});
      pid = packet.pid();
      hashed = 0;
    }
    if (packet.pid() != pid) continue;
    Picture& picture = pictures.back();
    ByteView bytes = packet.elementary_bytes();
    for (; !bytes.empty() && hashed < kHashedBytes; bytes = bytes.subspan(1), ++hashed)
      picture.hash = picture.hash * 257 + bytes[0];
    bytes = bytes.first(std::min(bytes.size(), kSequelBytes - picture.sequel.size()));
    picture.sequel.insert(picture.sequel.end(), bytes.begin(), bytes.end());
  }
  return pictures;
}

}  // namespace mixcast
