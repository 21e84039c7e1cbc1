#pragma once

#include <map>

#include "origin/archive/archive_reader.h"
#include "origin/archive/kept/files.h"
#include "origin/export/excerpt.h"

namespace mixcast {

// The kept input (origin/archive/kept/files.h) that a recording has between its clips.
class Fills {
 public:
  void read(const Path& data, const Scope& scope, Editor& editor);
  // What was kept from the time of a pruned beginning goes with it.
  void drop_pruned(EditList& list, const Catalog& catalog);
  void choose(const EditList& list, const ClipRange& range);
  [[nodiscard]] const std::vector<KeptLoss>& losses() const { return losses_; }

  // Those before that one of the chosen clips. It fails only if `visit` does.
  Result<> play(std::size_t clip, const SegmentVisitor& visit);
  [[nodiscard]] Result<Segment> load(const Fill& fill);

  // Why some may be missing.
  [[nodiscard]] const std::set<std::string>& troubles() const { return troubles_; }

 private:
  std::map<std::pair<std::size_t, SegmentId>, Path> files_;  // By stretch and last cut.
  std::map<std::size_t, Held::Edge> beginnings_;             // By stretch.
  std::vector<KeptLoss> losses_;
  std::vector<Fill> chosen_;
  std::optional<std::size_t> live_edge_;  // The clip before which the fills are the newest input.
  Path loaded_;
  Result<Chunk> chunk_;  // That file.
  std::set<std::string> troubles_;
};

}  // namespace mixcast
