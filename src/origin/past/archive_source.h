#pragma once

#include "edge/past/source.h"
#include "platform/os/system.h"

namespace mixcast::past {

struct ArchiveOptions {
  Path folder;
  EventKey key;
  Duration window{};  // How far behind live a viewer may go. Zero stands for no rewind.
  std::string cdn;
};

// Cuts slices out of the archive's last event and signs them, on request. It stores nothing, so any partner
// serves the same files. An event that was over before `opened` is never served.
[[nodiscard]] std::shared_ptr<Source> make_archive_source(ArchiveOptions options, EventTime opened);

}  // namespace mixcast::past
