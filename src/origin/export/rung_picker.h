#pragma once

#include "media/ladder_splitter.h"
#include "origin/archive/archive_reader.h"
#include "origin/export/export.h"

namespace mixcast {

// Passes on one rung of a recorded ladder: the same bytes that a viewer of that rung got.
//
// When the encoder changes its ladder, the rung is followed by its picture's height. If no rung has that any
// more, one that was asked for by name or place keeps its place, and one asked for by height has an outage.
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
  void update_heights(Ladder& ladder) const;
  Result<> choose(const Ladder& ladder);
  void follow(const Ladder& ladder);
  void watch_video(const LadderSplitter::Split& split);

  std::string wish_;
  LadderSplitter splitter_;
  SegmentVisitor visit_;
  std::deque<LadderSplitter::Split> held_;  // From a change of the ladder on.
  StreamReader ahead_;                      // It has read those.
  LadderSplitter::Order order_;
  std::optional<std::size_t> place_;  // In the ladder.
  int height_ = 0;                    // As it first came.
  std::size_t equals_above_ = 0;      // Rungs of that height.
  bool is_absent_ = false;
  std::optional<EventTime> others_went_on_;
  std::optional<EventTime> first_outage_;
};

// Whether the recording is a ladder whose first video track is not its highest rung. It reads a few seconds.
[[nodiscard]] bool begins_with_a_lower_rung(const StreamPlayer& play);

}  // namespace mixcast
