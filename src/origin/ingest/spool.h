#pragma once

#include <deque>
#include <thread>

#include "origin/ingest/stage.h"

namespace mixcast::ingest {

// Writes to a turn on a thread of its own, so that reading can go on while the origin is held up.
class Spool {
 public:
  explicit Spool(Stage::Turn& turn) : turn_(turn) {}
  // Writes all that is left at once, and waits for that.
  ~Spool();

  // The bytes are passed on in order, and not before `due`. It waits, and says so, only if it holds many
  // minutes of video.
  void write(ByteView bytes, Instant due = kLongAgo);

 private:
  struct Piece {
    Instant due;
    Bytes bytes;
  };

  void run();
  // Empty only at the end.
  Bytes await_due();

  Stage::Turn& turn_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Piece> waiting_;
  std::size_t waiting_bytes_ = 0;
  Instant last_write_;
  bool closed_ = false;
  std::jthread writer_{&Spool::run, this};
};

}  // namespace mixcast::ingest
