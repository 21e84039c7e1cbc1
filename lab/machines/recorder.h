#pragma once

#include "lab/machines/record_file.h"
#include "lab/run/commands.h"
#include "lab/run/feeder.h"
#include "lab/run/processes.h"
#include "lab/run/taps.h"
#include "lab/scenario/timeline.h"

namespace mixcast::lab {

// What one machine has to do.
struct Share {
  const Scenario& scenario;
  std::vector<Host> hosts;  // All,
  std::vector<bool> mine;   // and which of them run here.
  Commands commands;
  SourceStream source;  // These two only for the origin.
  std::filesystem::path data;
};

// Starts and hurts one machine's processes, and writes down all that they say. Every machine follows the same
// timeline, so they need not talk.
class Recorder {
 public:
  // Keeps references to its arguments.
  Recorder(const Share& share, RunClock clock, RecordFile& file, const std::filesystem::path& logs);

  // Until the viewers have had time to play what is left.
  Result<> run();
  [[nodiscard]] const Processes& processes() const { return processes_; }

 private:
  Result<> perform(const Step& step);
  Result<> start(HostId host);
  void tend();
  void note(HostId host, const Event& event) { file_.add(clock_.now(), host, event); }

  const Share& share_;
  RunClock clock_;
  RecordFile& file_;
  // These two end once the processes have, so those come last.
  Taps taps_;
  std::jthread feeder_;
  Processes processes_;
};

}  // namespace mixcast::lab
