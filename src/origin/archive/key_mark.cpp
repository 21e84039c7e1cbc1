#include "origin/archive/key_mark.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/crypto/hex.h"
#include "origin/archive/checksum.h"
#include "origin/archive/evidence.h"
#include "origin/archive/fields.h"
#include "origin/archive/key_file.h"

namespace mixcast {
namespace {

// Another thread writes the API's event, so that has a line of its own, behind the longest first one.
constexpr std::size_t kSecondLine = 256;

// What follows the prefix in the line that begins at `at`. A line that is damaged has nothing.
Fields fields_at(std::string_view text, std::size_t at, std::string_view prefix) {
  text.remove_prefix(std::min(at, text.size()));
  const std::size_t end = text.substr(0, kSecondLine).find('\n');
  const std::string_view line =
      end == std::string::npos ? "" : checked_line(text.substr(0, end)).value_or("");
  return Fields{line.starts_with(prefix) ? line.substr(prefix.size()) : ""};
}

}  // namespace

KeyMark::KeyMark(const Path& key_file, const ChannelId& channel)
    : path_(key_file.string() + ".used"), prefix_(to_hex(channel) + " ") {
  const auto bytes = read_file(path_, SIZE_MAX);
  if (!bytes && errno != ENOENT && errno != ENOTDIR && errno != EISDIR && errno != EACCES)
    was_read_ = fail("{}. Remove that file if it is lost for good", bytes.error());
  if (!bytes) return;
  const std::string text{bytes->begin(), bytes->end()};
  running_ = fields_at(text, kSecondLine, prefix_).number(kLastEventNumber + 1);
  const Fd writable{::open(path_.c_str(), O_WRONLY | O_CLOEXEC)};
  key_is_new_ = writable && text.starts_with(line_for_new_key(writable));
  read_first_line(fields_at(text, 0, prefix_));
}

// The first version wrote only the time, and later ones more and more.
void KeyMark::read_first_line(Fields fields) {
  const auto next = [&](std::int64_t limit = kNumberLimit) {
    return fields.has_more() ? fields.number(limit) : 0;
  };
  const auto next_hex = [&] { return fields.has_more() ? fields.hex() : 0; };
  const EventTime time = fields.us();
  HighWater water{.number = next(), .term = static_cast<Term>(next(kLastTerm))};
  const SegmentId ended = next();
  const bool lent = next(2) != 0;
  water.event = {static_cast<std::uint32_t>(next(UINT32_MAX)), next_hex()};
  const std::uint64_t id = next_hex();
  if (!fields.ok()) return;
  if (time != EventTime{}) water.time = time;
  found_ = water;
  ended_ = ended;
  lent_ = lent;
  is_original_ = id != 0 && std::cmp_equal(id, file_id(path_));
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
      line_with_checksum(fmt::format("{}{:020} {:015} {:010} {:015} {:d} {:010} {:016x} {:012x}", prefix_,
                                     reached.time.value_or(EventTime{}).time_since_epoch().count(),
                                     reached.number, reached.term, ended_, lent_, reached.event.ordinal,
                                     reached.event.random, id_)) +
      '\n';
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
  const std::string line = line_with_checksum(fmt::format("{}{:08}", mark.prefix_, event)) + '\n';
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
