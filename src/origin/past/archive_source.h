#pragma once

#include "edge/past/source.h"
#include "origin/archive/horizon.h"
#include "platform/os/system.h"

namespace mixcast::past {

struct ArchiveOptions {
  Path folder;
  EventKey key;
  Duration window{};  // How far behind live a viewer may go. Zero stands for no rewind.
  std::string cdn;
};

// Cuts slices out of the archive's last event and signs them, on request. It stores nothing, so any partner
// serves the same files.
class ArchiveSource : public Source {
 public:
  [[nodiscard]] bool is_archive() const final { return true; }
  // It holds from the next head on.
  virtual void set_horizon(const Horizon& horizon) = 0;
};

// An event that was over before `opened` is never served.
[[nodiscard]] std::shared_ptr<ArchiveSource> make_archive_source(ArchiveOptions options, EventTime opened);

}  // namespace mixcast::past
