#pragma once

#include <map>
#include "base/ladder.h"
#include "media/program.h"
#include "media/sound_copies.h"

namespace mixcast {

// Makes a ladder's versions out of a stream that has a video track for each rung, highest first.
//
// A version is a stream of one program, the first. It has that program's PMT, with the languages and data
// that only others list. It has all sound and data, and one
// rung's video under the first program's PID. So a player goes from rung to rung without a change of tracks.
class RungFilter {
 public:
  // For every packet, before any other use of it.
  void observe(const TsPacket& packet);
  // Appends what that rung has of the packet, if anything. kWholeStream stands for the rung without video.
  void filter(const TsPacket& packet, Rung rung, Bytes& out) const;

  [[nodiscard]] const std::vector<ElementaryStream>& videos() const { return videos_; }
  // A further video track in a program counts as one too.
  [[nodiscard]] std::size_t programs() const { return std::max(tables_.programs().size(), videos_.size()); }
  [[nodiscard]] bool has_audio() const { return tables_.first(ElementaryStream::Kind::kAudio) != nullptr; }
  // Whether all their tables have come.
  [[nodiscard]] bool complete() const { return tables_.complete(); }
  // kWholeStream if the PID is no rung's video.
  [[nodiscard]] Rung rung_of(int pid) const;

 private:
  void follow_tables();

  ProgramTables tables_;
  std::vector<ElementaryStream> videos_;
  std::vector<int> other_pmt_pids_;
  // The section that stands in for whatever begins on a PID: the PAT, and a PMT whose PID others share.
  std::map<int, Bytes> replaced_;
  std::map<int, int> counters_;
  SoundCopies copies_;
  Bytes replacement_;   // Of the packet that was observed last,
  int routed_pid_ = 0;  // and the PID under which viewers get that, unless it is video.
};

}  // namespace mixcast
