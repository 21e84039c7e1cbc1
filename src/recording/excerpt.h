#pragma once

#include <string>

#include "archive/archive_reader.h"

namespace mixcast {

// A part of an archive, in the organizer's words. What is empty sets no limit.
struct Excerpt {
  std::string event;  // Its number, from 1, or "last".
  // "[H:]MM:SS" into the event, breaks included, or "YYYY-MM-DD HH:MM[:SS]" in local time.
  std::string from;
  std::string to;

  // It holds all that was asked for, from the keyframe before to just short of the keyframe after.
  [[nodiscard]] Result<SegmentRange> find_in(const Path& folder) const;
};

// As an Excerpt takes them.
std::string to_local_time(EventTime time);
std::string to_offset(Duration span);

}  // namespace mixcast
