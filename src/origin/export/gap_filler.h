#pragma once

#include <deque>

#include "media/silence.h"
#include "origin/export/remux.h"

namespace mixcast {

// Browsers play a track's frames of sound back to back, whatever their timestamps. So this puts silent frames
// into each gap, and the sound behind it stays with its picture. Timestamps that soon make up for a long step
// are only uneven, and have no gap.
class GapFiller {
 public:
  enum class Ends {
    kOpen,
    kFilled,  // Each track lasts as long as the pictures, since HLS players wait for every track.
  };

  GapFiller(const Remux& remux, Ends ends, Remux::Visitor visit);

  // Visits all units, and the silence among them.
  Result<> play();

 private:
  struct Sound {
    ElementaryStream stream;
    std::optional<Silence> silence;
    std::int64_t units = 0;
    std::optional<std::int64_t> last;  // When the latest frame begins, on the timeline.
    std::int64_t end = 0;
    bool is_silent = false;
    double ahead = 0;  // Played back to back, its frames are over so many ticks before `end`.
  };

  Result<> pass_on(std::size_t most_held);
  [[nodiscard]] std::int64_t lasting_lead(const Remux::Unit& unit, const Sound& sound) const;
  Result<> follow_picture(const Remux::Unit& picture);
  Result<> fill_before(const Remux::Unit& unit, Sound& sound);
  Result<> write_silence(std::size_t track, std::int64_t time);

  const Remux& remux_;
  Ends ends_;
  Remux::Visitor visit_;
  std::deque<Remux::Unit> held_;
  std::map<std::size_t, Sound> sounds_;  // By track.
};

}  // namespace mixcast
