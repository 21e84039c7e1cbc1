#pragma once

#include <functional>
#include <optional>
#include <span>

#include "platform/os/system.h"

namespace mixcast {

// The calls that durability rests on, where a test can fail them or cut the power between them.
// Each sets errno when it fails.
class Disk {
 public:
  virtual ~Disk() = default;

  [[nodiscard]] virtual bool write(const Fd& file, std::size_t offset, ByteView bytes);
  [[nodiscard]] virtual bool sync(const Fd& file);
  // Makes the name of a new file or folder durable.
  [[nodiscard]] virtual bool sync_entry(const Path& path);
  // Allots so many bytes to a file without making it longer. Not every file system can.
  virtual void reserve(const Fd& file, std::size_t bytes);
  // On the file system that holds `folder`, for a user without privileges.
  [[nodiscard]] virtual std::optional<std::uint64_t> free_bytes(const Path& folder);
};

// False only if the disk says that it is not. One that cannot tell fails the read that follows.
[[nodiscard]] bool is_there(const Path& path);

// Calls `remove`, and frees the room of those files that are then gone, also while a reader has them open.
void free_room_of(std::span<const Path> files, const std::function<void()>& remove);

// Makes the name of every level durable, also of those that exist: whoever made them need not have.
[[nodiscard]] bool create_folders(const Path& folder, Disk& disk);

}  // namespace mixcast
