#include "origin/archive/disk.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace mixcast {

bool Disk::write(const Fd& file, std::size_t offset, ByteView bytes) {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        pwrite(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (count < 0) return false;
    done += count;
  }
  return true;
}

bool Disk::sync(const Fd& file) { return fdatasync(file.get()) == 0; }

bool Disk::sync_entry(const Path& path) {
  const Path parent = path.has_parent_path() ? path.parent_path() : ".";
  const Fd folder{::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  return folder && fsync(folder.get()) == 0;
}

void Disk::reserve(const Fd& file, std::size_t bytes) {
  std::ignore = fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(bytes));
}

std::optional<std::uint64_t> Disk::free_bytes(const Path& folder) {
  std::error_code error;
  const std::uint64_t available = std::filesystem::space(folder, error).available;
  return error ? std::nullopt : std::optional{available};
}

bool is_there(const Path& path) {
  return ::access(path.c_str(), F_OK) == 0 || (errno != ENOENT && errno != ENOTDIR);
}

void free_room_of(std::span<const Path> files, const std::function<void()>& remove) {
  std::vector<Fd> opened;
  for (const Path& file : files) opened.emplace_back(::open(file.c_str(), O_WRONLY | O_CLOEXEC));
  remove();
  for (const Fd& file : opened) {
    struct stat status {};
    if (fstat(file.get(), &status) == 0 && status.st_nlink == 0) std::ignore = ftruncate(file.get(), 0);
  }
}

bool create_folders(const Path& folder, Disk& disk) {
  Path partial;
  for (const Path& name : folder) {
    partial /= name;
    const bool exists = ::access(partial.c_str(), F_OK) == 0;
    if (!exists && ::mkdir(partial.c_str(), 0755) != 0) return false;
    // One that exists may be in a folder that we cannot read, or on a file system that cannot be written.
    if (!disk.sync_entry(partial) && (!exists || errno == EIO)) return false;
  }
  return true;
}

}  // namespace mixcast
