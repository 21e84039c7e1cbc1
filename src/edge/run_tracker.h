#pragma once

#include <functional>

#include "base/result.h"
#include "edge/tracker/tracker.h"

namespace mixcast {

// More than one thread can serve: see docs/sizing.md.
inline constexpr int kTrackerChannels = 100'000;

struct TrackerOptions {
  ChannelId channel{};
  Address listen;
  std::optional<tracking::EdgeCredential> credential;
  // Optional. It is called on the loop's thread, and must not block.
  std::function<void(Instant, Tracker&)> each_second;
  std::function<bool()> is_done;  // Optional, and asked in every turn of the loop.
};

// Runs a tracker on this thread until a stop is requested.
Result<> run_tracker(const TrackerOptions& options);
// The same for one that has run before.
Result<> run_tracker(const TrackerOptions& options, Tracker& tracker);

}  // namespace mixcast
