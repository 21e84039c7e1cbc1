#include "platform/os/backlog.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>

namespace mixcast {
namespace {

// Each is a lock on one byte. The last three are the reader's, whose end allows only a read lock.
enum Sign : off_t { kBacklog, kWriter, kLateness, kClearLine, kWatchedLine, kDelay, kHurry, kEnd, kDoubt };

void set_sign(int end, Sign sign, bool raised) {
  struct flock lock {};
  lock.l_type = !raised ? F_UNLCK : sign >= kHurry ? F_RDLCK : F_WRLCK;
  lock.l_start = sign;
  lock.l_len = 1;
  fcntl(end, F_SETLK, &lock);
}

std::optional<pid_t> holder_of(int end, Sign sign) {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  lock.l_start = sign;
  lock.l_len = 1;
  if (fcntl(end, F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

bool has_waking_thread(pid_t process) {
  std::error_code error;
  std::filesystem::directory_iterator thread{"/proc/" + std::to_string(process) + "/task", error};
  for (; !error && thread != end(thread); thread.increment(error)) {
    std::string line;  // "PID (NAME) STATE ..."
    std::getline(std::ifstream{thread->path() / "stat"}, line);
    const std::size_t name_end = line.rfind(") ");
    if (name_end != std::string::npos && (line[name_end + 2] == 'R' || line[name_end + 2] == 'D'))
      return true;
  }
  return false;
}

}  // namespace

std::size_t spool_room() {
  std::size_t memory = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  std::string line;  // The last is "0::/GROUP".
  for (std::ifstream groups{"/proc/self/cgroup"}; std::getline(groups, line) && !line.starts_with("0::");)
    continue;
  for (std::filesystem::path group = "/sys/fs/cgroup" + line.erase(0, 3); group.has_relative_path();
       group = group.parent_path()) {
    if (std::size_t limit = 0; std::ifstream{group / "memory.max"} >> limit) memory = std::min(memory, limit);
  }
  return memory / 8;
}

void announce_backlog(int writing, bool waits) { set_sign(writing, kBacklog, waits); }

bool backlog_is_announced(int reading) { return holder_of(reading, kBacklog).has_value(); }

void announce_writer(int writing) { set_sign(writing, kWriter, true); }

bool writer_has_work(int reading) {
  const auto writer = holder_of(reading, kWriter);
  // Twice, since work may pass to a thread that has been looked at.
  for (int look = 0; writer && look < 2; ++look) {
    if (has_waking_thread(*writer)) return true;
  }
  return false;
}

void announce_lateness(int writing, bool late) { set_sign(writing, kLateness, late); }

bool lateness_is_announced(int reading) { return holder_of(reading, kLateness).has_value(); }

void announce_clear_line(int writing, std::optional<bool> clear) {
  set_sign(writing, kWatchedLine, clear.has_value());
  set_sign(writing, kClearLine, clear.value_or(false));
}

std::optional<bool> clear_line_is_announced(int reading) {
  if (holder_of(reading, kClearLine)) return true;
  return holder_of(reading, kWatchedLine) ? std::optional{false} : std::nullopt;
}

void announce_delay(int writing, bool holds_input) { set_sign(writing, kDelay, holds_input); }

bool delay_is_announced(int reading) { return holder_of(reading, kDelay).has_value(); }

void announce_hurry(int reading, bool hurries) { set_sign(reading, kHurry, hurries); }

bool hurry_is_announced(int writing) { return holder_of(writing, kHurry).has_value(); }

void announce_end(int reading) { set_sign(reading, kEnd, true); }

bool end_is_announced(int writing) { return holder_of(writing, kEnd).has_value(); }

void announce_doubt(int reading, bool holds_input) { set_sign(reading, kDoubt, holds_input); }

bool doubt_is_announced(int writing) { return holder_of(writing, kDoubt).has_value(); }

std::size_t unread_bytes(int fd) {
  int unread = 0;
  ioctl(fd, FIONREAD, &unread);
  return static_cast<std::size_t>(std::max(unread, 0));
}

}  // namespace mixcast
