#include "lab/run/feeder.h"

#include <fcntl.h>

#include "lab/source/transport_stream.h"

namespace mixcast::lab {

SourceStream make_source(const Scenario& scenario) {
  SourceStream source{.frames = plan_frames(scenario.stream, scenario.duration, scenario.seed)};
  source.bytes = render_stream(source.frames, scenario.seed);
  return source;
}

std::jthread feed(const SourceStream& source, Fd pipe, RunClock clock, Duration from, Duration until) {
  fcntl(pipe.get(), F_SETPIPE_SZ, 1 << 20);  // So that any keyframe goes in at once.
  return std::jthread([&source, pipe = std::move(pipe), clock, from, until] {
    make_thread_urgent();
    for (const Frame& frame : source.frames) {
      if (frame.due < from) continue;
      clock.sleep_until(frame.due);
      if (write(pipe.get(), &source.bytes[frame.offset], frame.size) < 0) return;
    }
    clock.sleep_until(until);
  });
}

}  // namespace mixcast::lab
