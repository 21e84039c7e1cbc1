#pragma once

#include <string>

#include "origin/export/events.h"
#include "platform/os/system.h"

namespace mixcast {

// The doubts that an export answers for: those in its slots, before a clip from `edge` to `far_edge`.
struct Claim {
  std::size_t edge = 0;
  std::size_t far_edge = SIZE_MAX;
  EventSlot first_slot = 0;
  EventSlot last_slot = SIZE_MAX;

  [[nodiscard]] bool has(const Doubt& doubt) const {
    return edge <= doubt.before_clip && doubt.before_clip <= far_edge && first_slot <= doubt.slot &&
           doubt.slot <= last_slot;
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
  [[nodiscard]] bool has(const Doubt& doubt) const {
    return asked.has(doubt) || (later && later->has(doubt));
  }
};

// A part of an archive, in the organizer's words. What is empty sets no limit.
struct Excerpt {
  std::string event;  // Its number, from 1, or "last".
  // "[H:]MM:SS" into the event, breaks included, or "YYYY-MM-DD HH:MM[:SS]" in local time.
  std::string from;
  std::string to;
  SegmentRange segments;     // The archive is read as if it held no others.
  bool is_verbatim = false;  // It has no input that had to be edited: see media/lead_in.h.

  // Whether it has no limit but local times.
  [[nodiscard]] bool is_by_clock() const;
  // It holds all that was asked for, from the keyframe before to just short of the keyframe after.
  [[nodiscard]] Result<ClipRange> find_in(std::span<const Event> events, const EditList& list) const;
};

// As an Excerpt takes them.
std::string to_local_time(EventTime time);
std::string to_offset(Duration span);

}  // namespace mixcast
