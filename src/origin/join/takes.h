#pragma once

#include <deque>

#include "origin/join/log.h"

namespace mixcast::joiner {

// A clip at its position in a take.
struct Piece {
  const Log* log = nullptr;
  Clip clip;
  std::int64_t position = 0;

  [[nodiscard]] std::int64_t end() const { return position + static_cast<std::int64_t>(clip.size); }
};

struct Take;

struct Spot {
  const Take* take = nullptr;
  std::int64_t position = 0;

  bool operator==(const Spot&) const = default;
};

// What one process has read, as far as its runs and spares have it without a gap.
struct Take {
  std::vector<Piece> pieces;      // A run's, where a spare has the same bytes.
  std::vector<Picture> pictures;  // They cover all of it.
  bool remuxed = false;
  bool named = false;  // Its logs say which take they are of.
  // A run that a splice began inside a picture, and whose spare is not here, goes on from there. Its first
  // picture then begins before its first piece, in that other take.
  Spot parent;
  std::int64_t lead_in = 0;  // Otherwise its first picture has so many bytes of the one before.

  [[nodiscard]] std::int64_t begin() const { return pieces.front().position; }
  [[nodiscard]] const Piece& piece_at(std::int64_t position) const;
  [[nodiscard]] std::vector<Piece> pieces_between(std::int64_t from, std::int64_t to) const;
  // How many pictures have their first video packet before that position.
  [[nodiscard]] std::size_t pictures_before(std::int64_t position) const;
};

class Takes {
 public:
  // Runs come first, in the order of their numbers. The logs must outlive it.
  explicit Takes(std::span<const Log> logs);

  [[nodiscard]] const std::deque<Take>& all() const { return takes_; }
  [[nodiscard]] std::span<const Log> runs() const { return runs_; }
  // Where a run begins, and where a segment ends. Without a take if that segment is not stored.
  [[nodiscard]] Spot start_of(const Log& run) const { return starts_[&run - runs_.data()]; }
  [[nodiscard]] Spot end_of(SegmentId segment) const;
  // Whether the numbers or a recorded splice put the first piece before the second.
  [[nodiscard]] bool precedes(const Piece& one, const Piece& other) const;

 private:
  void add_take(std::span<const Log* const> logs);
  void cover_start(Take& take) const;
  [[nodiscard]] const Log* run_with(SegmentId segment) const;

  std::span<const Log> runs_;
  std::deque<Take> takes_;
  std::vector<Spot> starts_;  // One for each run.
};

// Whether the run says that it goes on with the very next packet. Old archives only begin it between
// keyframes.
[[nodiscard]] bool is_spliced_exactly(const Log& run);

}  // namespace mixcast::joiner
