#pragma once

#include <thread>

#include "origin/ingest/stage.h"

namespace mixcast::ingest {

// Writes to a turn on a thread of its own, so that reading can go on while the origin is held up.
class Spool {
 public:
  explicit Spool(Stage::Turn& turn) : turn_(turn) {}
  // Waits until all is written.
  ~Spool();

  // It waits, and says so, only if it holds many minutes of video.
  void write(ByteView bytes);

 private:
  void run();

  Stage::Turn& turn_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Bytes waiting_;
  bool closed_ = false;
  std::jthread writer_{&Spool::run, this};
};

}  // namespace mixcast::ingest
