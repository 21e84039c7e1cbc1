#pragma once

#include "origin/join/audio_cut.h"

namespace mixcast::joiner {

// A lower rung at a seam.
struct RungAtSeam {
  int pid = 0;
  int main_pid = 0;
  std::int64_t offset = 0;  // This and the next are as cut_audio() takes them.
  std::int64_t written = 0;
  std::optional<std::int64_t> latest;  // The last picture written of this connection, by the new timestamps.
};

// Each server's transcoder resumes at a keyframe of its own after a reconnect or a crash. So the pictures
// that two inputs have nearest to a seam may be seconds apart, or of two connections. This lets the main
// video tell the connection, and cuts at the keyframe that leaves the most pictures. Nothing if every cut
// would lose some that the old input has before the seam, or the new one behind it.
[[nodiscard]] std::optional<AudioCut> cut_resuming_rung(const RungAtSeam& rung, Surroundings old_input,
                                                        Surroundings new_input);

}  // namespace mixcast::joiner
