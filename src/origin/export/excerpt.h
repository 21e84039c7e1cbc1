#pragma once

#include <string>

#include "origin/archive/events.h"
#include "platform/os/system.h"

namespace mixcast {

// Numbers that an export answers for, where they are missing before a clip from `edge` to `far_edge`.
struct Claim {
  std::size_t edge = 0;
  std::size_t far_edge = SIZE_MAX;
  SegmentRange numbers;

  [[nodiscard]] bool lacks(const Hole& hole) const {
    return edge <= hole.before_clip && hole.before_clip <= far_edge && numbers.contains(hole.last_missing);
  }
  // Whether it reaches beyond the last of so many clips, to whatever was published after that.
  [[nodiscard]] bool is_open(std::size_t clips) const {
    return far_edge >= clips && numbers.last == SegmentRange{}.last;
  }
};

struct ClipRange {
  Place begin;
  Place end;
  Claim asked;                     // It may be more than is there.
  std::optional<Claim> later;      // If any of that is lost, the last event here may not be the last.
  std::optional<Claim> opening;    // Likewise, times would not count from the event's beginning.
  std::optional<EventTime> began;  // That of the event, if one was asked for.
  bool is_only_kept = false;       // That event was never published.
  bool is_open_ended = false;      // It asks for all that there is so far.

  [[nodiscard]] bool is_after_break(EventTime born) const { return began && born < *began - kLongestBreak; }
  [[nodiscard]] bool lacks(const Hole& hole) const {
    return asked.lacks(hole) || (later && later->lacks(hole));
  }
};

// A part of an archive, in the organizer's words. What is empty sets no limit.
struct Excerpt {
  std::string event;  // Its number, from 1, or "last".
  // "[H:]MM:SS" into the event, breaks included, or "YYYY-MM-DD HH:MM[:SS]" in local time.
  std::string from;
  std::string to;
  SegmentRange segments;  // The archive is read as if it held no others.

  // Whether it has no limit but local times.
  [[nodiscard]] bool is_by_clock() const;
  // It holds all that was asked for, from the keyframe before to just short of the keyframe after.
  [[nodiscard]] Result<ClipRange> find_in(std::span<const Event> events, const EditList& list) const;
};

// As an Excerpt takes them.
std::string to_local_time(EventTime time);
std::string to_offset(Duration span);

}  // namespace mixcast
