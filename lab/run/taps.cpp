#include "lab/run/taps.h"

namespace mixcast::lab {

constexpr int kProcessesPerReader = 250;

Taps::Taps(RunClock clock, int processes) {
  for (int i = 0; i <= processes / kProcessesPerReader; ++i) readers_.emplace_back(clock);
}

Streams Taps::open(Transcript::Sink sink) {
  Transcript& transcript = transcripts_.emplace_back(std::move(sink));
  Readers& readers = readers_[transcripts_.size() % readers_.size()];
  Pipe output = Pipe::open();
  Pipe events = Pipe::open();
  readers.output.watch(std::move(output.reading), std::bind_front(&Transcript::add_output, &transcript));
  readers.events.watch(std::move(events.reading),
                       by_line(std::bind_front(&Transcript::add_line, &transcript)));
  return {.output = std::move(output.writing), .events = std::move(events.writing)};
}

void Taps::stop() {
  for (Readers& readers : readers_) {
    readers.output.stop();
    readers.events.stop();
  }
}

}  // namespace mixcast::lab
