#pragma once

#include <map>

#include "archive/archive_reader.h"
#include "recording/excerpt.h"

namespace mixcast {

// The kept input (archive/kept/files.h) that a recording has between its clips.
class Fills {
 public:
  void read(const Path& data, Editor& editor);
  void choose(const EditList& list, const ClipRange& range);
  // Those before that one of the chosen clips. It fails only if `visit` does.
  Result<> play(std::size_t clip, const SegmentVisitor& visit);

  // Why some may be missing.
  [[nodiscard]] const std::optional<std::string>& trouble() const { return trouble_; }

 private:
  [[nodiscard]] const Segment* load(const Fill& fill);

  std::map<std::pair<std::size_t, SegmentId>, Path> files_;  // By stretch and last cut.
  std::vector<Fill> chosen_;
  std::size_t clips_ = 0;
  Path loaded_;
  std::vector<Segment> cuts_;  // Of that file.
  std::optional<std::string> trouble_;
};

}  // namespace mixcast
