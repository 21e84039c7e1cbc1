#pragma once

#include <set>
#include <string>

#include "archive/archive_reader.h"
#include "recording/excerpt.h"
#include "recording/fills.h"

namespace mixcast {

// What an export takes from an archive: every published moment of an excerpt once, as the edit list says, and
// the kept input that was never published.
class Recording {
 public:
  // It reads through the archive. What an origin adds later is not part of the recording.
  static Result<Recording> open(const Path& folder, const Excerpt& excerpt = {});

  // Visits each clip as a segment of its own. It fails only if `visit` does: damage is added to the holes.
  Result<> play(const SegmentVisitor& visit);

  [[nodiscard]] std::span<const Clip> clips() const { return clips_; }
  // In the organizer's words: what is missing, or may be.
  [[nodiscard]] const std::set<std::string>& holes() const { return holes_; }
  // Likewise, but lost with the disk of an origin that has no standby, and so for good.
  [[nodiscard]] const std::set<std::string>& losses() const { return losses_; }
  // As in the edit list.
  [[nodiscard]] const std::vector<SegmentRange>& replaced() const { return replaced_; }
  [[nodiscard]] SegmentId begins_after() const { return begins_after_; }

 private:
  explicit Recording(Path folder) : folder_(std::move(folder)) {}

  void choose(const EditList& list, ClipRange range);
  void note_damage(SegmentRange range);
  Result<> play_rising(std::span<const Clip> clips, const SegmentVisitor& visit);

  Path folder_;
  std::vector<Clip> clips_;
  Fills fills_;
  std::set<std::string> holes_;
  std::set<std::string> losses_;
  std::vector<SegmentRange> replaced_;
  SegmentId begins_after_ = 0;
};

}  // namespace mixcast
