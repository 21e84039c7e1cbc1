#pragma once

#include "base/segment.h"

namespace mixcast::standby {

// A running count of the copies that were the newest when they came.
struct Copied {
  SegmentId newest = 0;
  EventTime born;  // Of that one.
  std::uint64_t bytes = 0;

  void add(const Segment& copy) {
    if (copy.id > newest) *this = {copy.id, copy.born, bytes + copy.size};
  }
};

}  // namespace mixcast::standby
