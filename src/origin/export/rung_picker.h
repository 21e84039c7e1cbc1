#pragma once

#include "media/ladder_splitter.h"
#include "origin/archive/archive_reader.h"

namespace mixcast {

// Passes on one rung of a recorded ladder: the same bytes that a viewer of that rung got.
class RungPicker {
 public:
  // `wish` is one of the `names`, a height such as "720p", or a place such as "r0".
  RungPicker(std::string wish, std::vector<std::string> names, SegmentVisitor visit)
      : wish_(std::move(wish)), splitter_(std::move(names)), visit_(std::move(visit)) {}

  // Both fail if there is no such rung, or if `visit` does.
  Result<> add(const Segment& segment);
  Result<> finish();

  // When the rung's video first stopped while another rung's went on.
  [[nodiscard]] std::optional<EventTime> first_outage() const { return first_outage_; }

 private:
  Result<> pass_on(Instant until);
  Result<> choose(const Ladder& ladder);
  void watch_video(const LadderSplitter::Split& split);

  std::string wish_;
  LadderSplitter splitter_;
  SegmentVisitor visit_;
  std::optional<std::size_t> place_;  // In the ladder.
  std::optional<EventTime> others_went_on_;
  std::optional<EventTime> first_outage_;
};

}  // namespace mixcast
