#pragma once

#include "lab/run/pipe_reader.h"
#include "lab/run/process.h"
#include "lab/run/transcript.h"

namespace mixcast::lab {

// Reads the output and the events of many processes.
class Taps {
 public:
  Taps(RunClock clock, int processes);

  // The streams for one more process. `sink` is called on other threads, until stop().
  [[nodiscard]] Streams open(Transcript::Sink sink);
  // Reads what the pipes still hold, and stops.
  void stop();

 private:
  // All viewers play at the same instant. Threads of their own keep that burst from delaying events.
  struct Readers {
    explicit Readers(RunClock clock) : output(clock), events(clock) {}

    PipeReader output;
    PipeReader events;
  };

  std::deque<Transcript> transcripts_;
  std::deque<Readers> readers_;
};

}  // namespace mixcast::lab
