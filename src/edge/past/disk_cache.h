#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "platform/os/system.h"

namespace mixcast::past {

// Keeps files in one ring on disk, where the oldest give way. The ring has no name, so it goes with the
// process. Any thread may call it. A file that is overwritten while it is read comes back wrong, so verify
// what it gives.
class DiskCache {
 public:
  // It takes at most half of the room that is free in `folder` now.
  static Result<std::unique_ptr<DiskCache>> open(const Path& folder, std::uint64_t most_bytes,
                                                 double share = 1);

  // A write that fails only costs a later miss.
  void put(const std::string& name, std::string_view file);
  [[nodiscard]] std::optional<std::string> get(const std::string& name);

 private:
  struct Extent {
    std::uint64_t position = 0;  // In all that was ever written.
    std::size_t size = 0;
  };

  DiskCache(Fd ring, std::uint64_t capacity) : ring_(std::move(ring)), capacity_(capacity) {}
  [[nodiscard]] off_t offset_of(const Extent& extent) const {
    return static_cast<off_t>(extent.position % capacity_);
  }

  const Fd ring_;
  const std::uint64_t capacity_;
  std::mutex mutex_;
  std::uint64_t end_ = 0;
  std::map<std::string, Extent> extents_;
  std::deque<std::pair<std::uint64_t, std::string>> order_;  // By position.
};

}  // namespace mixcast::past
