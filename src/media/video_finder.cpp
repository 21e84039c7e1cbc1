#include "media/video_finder.h"

namespace mixcast {
namespace {

bool is_sound(const TsPacket& packet) {
  const int stream = packet.pes_stream().value_or(0);
  return (stream & 0xe0) == 0xc0 || stream == 0xbd;
}

}  // namespace

void VideoFinder::observe(const TsPacket& packet) {
  if (program_.is_table(packet)) {
    program_.observe(packet);
    if (const auto* video = program_.first(ElementaryStream::Kind::kVideo)) video_pid_ = video->pid;
  } else if (!video_pid_ && packet.random_access() && !is_sound(packet)) {
    video_pid_ = packet.pid();
  }
}

}  // namespace mixcast
