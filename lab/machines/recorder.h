#pragma once

#include "lab/machines/record_file.h"
#include "lab/machines/share.h"
#include "lab/run/forwarder.h"
#include "lab/run/processes.h"
#include "lab/run/taps.h"
#include "lab/scenario/timeline.h"

namespace mixcast::lab {

// Starts and hurts one machine's processes, and writes down all that they say. Every machine follows the same
// timeline, so they need not talk.
class Recorder {
 public:
  // Keeps references to its arguments. Without a `forwarder`, the hosts use the real network.
  Recorder(const Share& share, RunClock clock, RecordFile& file, const std::filesystem::path& logs,
           Forwarder* forwarder);

  // Until the viewers have had time to play what is left.
  Result<> run();
  [[nodiscard]] const Processes& processes() const { return processes_; }

 private:
  Result<> perform(const Step& step);
  Result<> start(HostId host);
  Result<> start_origin(HostId host, Streams streams);
  Result<> start_etcd();
  void tend();
  void note_traffic();
  void note(HostId host, const Event& event) { file_.add(clock_.now(), host, event); }

  const Share& share_;
  RunClock clock_;
  RecordFile& file_;
  Forwarder* forwarder_;
  Duration traffic_noted_{};
  // These two end once the processes have, so those come last.
  Taps taps_;
  std::jthread feeder_;
  Processes processes_;
};

}  // namespace mixcast::lab
