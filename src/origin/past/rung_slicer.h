#pragma once

#include "media/ladder_splitter.h"

namespace mixcast::past {

// An encoder that sends its tables on a timer does so at least twice a second.
inline constexpr Duration kLeadIn = 600ms;

// A stream with one quality is offered as one rung.
[[nodiscard]] inline Ladder rungs_on_offer(const Ladder& ladder) {
  return ladder.empty() ? Ladder{{"r0"}} : ladder;
}

// Makes the rungs' versions of a few seconds from the middle of a stream, as the origin did when they were
// live.
class RungSlicer {
 public:
  // `lead_in` comes just before `segments`, and lasts kLeadIn if the stream has so much.
  RungSlicer(std::vector<std::string> rung_names, std::vector<Segment> lead_in,
             std::vector<Segment> segments);

  [[nodiscard]] const Ladder& ladder() const { return splitter_.ladder(); }
  [[nodiscard]] std::span<const LadderSplitter::Split> splits() const {
    return std::span{splits_}.subspan(lead_in_);
  }
  // The versions that are not empty. A player can begin with each keyframe. If that rung has no video there,
  // or its video begins without a keyframe, the next lower one that plays stands in, or else the next higher.
  [[nodiscard]] std::vector<Segment> versions_of(std::string_view rung) const;

 private:
  [[nodiscard]] std::size_t place_for(std::string_view rung) const;
  [[nodiscard]] bool is_playable(std::size_t place) const;

  LadderSplitter splitter_;
  std::size_t lead_in_;
  std::vector<LadderSplitter::Split> splits_;
};

}  // namespace mixcast::past
