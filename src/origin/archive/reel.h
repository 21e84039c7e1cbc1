#pragma once

#include "media/alignment.h"
#include "origin/archive/edit_list.h"

namespace mixcast {

struct Shot;

// What one segment holds of one frame.
struct Part {
  Clip clip;
  const Shot* shot = nullptr;
  const VideoFrame* frame = nullptr;  // None if the shot has no timestamps.
  std::int64_t position = 0;          // Counted like the frame's.
  bool goes_on = false;               // As in a Fill.
};

// What the part has from `begin` to `end`, which may be nothing.
[[nodiscard]] Part slice(Part part, std::int64_t begin, std::int64_t end);

// What one origin published without a break in its numbers or timestamps.
struct Shot {
  int term = 0;            // Only their order counts.
  SegmentId previous = 0;  // Of its run's first segment.
  Take take;
  // The take whose timestamps it has: its own, unless it is only the rest of a frame that another shot began.
  Take timeline;
  std::vector<Part> parts;
  const VideoFrame* follows = nullptr;  // The frame after which an exact splice has put its first.
  Joint joint = Joint::kUnsaid;         // Only in a run's first shot.
  std::size_t kept = 0;                 // For kept input: its stretch, counted from 1.
};

// Shots laid over each other, as on a film editor's bench. Each hides the moments that it holds, and nothing
// else.
//
// One encoder's versions are joined by timestamp, to the very packet. Those of two encoders are joined by
// birth, and at keyframes. Wherever two versions meet, the order is then proved, or else noted as a guess.
class Reel {
 public:
  // `same_starts`: all servers got the same timestamps, so these tell the order by themselves.
  Reel(Recurring recurring, bool same_starts) : recurring_(std::move(recurring)), same_starts_(same_starts) {}

  // In the order of their numbers. They must outlive the reel. Returns whether what lies before the shot is
  // known to lead right up to it.
  bool lay(const Shot& shot);

  [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }
  [[nodiscard]] const std::vector<Guess>& guesses() const { return guesses_; }

 private:
  Recurring recurring_;
  bool same_starts_;
  std::vector<Part> parts_;
  std::vector<Guess> guesses_;
};

}  // namespace mixcast
