#include "origin/archive/key_mark.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <sstream>

#include "base/crypto/hex.h"
#include "origin/archive/evidence.h"
#include "origin/archive/key_file.h"

namespace mixcast {
namespace {

// Another thread writes the API's event, so that has a line of its own, behind the longest first one.
constexpr std::size_t kSecondLine = 256;

}  // namespace

KeyMark::KeyMark(const Path& key_file, const ChannelId& channel)
    : path_(key_file.string() + ".used"), prefix_(to_hex(channel) + " ") {
  const auto bytes = read_file(path_, SIZE_MAX);
  if (!bytes && errno != ENOENT && errno != ENOTDIR && errno != EISDIR && errno != EACCES)
    was_read_ = fail("{}. Remove that file if it is lost for good", bytes.error());
  if (!bytes) return;
  const std::string text{bytes->begin(), bytes->end()};
  if (text.size() > kSecondLine && text.substr(kSecondLine).starts_with(prefix_))
    std::istringstream{text.substr(kSecondLine + prefix_.size())} >> running_;
  const std::string line = text.substr(0, std::min(text.find('\n'), kSecondLine) + 1);
  if (!line.starts_with(prefix_)) return;
  const Fd writable{::open(path_.c_str(), O_WRONLY | O_CLOEXEC)};
  key_is_new_ = writable && line == line_for_new_key(writable);
  // Earlier versions wrote only the time.
  std::istringstream fields{line.substr(prefix_.size())};
  if (std::int64_t us = 0; fields >> us && us != 0) found_.time = EventTime{Duration{us}};
  fields >> found_.number >> found_.term >> ended_ >> lent_ >> found_.event.ordinal >> std::hex >>
      found_.event.random;
  if (SegmentId id = 0; fields >> id) is_original_ = id == file_id(path_);
}

std::optional<KeyMark> KeyMark::beside(const Path& key_file) {
  const auto key = read_key_file(key_file);
  return key ? std::optional{KeyMark{key_file, key->channel}} : std::nullopt;
}

void KeyMark::serve(const Path& data) {
  std::error_code ignored;
  lent_ =
      !std::filesystem::equivalent(data, std::filesystem::absolute(path_, ignored).parent_path(), ignored);
}

void KeyMark::declare_new() const {
  const Fd file{::open(path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
  const std::string line = line_for_new_key(file);
  if (file) std::ignore = Disk{}.write(file, 0, Bytes{line.begin(), line.end()});
}

void KeyMark::advance(HighWater reached) {
  reached.add(found_);
  const bool first = !file_;
  if (!first && !*file_) return;
  if (first) file_.emplace(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (first) id_ = file_id(path_);
  // Always as long, so that each covers the last.
  const std::string line =
      fmt::format("{}{:020} {:015} {:010} {:015} {:d} {:010} {:016x} {:012x}\n", prefix_,
                  reached.time.value_or(EventTime{}).time_since_epoch().count(), reached.number, reached.term,
                  ended_, lent_, reached.event.ordinal, reached.event.random, id_);
  Disk disk;
  if (*file_ && disk.write(*file_, 0, Bytes{line.begin(), line.end()}) &&
      (!first || (disk.sync(*file_) && disk.sync_entry(path_))))
    return;
  warn(fail_errno("if the archive is lost, only clocks keep segment numbers from repeating: cannot write {}",
                  path_.string())
           .value());
  file_ = Fd{};
}

void KeyMark::note_end(const Path& key_file, const ChannelId& channel, SegmentId last) {
  KeyMark mark{key_file, channel};
  if (!mark.was_read().or_else(warn)) return;
  mark.ended_ = std::max(mark.ended_, last);
  mark.advance({});
}

void KeyMark::note_running(const Path& key_file, const ChannelId& channel, EventNumber event) {
  const KeyMark mark{key_file, channel};
  if (mark.running_ == event) return;
  const Fd file{::open(mark.path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
  const std::string line = fmt::format("{}{:08}\n", mark.prefix_, event);
  Disk disk;
  std::ignore = file && disk.write(file, kSecondLine, Bytes{line.begin(), line.end()}) && disk.sync(file) &&
                disk.sync_entry(mark.path_);
}

// It names the file's inode, which a copy does not keep.
std::string KeyMark::line_for_new_key(const Fd& file) const {
  struct stat status {};
  fstat(file.get(), &status);
  return fmt::format("{}new {:016x}\n", prefix_, status.st_ino);
}

}  // namespace mixcast
