#pragma once

#include "base/units.h"
#include "media/continuity.h"
#include "origin/join/audio_cut.h"

namespace mixcast::joiner {

// Settles a seam at which a track's cut was not proved, by what the export has in the end. Later cuts and
// patches may have mended it. Nothing is missing or repeated if the export's track has each input's bytes
// around the seam in one piece and at one place, and the two overlap there.
class Overlay {
 public:
  // `may_abut`: the old input's track ends with one encoder, and the new one's begins with the next.
  Overlay(int pid, Surroundings old_input, Surroundings new_input, EventTime born, bool may_abut);

  // Each packet of the export, from before the surroundings on.
  void add(const TsPacket& packet) { result_.add(pid_, packet); }
  [[nodiscard]] bool is_proved() const;
  [[nodiscard]] EventTime born() const { return born_; }

 private:
  struct Track {
    void add(int pid, const TsPacket& packet);

    Repeats repeats;
    Bytes bytes;
  };

  [[nodiscard]] Bytes near_seam(Surroundings input) const;

  int pid_;
  EventTime born_;
  bool may_abut_;
  Bytes old_;
  Bytes new_;
  Track result_;
};

// Whether the new input begins with the picture at which the old one's encoder began anew, and the old one
// has nothing of that track behind it.
[[nodiscard]] bool begins_at_restart(int video_pid, int pid, Surroundings old_input, Surroundings new_input,
                                     std::int64_t offset);

}  // namespace mixcast::joiner
