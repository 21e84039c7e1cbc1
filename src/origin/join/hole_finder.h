#pragma once

#include <map>
#include <set>

#include "base/units.h"
#include "media/stream_reader.h"

namespace mixcast::joiner {

// Finds missing audio in what an export writes. A take's loss shows at a later picture, which may come from
// another take, and each audio track has a cut of its own. So near a seam only the result tells what is lost.
class HoleFinder {
 public:
  // `shift` puts the packet's timestamps on the export's one timeline.
  void add(const TsPacket& packet, std::int64_t shift, EventTime born);
  void note_seam(EventTime born) { seams_.insert(born); }
  // Each packet as its take has it. A muxer that begins anew counts its tables and pictures from 0.
  void note_input(const TsPacket& packet, EventTime born);
  // Those near a seam, unless the encoder began anew there.
  [[nodiscard]] std::set<EventTime> holes() const;

 private:
  struct Track {
    Repeats repeats;
    int counter = 0;
    std::optional<std::int64_t> due;  // The next frame's timestamp.
  };

  StreamReader reader_;
  std::map<int, Track> tracks_;  // By PID.
  std::set<EventTime> seams_;
  std::set<EventTime> holes_;
  std::set<EventTime> restarts_;
  int pat_counter_ = 0;
  bool has_video_ = false;
};

}  // namespace mixcast::joiner
