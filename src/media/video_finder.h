#pragma once

#include <optional>

#include "media/program.h"

namespace mixcast {

// Learns which PID carries the video: the first program's first video stream. Where the tables do not say, it
// is the first PID that marks a random access point and is not plainly sound.
class VideoFinder {
 public:
  void observe(const TsPacket& packet);
  [[nodiscard]] bool is_video(const TsPacket& packet) const { return packet.pid() == video_pid_; }
  [[nodiscard]] const Program& program() const { return program_; }

 private:
  Program program_;
  std::optional<int> video_pid_;
};

}  // namespace mixcast
