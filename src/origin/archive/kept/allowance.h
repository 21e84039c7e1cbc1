#pragma once

#include "origin/archive/kept/files.h"

namespace mixcast {

// The kept input from times of which the archive has no segments. That is a part of the recording, and so
// counts towards --keep-mb. All other kept input is a second version of the chunks, and goes with them.
class OnlyKept {
 public:
  explicit OnlyKept(const Path& data);

  // Of what was read after that time. What several servers have read counts once.
  [[nodiscard]] std::uint64_t bytes_after(EventTime time) const;
  // The files that are not needed to keep the newest so many bytes of it.
  [[nodiscard]] std::vector<Path> beyond(std::uint64_t keep_bytes) const;

 private:
  struct File {
    Path path;
    EventTime from;
    EventTime to;
    std::uint64_t bytes_from_here = 0;
  };

  std::vector<File> files_;  // By `from`.
};

}  // namespace mixcast
