#pragma once

#include <optional>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/disk.h"

namespace mixcast {

// What an origin may delete of its archive, copies included. By default, nothing.
//
// Only whole chunks go, oldest first, and neither the newest nor that with the highest numbers. So that those
// are no great part of what is kept, a small allowance makes small chunks. Floors (notes.h) record what has
// gone. Kept input (kept/files.h) goes before the first chunk that is newer.
struct Retention {
  // The newest this many bytes always stay, and at most a sixteenth more. kept/allowance.h says what counts.
  std::optional<std::uint64_t> keep_bytes;
  // When the disk is nearly full, the oldest recording makes room, whatever `keep_bytes` says.
  bool oldest_gives_way = false;

  // Between chunks: removes what may go, and returns the size for the next one.
  [[nodiscard]] std::size_t make_room(const Path& folder, Disk& disk) const;
  // Removes the fewest files that hold so many bytes, and at least one, unless FreedRoom has that room on its
  // way. False if no room will come.
  [[nodiscard]] bool give_way(const Path& folder, std::uint64_t bytes, Disk& disk) const;
  // Likewise, but if nothing else may go, kept input does that is newer than every chunk.
  [[nodiscard]] bool give_way_to_input(const Path& folder, std::uint64_t bytes, Disk& disk) const;
};

// An open chunk has zeros ahead of its records. A writer allows for them, and so need read nothing.
enum class Zeros { kCount, kLeaveOut };
// Removes the chunks that are not needed to keep the newest `keep_bytes`. On a disk that is short of room, no
// reader keeps them.
Result<> prune_archive(const Path& folder, std::uint64_t keep_bytes, Zeros zeros, Disk& disk);
Result<> prune_archive(const Path& folder, std::uint64_t keep_bytes, Zeros zeros = Zeros::kCount);

// What the chunks take on the disk.
[[nodiscard]] std::uint64_t archive_bytes(const Path& folder);

}  // namespace mixcast
