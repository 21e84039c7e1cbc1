#include "lab/run/feeder.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <utility>

#include "lab/source/transport_stream.h"

namespace mixcast::lab {
namespace {

constexpr Duration kExcusedLateness = 250ms;
constexpr std::size_t kDatagramBytes = 7 * kTsPacketBytes;

// A pipe is filled by whole pages, so it may block at half its size.
bool is_backed_up(const Fd& pipe, std::size_t bytes_to_come) {
  int unread = 0;
  ioctl(pipe.get(), FIONREAD, &unread);
  return std::cmp_greater(2 * (unread + bytes_to_come), fcntl(pipe.get(), F_GETPIPE_SZ));
}

}  // namespace

SourceStream make_source(const Scenario& scenario) {
  SourceStream source{.frames = plan_frames(scenario.stream, scenario.duration, scenario.seed)};
  source.bytes = render_stream(source.frames, scenario.seed, scenario.stream.ladder());
  return source;
}

std::jthread feed(const SourceStream& source, Fd pipe, RunClock clock, Duration from, Duration until,
                  Transcript::Sink sink) {
  fcntl(pipe.get(), F_SETPIPE_SZ, 1 << 20);  // So that any keyframe goes in at once.
  return std::jthread([&source, pipe = std::move(pipe), clock, from, until, sink = std::move(sink)] {
    make_thread_urgent();
    bool held_up = false;  // Since it was last on time.
    for (const Frame& frame : source.frames) {
      if (frame.due < from) continue;
      clock.sleep_until(frame.due);
      const bool late = clock.now() - frame.due > kExcusedLateness;
      if (late && !held_up) sink(clock.now(), {{"event", "source_late"}, {"due_us", frame.due.count()}});
      held_up = (held_up && late) || is_backed_up(pipe, frame.size);
      const std::size_t piece = frame.writing > 0s ? kDatagramBytes : frame.size;
      for (std::size_t done = 0; done < frame.size; done += piece) {
        clock.sleep_until(frame.due + frame.writing * std::int64_t(done) / std::int64_t(frame.size));
        if (write(pipe.get(), &source.bytes[frame.offset + done], std::min(piece, frame.size - done)) < 0)
          return;
      }
    }
    clock.sleep_until(until);
  });
}

}  // namespace mixcast::lab
