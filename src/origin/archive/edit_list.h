#pragma once

#include <deque>
#include <limits>
#include <vector>

#include "base/segment.h"
#include "base/term.h"
#include "media/alignment.h"

namespace mixcast {

// Inclusive.
struct SegmentRange {
  SegmentId first = 0;
  SegmentId last = std::numeric_limits<SegmentId>::max();

  [[nodiscard]] bool contains(SegmentId id) const { return first <= id && id <= last; }
  bool operator==(const SegmentRange&) const = default;
};

// Some bytes of a stored segment, and usually all.
struct Clip {
  SegmentId segment = 0;
  std::size_t offset = 0;
  std::size_t size = 0;
  EventTime born;
  bool keyframe = false;
};

[[nodiscard]] Segment cut_out(const Segment& segment, const Clip& clip);

// Segments that were published and are not here, with no other version in their place.
struct Hole {
  std::size_t before_clip = 0;
  SegmentId last_missing = 0;
  Term open_term = 0;  // If set, nobody knows whether that one has published anything there.
};

// Births between which two versions are joined, though nothing proves that their order is right, or that what
// was left out is a second version.
struct Guess {
  EventTime from;
  EventTime to;
};

// Kept input (kept/files.h) that no segment has.
struct Fill {
  std::size_t before_clip = 0;
  std::size_t stretch = 0;
  Clip clip;             // Of one of that stretch's cuts.
  bool goes_on = false;  // From the clip before, and so belongs to that one's event.
};

// How to play an archive so that every published moment comes once, and in order.
//
// An origin that has been replaced, and does not know yet, leaves a second version of what its successor
// publishes. The later term's version is the elected one. The earlier fills in wherever that has nothing.
struct EditList {
  std::vector<Clip> clips;
  std::vector<Fill> fills;
  std::vector<Hole> holes;
  std::vector<std::size_t> gaps;  // The first clip, and all before which the stream may lack a frame.
  std::vector<Guess> guesses;
  std::vector<SegmentRange> replaced;  // Stored, but in no clip.
  SegmentId begins_after = 0;  // A published segment that is not here, if the archive has lost its beginning.
  bool two_muxers = false;  // Versions have the same pictures, with the sound spread differently among them.
};

// Works out the edit list. It keeps no media, and owns no file or clock.
class Editor {
 public:
  // Every stored segment, in the order of their numbers.
  void add(const Segment& segment);
  // The cuts of one file of kept input. Returns their stretch.
  std::size_t add_kept(std::span<const Segment> cuts, bool continues);
  [[nodiscard]] EditList finish() const;

 private:
  // Consecutive numbers without a splice, and so one unbroken stream of bytes.
  struct Run {
    SegmentId previous = 0;  // Of its first segment.
    Joint joint = Joint::kUnsaid;
    std::vector<Clip> segments;
    FrameIndex index;

    void add(const Segment& segment);
    // How much later it has dated a frame that `other` has once, beyond the segment that this one
    // follows. Zero if that is the same video shown again, or may be: the latter adds to `guesses`.
    [[nodiscard]] Duration lateness(const Run& other, std::vector<Guess>& guesses) const;
    // Whether its timestamps go on from the other's, though the births say that an event lies between.
    [[nodiscard]] bool leaps_from(const Run& other) const;
  };

  [[nodiscard]] std::deque<Run> on_one_clock(std::vector<Guess>& guesses) const;
  [[nodiscard]] bool shows_two_muxers() const;
  [[nodiscard]] bool holds(SegmentId id) const;
  // Of the nearest stored segment before a missing one, if there is any.
  [[nodiscard]] std::optional<EventTime> birth_before(SegmentId missing) const;
  [[nodiscard]] std::vector<SegmentRange> left_out_of(const std::vector<Clip>& clips) const;

  std::deque<Run> runs_;
  std::deque<Run> stretches_;  // Of kept input.
};

}  // namespace mixcast
