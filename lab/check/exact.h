#pragma once

#include "lab/check/moment.h"

namespace mixcast::lab {

// Promise 1, the viewer's half: it plays what was published, from a keyframe on, and reports all it omits.
class ExactChecker {
 public:
  void skipped(const Skipped& skip);
  // `index` is the segment's place among the publications, unless it is superseded.
  void played(const Moment& now, const Output& output, const Publication& original,
              std::optional<std::size_t> index);

 private:
  void check_gap(const Moment& now, std::size_t from, std::size_t to) const;

  const Publication* last_ = nullptr;
  Rung rung_ = kWholeStream;    // In which that was played.
  std::size_t next_ = 0;        // The index of the first publication after that one.
  std::vector<Skipped> skips_;  // Since then.
};

// Promise 1, the origin's half: while it runs, it publishes all of its input and nothing else.
void check_published_is_input(const Record& record, Violations& violations);

}  // namespace mixcast::lab
