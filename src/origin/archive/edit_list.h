#pragma once

#include <deque>
#include <limits>
#include <vector>

#include "base/segment.h"
#include "base/term.h"
#include "media/skew.h"
#include "origin/join/clocks.h"
#include "origin/join/log.h"
#include "origin/join/overruns.h"

namespace mixcast {

// Inclusive.
struct SegmentRange {
  SegmentId first = 0;
  SegmentId last = std::numeric_limits<SegmentId>::max();

  [[nodiscard]] bool contains(SegmentId id) const { return first <= id && id <= last; }
  bool operator==(const SegmentRange&) const = default;
};

// Kept input (kept/files.h) that no segment has.
struct Fill {
  std::size_t before_clip = 0;
  Clip clip;
  bool goes_on = false;  // From the clip before, and so belongs to that one's event.
};

// How to play an archive so that every published moment comes once, and in order.
//
// An origin that has been replaced, and does not know yet, leaves a second version of what its successor
// publishes. The later term's version is the elected one. The earlier fills in wherever that has nothing.
struct EditList {
  std::vector<Clip> clips;
  std::vector<Fill> fills;
  std::vector<std::size_t> gaps;  // The first clip, and all before which the stream may lack a frame.
  std::vector<Guess> guesses;
  std::vector<joiner::Repeat> repeats;
  std::vector<SegmentRange> replaced;  // Stored, but in no clip.
  std::vector<EventTime> input_gaps;   // Where video was lost on its way, and no other take has it.
  SegmentId opening = 0;               // The first that the list has, or lets a spare stand in for.
  Duration skew{};                     // The most by which two inputs are seen to be apart.
};

// Works out the edit list, by the rules in origin/join. It keeps no media, and owns no file or clock.
class Editor {
 public:
  // Every stored segment, in the order of their numbers.
  void add(const Segment& segment);
  // The cuts of one file of kept input. Returns their stretch.
  std::size_t add_kept(std::span<const Segment> cuts, bool continues);
  // With `borders`, no event has what has run on from an earlier one.
  [[nodiscard]] EditList finish(const joiner::Borders& borders = {}) const;

 private:
  struct OpenLog {
    joiner::Log log;
    joiner::PictureIndex index;

    [[nodiscard]] bool leads_to(const Segment& segment) const;
    void add(const Segment& segment);
  };

  [[nodiscard]] joiner::Log close(const OpenLog& open) const;

  std::deque<OpenLog> runs_;
  std::deque<OpenLog> spares_;
  Term term_ = 0;  // Of the last segment.
  int series_ = 0;
  std::size_t stretches_ = 0;
};

}  // namespace mixcast
