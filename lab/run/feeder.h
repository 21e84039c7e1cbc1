#pragma once

#include <thread>

#include "base/bytes.h"
#include "lab/run/clock.h"
#include "lab/run/transcript.h"
#include "lab/scenario/scenario.h"
#include "platform/os/system.h"

namespace mixcast::lab {

struct SourceStream {
  std::vector<Frame> frames;
  Bytes bytes;
};
SourceStream make_source(const Scenario& scenario);

// A thread that writes each frame due from `from` on into `pipe`, at its time, until the origin dies.
// At `until` it closes the pipe, which ends the event. `sink` gets {"event": "source_late", "due_us": ...}
// for each frame that it wrote over 250 ms late by its own fault, and not because the origin had left the
// pipe full.
std::jthread feed(const SourceStream& source, Fd pipe, RunClock clock, Duration from, Duration until,
                  Transcript::Sink sink);

}  // namespace mixcast::lab
