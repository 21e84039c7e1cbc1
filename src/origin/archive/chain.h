#pragma once

#include <boost/icl/interval_set.hpp>

#include "origin/archive/events.h"
#include "origin/archive/evidence.h"

namespace mixcast {

// The proof that an archive is whole. Each segment names the one before it, so the chain must lead from the
// newest back to a beginning or to the floor, and it must hold every number that a note or a segment names.
// docs/archive.md has the rules. It owns no file or clock.
class Chain {
 public:
  // Every stored segment, in the order of their numbers.
  void add(const Segment& segment);

  // Those of the pruned numbers that may be missing. Where some are here all the same, as in a backup that
  // is added to now and then, the recording begins with them, and what follows them is owed.
  [[nodiscard]] Numbers excused(const Numbers& pruned) const;
  // The highest number of each stretch that is known to be missing, even if another version has its moments.
  [[nodiscard]] std::set<SegmentId> missing(const Notes& notes) const;
  // All that an export lacks: the list's own holes, and those at its beginning, its end, or where only a
  // witness knows of them. Those that were pruned are among them.
  [[nodiscard]] std::vector<Hole> holes(const EditList& list, const Notes& notes) const;
  [[nodiscard]] bool holds(SegmentId id) const { return contains(held_, id); }
  // Whether the first segment is one that an origin without partners stored in an empty folder.
  [[nodiscard]] bool begins_archive() const {
    return !links_.empty() && links_.front().joint == Joint::kBeginsArchive;
  }
  // Whether that stored segment is of a run without partners.
  [[nodiscard]] bool was_published_alone(SegmentId id) const;
  // Whether a partner may have published more.
  [[nodiscard]] bool end_is_in_doubt(const Evidence& evidence) const;
  [[nodiscard]] Borders borders(const Notes& notes) const;
  // The first segments of runs that followed a crash, when only the disk could say how far the run before had
  // come.
  [[nodiscard]] std::set<SegmentId> unwitnessed_restarts(const Notes& notes) const;

 private:
  // A segment that does not simply follow the number before.
  struct Link {
    SegmentId id = 0;
    SegmentId previous = 0;
    Joint joint = Joint::kUnsaid;
    Witness known;
    EventTime born;
    SegmentId last = 0;  // Of those that simply follow it.
    EventTime last_born;

    [[nodiscard]] bool is_alone() const;
  };
  // A term began when a segment was known to have been published that we lack. That costs no moment if the
  // term goes on exactly from one that we have, and without a break until well after the other's birth.
  struct Doubt {
    Witness lacking;
    SegmentId first = 0;
    bool broken = false;
    EventTime covered_to;
    std::optional<FrameIndex> frames;  // Until it is settled.
  };

  [[nodiscard]] bool is_closed(const Note& open, const Notes& notes) const;
  // About when a segment that is not here was born, if that was before a lone run with lower numbers.
  [[nodiscard]] std::optional<EventTime> date_lost(SegmentId id) const;
  [[nodiscard]] std::optional<EventTime> date_pruned(SegmentId id, const std::set<EventTime>& ends) const;
  [[nodiscard]] std::vector<Link> links_with_absent(const Notes& notes) const;
  [[nodiscard]] std::vector<Stray> strays(const Notes& notes) const;
  // Whether the break after that segment is none.
  [[nodiscard]] bool is_bridged(SegmentId last) const;
  void follow(Doubt& doubt, const Segment& segment) const;

  boost::icl::interval_set<SegmentId> held_;
  SegmentId last_ = 0;
  bool elected_ = false;        // The last one's origin was.
  std::deque<Segment> recent_;  // They show the frame rate, and the last frame, to a doubt.
  std::vector<Link> links_;
  std::map<SegmentId, EventId> events_;  // As in Borders.
  std::vector<Doubt> doubts_;
  // After these a show of another day goes on in the same numbers, so each hides a part of the other.
  std::vector<SegmentId> overlaps_;
  std::set<SegmentId> lulls_;  // The next number was born after a break.
};

}  // namespace mixcast
