#include "archive/key_mark.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <charconv>

#include "crypto/hex.h"

namespace mixcast {

KeyMark::KeyMark(const Path& key_file, const ChannelId& channel)
    : path_(key_file.string() + ".used"), prefix_(to_hex(channel) + " ") {
  const Bytes bytes = read_file(path_, 4096).value_or(Bytes{});
  const std::string line{bytes.begin(), bytes.end()};
  if (!line.starts_with(prefix_)) return;
  const Fd writable{::open(path_.c_str(), O_WRONLY | O_CLOEXEC)};
  key_is_new_ = writable && line == line_for_new_key(writable);
  std::int64_t us = 0;
  if (std::from_chars(line.data() + prefix_.size(), line.data() + line.size(), us).ec == std::errc{})
    found_ = EventTime{Duration{us}};
}

void KeyMark::declare_new() const {
  const Fd file{::open(path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
  const std::string line = line_for_new_key(file);
  if (file) std::ignore = Disk{}.write(file, 0, Bytes{line.begin(), line.end()});
}

void KeyMark::advance(EventTime reached) {
  const bool first = !file_;
  if (!first && !*file_) return;
  if (first) file_.emplace(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  // Always as long, so that each covers the last.
  const std::string line = fmt::format("{}{:020}\n", prefix_, reached.time_since_epoch().count());
  Disk disk;
  if (*file_ && disk.write(*file_, 0, Bytes{line.begin(), line.end()}) &&
      (!first || (disk.sync(*file_) && disk.sync_entry(path_))))
    return;
  warn(fail_errno("if the archive is lost, only clocks keep segment numbers from repeating: cannot write {}",
                  path_.string())
           .value());
  file_ = Fd{};
}

// It names the file's inode, which a copy does not keep.
std::string KeyMark::line_for_new_key(const Fd& file) const {
  struct stat status {};
  fstat(file.get(), &status);
  return fmt::format("{}new {:016x}\n", prefix_, status.st_ino);
}

}  // namespace mixcast
