#pragma once

#include <poll.h>

#include <deque>

#include "media/cutter.h"
#include "media/input_dater.h"
#include "media/ts_framer.h"
#include "os/system.h"

namespace mixcast {

// Reads MPEG-TS from a file descriptor, and keeps the cuts until the origin can number them. It drops
// none: when it holds too many, it stops reading.
class Ingest {
 public:
  Ingest(Instant now, int fd);

  // After every sleep, with whether interest() was ready. It fails on input that is not MPEG-TS.
  Result<> advance(Instant now, bool readable);
  [[nodiscard]] std::optional<Cut> poll_cut();

  [[nodiscard]] bool has_cut() const { return !cuts_.empty(); }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] pollfd interest() const { return {reading() ? fd_ : -1, POLLIN}; }
  [[nodiscard]] Instant next_wakeup() const;

 private:
  [[nodiscard]] bool reading() const;
  Result<> read(Instant now);
  Result<> end();
  void warn_of_oddities(Instant now);

  int fd_;
  Bytes buffer_;
  InputDater dater_;
  TsFramer framer_;
  Cutter cutter_;
  std::deque<Cut> cuts_;
  std::size_t held_bytes_ = 0;
  bool ended_ = false;
  bool empty_ = true;
  Instant next_warning_;
  std::uint64_t junk_reported_ = 0;
};

}  // namespace mixcast
