#pragma once

#include <thread>

#include "base/bytes.h"
#include "lab/run/clock.h"
#include "lab/scenario/scenario.h"
#include "os/system.h"

namespace mixcast::lab {

struct SourceStream {
  std::vector<Frame> frames;
  Bytes bytes;
};
SourceStream make_source(const Scenario& scenario);

// A thread that writes each frame due from `from` on into `pipe`, at its time, until the origin dies.
// At `until` it closes the pipe, which ends the event.
std::jthread feed(const SourceStream& source, Fd pipe, RunClock clock, Duration from, Duration until);

}  // namespace mixcast::lab
