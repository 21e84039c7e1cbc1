#include "media/frame_index.h"

namespace mixcast {
namespace {

constexpr std::int64_t kPacket = kTsPacketBytes;
constexpr std::int64_t kLongestFrame = kTsTicksPerSecond;
// So many fit in a picture's first packet, with or without a clock reference.
constexpr std::size_t kOpeningBytes = 128;

// FNV-1a. It goes byte by byte, so it does not matter where packets divide them.
void digest(std::uint64_t& state, ByteView bytes) {
  std::uint64_t hash = state;
  for (const std::uint8_t byte : bytes) hash = (hash ^ byte) * 0x100000001b3;
  state = hash;
}

bool names_remuxed_stream(const TsPacket& packet) {
  const ByteView pat = packet.pid() == kPatPid && packet.starts_unit() ? packet.payload() : ByteView{};
  return pat.size() > 5 && pat[0] == 0 && (pat[4] << 8 | pat[5]) == kRemuxedStreamId;
}

}  // namespace

void FrameIndex::add(ByteView media, Duration born, bool keyframe) {
  // The tables may be a keyframe away, so the video is known by its stream id. A new encoder may move it.
  if (keyframe) video_pid_.reset();
  for (std::int64_t at = 0; at + kPacket <= std::ssize(media); at += kPacket)
    add_packet(TsPacket{media.subspan(at, kPacket)}, size_ + at, born);
  size_ += std::ssize(media);
  if (frames_.empty()) return;
  frames_.back().end = size_;
  frames_.back().ends_in_tables = tables_.has_value();
}

void FrameIndex::forget_before(std::int64_t position) {
  frames_.erase(frames_.begin(), std::ranges::lower_bound(frames_, position, {}, &VideoFrame::end));
}

void FrameIndex::shift_births(Duration by) {
  for (VideoFrame& frame : frames_) frame.born += by;
}

std::vector<Take> FrameIndex::takes() const {
  const auto breaks = [](const VideoFrame& one, const VideoFrame& next) {
    return next.dts < one.dts || next.dts - one.dts > kLongestFrame;
  };
  std::vector<Take> takes;
  for (Take rest = frames_; !rest.empty(); rest = rest.subspan(takes.back().size())) {
    const auto last = std::ranges::adjacent_find(rest, breaks);
    takes.emplace_back(rest.begin(), last == rest.end() ? last : last + 1);
  }
  return takes;
}

bool FrameIndex::skips_from(std::int64_t position) const {
  constexpr std::size_t kSteps = 32;
  std::vector<std::int64_t> steps;
  std::int64_t longest = 0;
  for (std::size_t i = frames_.size(); i > 1 && steps.size() < kSteps; --i) {
    const std::int64_t step = frames_[i - 1].dts - frames_[i - 2].dts;
    frames_[i - 1].begin >= position ? void(longest = std::max(longest, step)) : steps.push_back(step);
  }
  if (steps.empty()) return false;
  std::ranges::sort(steps);
  const std::int64_t usual = steps[steps.size() / 4];
  const bool steady = 4 * steps[steps.size() * 3 / 4] <= 5 * usual;
  return steady && 2 * longest > 3 * usual;
}

void FrameIndex::add_packet(const TsPacket& packet, std::int64_t position, Duration born) {
  if (!video_pid_ && (packet.pes_stream().value_or(0) & 0xf0) == 0xe0) video_pid_ = packet.pid();
  if (packet.pid() != video_pid_) {
    if (packet.pid() == kPatPid && !tables_) tables_ = position;
    remuxed_ = remuxed_ || names_remuxed_stream(packet);
    if (packet.pes_stream() && !frames_.empty()) digest(frames_.back().sound, packet.elementary_bytes());
    return;
  }
  if (const auto dts = packet.dts()) begin_frame(*dts, packet.elementary_bytes(), position, born);
  tables_.reset();
  if (frames_.empty()) return;
  digest(frames_.back().picture, packet.elementary_bytes());
  frames_.back().video_end = position + kPacket;
}

void FrameIndex::begin_frame(std::int64_t dts, ByteView picture, std::int64_t position, Duration born) {
  const std::int64_t begin = tables_.value_or(position);
  if (!frames_.empty()) {
    VideoFrame& last = frames_.back();
    dts = last.dts + ticks_between(last.dts, dts);
    if (dts == last.dts) return;
    last.end = begin;
    last.ends_in_tables = false;
  }
  constexpr std::uint64_t kFnvBasis = 0xcbf29ce484222325;
  frames_.push_back({dts, born, kFnvBasis, 0, kFnvBasis, begin, position});
  digest(frames_.back().opening, picture.first(std::min(picture.size(), kOpeningBytes)));
}

}  // namespace mixcast
