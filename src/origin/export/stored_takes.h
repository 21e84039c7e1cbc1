#pragma once

#include <set>

#include "origin/archive/archive_reader.h"
#include "origin/export/clip_reader.h"

namespace mixcast {

// What an archive holds of one process's input, in runs and spares. It can be exported as it was read,
// however it does or does not join the others.
class StoredTake {
 public:
  // Oldest first. It reads through the archive. Formats 1 to 3 name no takes.
  [[nodiscard]] static std::vector<StoredTake> list(const Path& folder);

  // Visits each byte once, in order. It fails only if `visit` does: what is missing is added to the holes.
  Result<> play(const SegmentVisitor& visit);

  [[nodiscard]] std::string name() const;
  [[nodiscard]] EventTime began() const { return parts_.front().clip.born; }
  [[nodiscard]] EventTime last_born() const { return parts_.back().clip.born; }
  [[nodiscard]] std::int64_t bytes() const { return parts_.back().end() - parts_.front().offset; }
  // In the organizer's words.
  [[nodiscard]] const std::set<std::string>& holes() const { return holes_; }

 private:
  struct Part {
    std::int64_t offset = 0;
    Clip clip;

    [[nodiscard]] std::int64_t end() const { return offset + static_cast<std::int64_t>(clip.size); }
  };

  std::shared_ptr<ClipReader> reader_;
  TakeId id_{};
  std::int64_t begin_ = 0;  // What lies before was pruned, which is no hole.
  std::vector<Part> parts_;
  std::set<std::string> holes_;
};

}  // namespace mixcast
