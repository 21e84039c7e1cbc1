#pragma once

#include "origin/failover/partners.h"
#include "origin/failover/registrar.h"

namespace mixcast::standby {

// The births between which a member has had input without a break, and still has it in its reserve.
struct Cover {
  EventTime from;
  EventTime to;
};

// What a member knows of its own fitness to publish. Flaw explains the parts.
struct Fitness {
  // From its disk and its partners. Member fills these in.
  bool has_room = false;
  bool caught_up = false;
  bool gets_copies = false;
  Progress stored;
  Progress known;             // The newest that anybody is known to have stored.
  SegmentId last_end = 0;     // The highest that is known to be on a disk.
  bool inside_event = false;  // Its disk ends there.
  bool wants_end = false;
  bool end_is_ordered = false;
  Term noted_term = kLastTerm;  // It stands for no higher one, until its disk has taken a note of that.
  Serving serving;
  bool rests = false;

  // From its origin.
  bool has_clock = false;
  std::optional<EventTime> clock;
  Term highest_term = 0;    // That its disk or the trackers know of.
  Term replaced_term = 0;   // The highest that its disk notes as replaced, though etcd may have forgotten it.
  SegmentId witnessed = 0;  // As in Completeness.
  Instant reached_audience = kLongAgo;  // When a packet last left that a viewer or a tracker answered.
  Instant reached_viewers = kLongAgo;   // The same, but trackers do not count.
  bool lost_viewers = false;
  bool has_viewers_elsewhere = false;  // It has no tracker of its own, and the trackers count viewers.
  bool disk_hangs = false;

  // From its input.
  Instant last_input = kLongAgo;
  Cover cover;
  bool input_ended = false;
  bool is_spent = false;      // The input has ended, and it is not for this member to end the event.
  bool has_finished = false;  // All is published, no more comes, and no partner is known to have any.

  // As in State.
  Match match = Match::kNone;
  bool may_trail = false;
  std::uint64_t gate = 0;
  Term numbered_in = 0;

  // Whether its input reaches back to the newest segment on disk.
  [[nodiscard]] bool input_is_seamless() const { return cover.from < cover.to && cover.from <= stored.born; }
};

// All that the parts of the election see in one turn.
struct View {
  Instant now;
  const Registrar& registrar;
  std::span<const Partner> partners;
  const Fitness& fitness;
  const State& own;

  // The first partner that is alive and as wanted, or null.
  [[nodiscard]] const Partner* find(const auto& wanted) const { return find_alive(now, partners, wanted); }
};

}  // namespace mixcast::standby
