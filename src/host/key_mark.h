#pragma once

#include <optional>

#include "base/ids.h"
#include "host/disk.h"

namespace mixcast {

// How far an event's numbers have come, kept beside its key in KEY.used. An origin cannot start without the
// key, so this survives an archive that is lost or rolled back. Like the archive, it can only refute a clock.
class KeyMark {
 public:
  // A mark that is missing, or of another key, says nothing.
  KeyMark(const Path& key_file, const ChannelId& channel);

  // As Archive::last_stored(), when it was opened.
  [[nodiscard]] std::optional<EventTime> found() const { return found_; }
  // Call it before publishing. Only a run's first mark is synced: the others survive a kill, but a power cut
  // may take those of the last half minute. Where it cannot write, it warns once.
  void advance(EventTime reached);

 private:
  Path path_;
  std::string prefix_;
  std::optional<EventTime> found_;
  std::optional<Fd> file_;
};

}  // namespace mixcast
