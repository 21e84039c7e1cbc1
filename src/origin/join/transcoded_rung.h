#pragma once

#include "media/program.h"
#include "origin/join/audio_cut.h"

namespace mixcast::joiner {

// Whether all of those videos but the first were made by a server (--transcode).
[[nodiscard]] bool is_transcoded(std::span<const ElementaryStream> videos);

// A rung that a server has transcoded is no input. It has no say in which take is chosen, and a seam proves
// nothing about it: a file or a site gets it made again there (export/remakes.h). This only keeps it
// decodable, by giving each keyframe interval one take's pictures. That is the take to which the source
// changes first, since it changes for a reason.
class TranscodedRung {
 public:
  // For each packet of the rung. Returns false for those that lack their keyframe.
  [[nodiscard]] bool admits(const TsPacket& packet);
  // The arguments are cut_audio()'s. `at_keyframe` is about the source.
  [[nodiscard]] AudioCut cut(int pid, Surroundings old_input, Surroundings new_input, std::int64_t offset,
                             bool at_keyframe);

 private:
  std::optional<std::int64_t> keyframe_;  // Its time, unless the take has changed there or since.
  std::size_t packets_ = 0;               // Since then.
  bool awaits_keyframe_ = false;
  bool changes_at_keyframe_ = false;
};

}  // namespace mixcast::joiner
