#pragma once

#include <optional>
#include <vector>

#include "lab/scenario/scenario.h"

namespace mixcast::lab {

// All that a starting origin learns from its archive.
class OriginDisk {
 public:
  void store(Duration now, EventTime born) { entries_.push_back({now, born}); }
  // When the origin is killed: leaves the disk that it will find next.
  void swap_for(Disk next, Duration now) {
    if (next == Disk::kEmpty) entries_.clear();
    if (next == Disk::kOld)
      std::erase_if(entries_, [&](Entry entry) { return entry.stored > now - kOldDiskAge; });
  }

  [[nodiscard]] std::optional<EventTime> last_stored() const {
    return entries_.empty() ? std::nullopt : std::optional{entries_.back().born};
  }

 private:
  struct Entry {
    Duration stored;
    EventTime born;
  };
  std::vector<Entry> entries_;
};

}  // namespace mixcast::lab
