#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/result.h"
#include "media/program.h"
#include "origin/join/audio_cut.h"
#include "origin/join/clip.h"
#include "origin/join/hole_finder.h"
#include "origin/join/overlay.h"
#include "origin/join/patcher.h"
#include "origin/join/transcoded_rung.h"

namespace mixcast::joiner {

// What a reader sees of a seam.
enum class Stamps {
  kAsRead,
  kContinued,  // The new input's timestamps and continuity counters go on from the old one's.
};

// Passes on the clips of an edit list, and gives each audio track, and each further rung of an encoder's
// ladder, its own cut at the seams (audio_cut.h), and what only another take has of it (patcher.h). The
// stream of one muxer passes as it is.
class Stitcher {
 public:
  // It yields nothing for a clip that cannot be read. That is a loss like any other, which no cut relies on.
  using Source = std::function<std::optional<Segment>(const Clip&)>;
  using Sink = std::function<Result<>(const Segment&)>;

  // `read` is for the surroundings of seams. `visit` gets each clip once no seam can change it any more.
  // The first one behind a seam has the joint kExact.
  Stitcher(Stamps stamps, Source read, Sink visit)
      : stamps_(stamps), read_(std::move(read)), visit_(std::move(visit)) {}

  // Both fail only if `visit` does.
  Result<> add(const Clip& clip, Segment content);
  Result<> finish();

  // The seams at which frames may be missing or repeated, and those at which neither input had the audio.
  [[nodiscard]] const std::set<EventTime>& unproved() const { return unproved_; }
  [[nodiscard]] const std::set<EventTime>& losses() const { return losses_; }

 private:
  using Held = StitchedClip;

  [[nodiscard]] Bytes read(std::span<const Clip> clips) const;
  void cut_tracks(Surroundings old_input, Surroundings new_input, std::int64_t offset);
  void follow_tables();
  Result<> pass_on(std::size_t most_held);
  void settle_doubts(EventTime before);
  [[nodiscard]] std::set<int> side_tracks(Surroundings input) const;
  void append_cues(Held& clip, const TsPacket& packet);
  void drop_last(int pid, std::size_t count);
  void append(Held& clip, ByteView packets, std::int64_t shift);

  Stamps stamps_;
  Source read_;
  Sink visit_;
  std::int64_t shift_ = 0;  // For this input's timestamps.
  ProgramTables tables_;
  std::map<int, SectionReader> cues_;  // By PID.
  std::deque<Held> held_;
  Patcher patcher_{std::bind_front(&Stitcher::read, this)};
  HoleFinder holes_;
  std::map<int, TranscodedRung> transcoded_;  // By PID.
  // By PID: how many packets of this input are out. While that is negative, they are left out.
  std::map<int, std::int64_t> written_;
  struct Counter {
    std::optional<int> last;   // As it was passed on.
    std::optional<int> shift;  // For this input's.
  };
  std::map<int, Counter> counters_;  // By PID.
  std::deque<Overlay> doubts_;
  std::set<EventTime> unproved_;
  std::set<EventTime> losses_;
};

}  // namespace mixcast::joiner
