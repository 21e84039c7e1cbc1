#pragma once

#include <variant>

#include "lab/record/publications.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast::lab {

// A segment came out of the viewer.
struct Output {
  SegmentId segment = 0;
  std::size_t size = 0;
  Fingerprint fingerprint = 0;
  Rung rung = kWholeStream;
};

struct Retry {
  Duration after{};
};

// What was done to a viewer, or became of it.
enum class Change {
  kPaused,
  kCutOff,
  kPartitioned,  // Together with others, while its own line works.
  kThrottled,
  kNarrowed,
  kRecovered,  // From any of those five.
  kStopped,    // Told to leave, or killed. What it still plays must be exact and in order.
  kExited,     // By itself.
};

constexpr bool hinders(Change change) { return change <= Change::kPartitioned; }

// A browser, while it has none of its page.
enum class PageLoad {
  kRequested,  // Also each time that it tries again.
  kFirstByte,
};

using Observation = std::variant<Decoded, Output, Skipped, Retry, Change, PageLoad>;

}  // namespace mixcast::lab
