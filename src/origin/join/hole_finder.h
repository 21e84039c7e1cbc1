#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/units.h"
#include "media/stream_reader.h"
#include "origin/join/audio_cut.h"

namespace mixcast::joiner {

// Checks what an export writes. A take's loss shows at a later picture, which may come from another take, and
// each track has cuts and patches of its own. So near a seam only the result tells what is lost or repeated.
class HoleFinder {
 public:
  // `shift` puts the packet's timestamps on the export's one timeline.
  void add(const TsPacket& packet, std::int64_t shift, EventTime born) { result_.add(packet, shift, born); }
  void note_seam(Surroundings old_input, Surroundings new_input, EventTime born);
  // Each packet as its take has it. A muxer that begins anew counts its tables and pictures from 0.
  void note_input(const TsPacket& packet, EventTime born);
  // Where audio is missing near a seam, unless the encoder began anew there.
  [[nodiscard]] std::set<EventTime> holes() const;
  // Where a track's frames do not rise near a seam. An encoder may step back too, but then so does a take.
  [[nodiscard]] std::set<EventTime> repeats() const;

 private:
  struct StepBack {
    int pid = 0;
    bool is_video = false;
    std::int64_t ticks = 0;
    EventTime from;  // The births of the two frames.
    EventTime to;
  };
  // Follows the timestamps of each track that the encoder has sent.
  struct Steps {
    struct Track {
      Repeats repeats;
      int counter = 0;
      std::optional<std::int64_t> due;     // The next frame's timestamp, in AAC.
      std::optional<std::int64_t> latest;  // The last frame's.
      EventTime born;
      std::deque<std::size_t> recent;  // Digests.
    };

    void add(const TsPacket& packet, std::int64_t shift, EventTime born);
    // A picture has no `sound`.
    void note_frame(int pid, std::int64_t time, ByteView sound, EventTime born);
    // What follows is another stream, with the same tables.
    void begin_anew();

    StreamReader reader;
    std::map<int, Track> tracks;  // By PID.
    std::set<EventTime> holes;
    std::vector<StepBack> back;
  };

  Steps result_;
  Steps input_;
  std::set<EventTime> seams_;
  std::set<EventTime> restarts_;
  int pat_counter_ = 0;
  bool has_video_ = false;
};

}  // namespace mixcast::joiner
