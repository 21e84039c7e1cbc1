#include "lab/failover/footage.h"

#include "lab/source/transport_stream.h"
#include "media/ts_packet.h"

namespace mixcast::lab::failover {
namespace {

constexpr std::size_t kPictureBytes = 2 * kTsPacketBytes;
constexpr std::size_t kTableBytes = 2 * kTsPacketBytes;
constexpr Duration kStepBackAt = 20s;

}  // namespace

Footage::Footage(Duration length, Duration keyframe_interval, Duration step_back)
    : step_back_(static_cast<int>(step_back / kFrameTime)) {
  for (std::size_t offset = 0; size() * kFrameTime < length; offset += frames_.back().size) {
    const bool keyframe = size() % (keyframe_interval / kFrameTime) == 0;
    frames_.push_back({size() * kFrameTime, offset, kPictureBytes + (keyframe ? kTableBytes : 0), keyframe});
    if (frames_.back().due >= kStepBackAt) frames_.back().queued = step_back;
  }
  streams_ = {render_stream(frames_, 1), render_stream(frames_, 2)};
}

std::vector<int> Footage::frames_in(ByteView media) const {
  std::vector<int> frames;
  while (!media.empty()) {
    const std::size_t tables = TsPacket{media.first(kTsPacketBytes)}.pid() == kPatPid ? kTableBytes : 0;
    const auto stamp =
        media.size() > tables ? TsPacket{media.subspan(tables, kTsPacketBytes)}.dts() : std::nullopt;
    int frame = static_cast<int>(stamp.value_or(0) * 1000 / kTsTicksPerSecond / (kFrameTime / 1ms));
    if (!begins_with(media, frame)) frame += step_back_;
    const bool whole = begins_with(media, frame);
    frames.push_back(whole ? frame : -1);
    media = media.subspan(whole ? frames_[frame].size : kTsPacketBytes);
  }
  return frames;
}

Cut Footage::cut(int frame, Instant born, bool other_encoder) const {
  const ByteView media = bytes_of(frame, other_encoder);
  return {born, frames_[frame].keyframe, media.size(), {media.begin(), media.end()}};
}

bool Footage::begins_with(ByteView media, int frame) const {
  if (frame >= size()) return false;
  const ByteView found = media.first(std::min(media.size(), frames_[frame].size));
  return std::ranges::equal(found, bytes_of(frame, false)) ||
         std::ranges::equal(found, bytes_of(frame, true));
}

ByteView Footage::bytes_of(int frame, bool other_encoder) const {
  return ByteView{streams_[other_encoder]}.subspan(frames_[frame].offset, frames_[frame].size);
}

}  // namespace mixcast::lab::failover
