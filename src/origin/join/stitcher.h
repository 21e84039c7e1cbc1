#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/segment.h"
#include "media/program.h"
#include "origin/join/audio_cut.h"

namespace mixcast::joiner {

// What a reader sees of a seam.
enum class Stamps {
  kAsRead,
  kContinued,  // The new input's timestamps and continuity counters go on from the old one's.
};

// Passes on the clips of an edit list, and gives each audio track, and each further rung of a ladder, its own
// cut at the seams (audio_cut.h). The stream of one muxer passes as it is.
class Stitcher {
 public:
  explicit Stitcher(Stamps stamps) : stamps_(stamps) {}

  // Before the first clip of another input.
  void seam(Surroundings old_input, Surroundings new_input, std::int64_t offset);
  void add(Segment clip);
  // A clip is held back while a seam can still change it, unless the stream has `ended`.
  [[nodiscard]] std::optional<Segment> poll(bool ended = false);

  // The seams at which audio may be missing or repeated, and those at which neither input had it.
  [[nodiscard]] const std::set<EventTime>& unproved() const { return unproved_; }
  [[nodiscard]] const std::set<EventTime>& losses() const { return losses_; }

 private:
  [[nodiscard]] std::set<int> side_tracks(Surroundings input) const;
  [[nodiscard]] Bytes shifted_cues(const TsPacket& packet);
  void drop_last(int pid, std::size_t count);
  void append(Bytes& media, ByteView packets, std::int64_t shift);

  Stamps stamps_;
  std::int64_t shift_ = 0;  // For this input's timestamps.
  ProgramTables tables_;
  std::map<int, SectionReader> cues_;  // By PID.
  std::deque<Segment> held_;
  // By PID: how many packets of this input are out. While that is negative, they are left out.
  std::map<int, std::int64_t> written_;
  struct Counter {
    std::optional<int> last;   // As it was passed on.
    std::optional<int> shift;  // For this input's.
  };
  std::map<int, Counter> counters_;  // By PID.
  std::set<EventTime> unproved_;
  std::set<EventTime> losses_;
};

}  // namespace mixcast::joiner
