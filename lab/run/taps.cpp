#include "lab/run/taps.h"

namespace mixcast::lab {

constexpr int kProcessesPerReader = 250;

Taps::Taps(RunClock clock, int processes) {
  for (int i = 0; i <= processes / kProcessesPerReader; ++i) readers_.emplace_back(clock);
}

Streams Taps::open(Transcript::Sink sink) {
  Transcript& transcript = transcripts_.emplace_back(std::move(sink));
  Readers& readers = readers_[transcripts_.size() % readers_.size()];
  Pipe output = make_pipe();
  Pipe events = make_pipe();
  readers.output.watch(std::move(output.read), std::bind_front(&Transcript::add_output, &transcript));
  readers.events.watch(std::move(events.read), by_line(std::bind_front(&Transcript::add_line, &transcript)));
  return {.output = std::move(output.write), .events = std::move(events.write)};
}

void Taps::stop() {
  for (Readers& readers : readers_) {
    readers.output.stop();
    readers.events.stop();
  }
}

}  // namespace mixcast::lab
