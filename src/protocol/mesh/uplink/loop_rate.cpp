#include "protocol/mesh/uplink/loop_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/trace.h"

namespace mixcast {
namespace {

constexpr Duration kBehind = 30ms;
// A sample spans this long and so many ticks, so that one stall of the process is none.
constexpr Duration kSample = 400ms;
constexpr int kFewestTicks = 3;
// A shorter one is too rough to cut by. It only takes back what has grown since the last cut.
constexpr Duration kShortSample = 100ms;
// A cut also takes a backlog of this length, which a loop that is merely woken late does not have.
constexpr Duration kBacklog = 100ms;
// A longer time between two ticks is a pause, which says nothing about the CPU.
constexpr Duration kPause = 1s;
constexpr double kShortfall = 0.95;
constexpr Duration kDoubling = 20s;
// One copy of a usual stream.
constexpr Rate kLeast = Rate::kbps(3'000);

}  // namespace

void LoopRate::tick(Instant now, Duration behind, Rate line) {
  if (limit_ != kUnlimited) {
    limit_ = cut_to_ *
             (1 + std::pow(std::min(to_seconds(now - growing_since_) / to_seconds(kDoubling), 100.0), 3));
    if (limit_ >= line) limit_ = kUnlimited;
  }
  const Duration step = now - std::exchange(ticked_, now);
  // The sample begins at the first tick that finds it behind: the step before may have been a stall.
  const bool goes_on = behind >= kBehind && step < kPause && ticks_ > 0;
  if (goes_on) {
    busy_ += step;
    if (++ticks_ <= kFewestTicks || busy_ < kShortSample) return;
    const Rate achieved = Rate::of(bytes_, busy_);
    const bool falls_short = achieved < std::min(line, limit_) * kShortfall;
    if (falls_short) growing_since_ = now;
    if (busy_ < kSample) return;
    // The sample after a cut still has the long turns from before it.
    if (falls_short && behind >= kBacklog && now - busy_ > cut_) cut(now, achieved);
  }
  ticks_ = behind >= kBehind ? 1 : 0;
  busy_ = {};
  bytes_ = 0;
}

void LoopRate::cut(Instant now, Rate achieved) {
  limit_ = cut_to_ = std::max(achieved, kLeast);
  cut_ = now;
  MIXCAST_TRACE("uplink.overloaded", {"rate_kbps", limit_});
}

}  // namespace mixcast
