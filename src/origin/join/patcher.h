#pragma once

#include <deque>

#include "media/latest_tables.h"
#include "origin/join/clip.h"

namespace mixcast::joiner {

// A clip's packets as the export has them.
struct StitchedClip : Segment {
  // For each packet: what its timestamps lack to go on from the first input's.
  std::vector<std::int64_t> shifts;
  std::int64_t take_shift = 0;  // Likewise, for those that its take has stored.
  std::vector<std::shared_ptr<const Parallel>> parallels;
};

// Only the main video chooses between takes. So another take may have a frame of audio, or of a lower rung,
// that the export lacks: beside a gap in both, at a seam, or at the end. This adds such frames, and takes out
// those that come twice.
//
// A frame is known by its bytes and its time. One is added only if it follows or precedes, in its own take, a
// frame that the export has. So nothing is guessed, and no other encoder's frames can come in.
class Patcher {
 public:
  using Source = std::function<Bytes(std::span<const Clip>)>;

  explicit Patcher(Source read) : read_(std::move(read)) {}

  void add(StitchedClip clip);
  // After the last clip.
  void finish();
  [[nodiscard]] std::optional<StitchedClip> poll();

 private:
  struct Held : StitchedClip {
    std::int64_t picture = 0;  // So many have begun before it.
    Bytes tables;              // If it has parallels.
  };

  void patch_due();
  void patch(std::size_t index, const Parallel& parallel);

  Source read_;
  LatestTables tables_;
  std::deque<Held> held_;
  std::size_t patched_ = 0;  // The parallels of so many held clips have been used.
  std::int64_t pictures_ = 0;
  bool has_passed_any_ = false;
  bool finished_ = false;
};

}  // namespace mixcast::joiner
