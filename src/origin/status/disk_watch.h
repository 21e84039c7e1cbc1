#pragma once

#include <future>

#include "origin/archive/retention.h"

namespace mixcast {

// At most a century, so that no disk is too large for a Duration.
[[nodiscard]] Duration time_to_fill(std::uint64_t bytes, Rate stream);

// How long the archive's disk will last. It is asked on another thread, since a disk may hang.
class DiskWatch {
 public:
  DiskWatch(Path folder, Retention retention) : folder_(std::move(folder)), retention_(retention) {}

  // Takes the answer to the last question, if that has come, and asks again.
  void refresh();

  [[nodiscard]] std::optional<std::uint64_t> free_bytes() const { return latest_.free; }
  // At that rate of recording. Nothing if that is unknown, or if old recordings will make room.
  [[nodiscard]] std::optional<Duration> lasts(Rate stream) const;

 private:
  struct Reading {
    std::optional<std::uint64_t> free;
    std::uint64_t archived = 0;
  };

  Path folder_;
  Retention retention_;
  Reading latest_;
  std::future<Reading> next_;
};

}  // namespace mixcast
