#pragma once

#include <functional>
#include <list>
#include <string_view>
#include <thread>

#include "lab/run/clock.h"
#include "platform/os/system.h"

namespace mixcast::lab {

// A thread that reads pipes the moment they have something, and says when that was.
class PipeReader {
 public:
  using Sink = std::function<void(Duration at, std::string_view bytes)>;

  explicit PipeReader(RunClock clock);

  // `sink` is called on the reader's thread, until the pipe ends.
  void watch(Fd pipe, Sink sink);
  // Reads what the pipes still hold, and stops.
  void stop() { thread_ = {}; }

 private:
  struct Source {
    Fd pipe;
    Sink sink;
  };

  void work(const std::stop_token& stop);
  void read_from(Source& source);

  RunClock clock_;
  Fd poller_;
  std::list<Source> sources_;  // The thread reaches them only through the poller.
  std::jthread thread_;
};

// A sink that passes on whole lines.
PipeReader::Sink by_line(PipeReader::Sink sink);

}  // namespace mixcast::lab
