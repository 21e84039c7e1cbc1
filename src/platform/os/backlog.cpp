#include "platform/os/backlog.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <set>
#include <thread>
#include <vector>

namespace mixcast {
namespace {

// Each is a lock on one byte. The last five are the reader's, whose end allows only a read lock.
enum Sign : off_t {
  kBacklog,
  kWriter,
  kLateness,
  kClearLine,
  kWatchedLine,
  kDelay,
  kHurry,
  kEnd,
  kDoubt,
  kStandby,
  kRollCall  // The writer waits to get it from the reader, which is its answer.
};

struct flock lock_on(Sign sign, short type) {
  struct flock lock {};
  lock.l_type = type;
  lock.l_start = sign;
  lock.l_len = 1;
  return lock;
}

void set_sign(int end, Sign sign, bool raised) {
  struct flock lock = lock_on(sign, !raised ? F_UNLCK : sign >= kHurry ? F_RDLCK : F_WRLCK);
  fcntl(end, F_SETLK, &lock);
}

std::optional<pid_t> holder_of(int end, Sign sign) {
  struct flock lock = lock_on(sign, F_WRLCK);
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

struct SocketRow {
  unsigned port = 0;
  unsigned state = 0;
  unsigned long unread = 0;
};

// Of that process, in the kernel's table `name` and that for IPv6.
std::vector<SocketRow> sockets_of(pid_t process, const std::string& name) {
  const std::string folder = "/proc/" + std::to_string(process);
  std::set<std::string> open;
  std::error_code error;
  std::error_code ignored;
  for (std::filesystem::directory_iterator fd{folder + "/fd", error}; !error && fd != end(fd);
       fd.increment(error))
    open.insert(std::filesystem::read_symlink(fd->path(), ignored));
  std::vector<SocketRow> rows;
  for (const char* family : {"", "6"}) {
    std::ifstream table{folder + "/net/" + name + family};
    for (std::string line; std::getline(table, line);) {
      SocketRow row;
      unsigned long inode = 0;
      if (std::sscanf(line.c_str(), "%*s %*[^:]:%x %*s %x %*x:%lx %*s %*s %*s %*s %lu", &row.port, &row.state,
                      &row.unread, &inode) == 4 &&
          open.contains("socket:[" + std::to_string(inode) + "]"))
        rows.push_back(row);
    }
  }
  return rows;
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

void announce_writer(int writing) {
  set_sign(writing, kWriter, true);
  std::thread{[writing, answer = lock_on(kRollCall, F_WRLCK)] {
    TEMP_FAILURE_RETRY(fcntl(writing, F_SETLKW, &answer));
  }}.detach();
}

void put_off_roll_call(int reading) { set_sign(reading, kRollCall, true); }

void call_roll(int reading) { set_sign(reading, kRollCall, false); }

bool writer_is_silent(int reading) { return !holder_of(reading, kRollCall) && holder_of(reading, kWriter); }

bool writer_has_work(int reading) {
  if (writer_is_silent(reading)) return true;
  const auto writer = holder_of(reading, kWriter);
  // Twice, since work may pass to a thread that has been looked at.
  for (int look = 0; writer && look < 2; ++look) {
    if (has_waking_thread(*writer)) return true;
  }
  return writer_has_unread_input(reading);
}

bool writer_has_unread_input(int reading) {
  constexpr unsigned kListening = 0x0a;
  constexpr unsigned long kLeastBytes = 2048;  // Less may be a caller's greeting, which has to wait its turn.
  const auto writer = holder_of(reading, kWriter);
  if (!writer) return false;
  if (std::ranges::any_of(sockets_of(*writer, "udp"), &SocketRow::unread)) return true;
  const std::vector<SocketRow> tcp = sockets_of(*writer, "tcp");
  return std::ranges::any_of(tcp, [&](const SocketRow& each) {
    const auto has_accepted_it = [&](const SocketRow& other) {
      return other.state == kListening && other.port == each.port;
    };
    return each.unread >= kLeastBytes && std::ranges::any_of(tcp, has_accepted_it);
  });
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

void announce_hurry(int reading) { set_sign(reading, kHurry, true); }

bool hurry_is_announced(int writing) { return holder_of(writing, kHurry).has_value(); }

void announce_end(int reading) { set_sign(reading, kEnd, true); }

bool end_is_announced(int writing) { return holder_of(writing, kEnd).has_value(); }

void announce_doubt(int reading, bool holds_input) { set_sign(reading, kDoubt, holds_input); }

bool doubt_is_announced(int writing) { return holder_of(writing, kDoubt).has_value(); }

void announce_standby(int reading, bool stands_by) { set_sign(reading, kStandby, stands_by); }

bool standby_is_announced(int writing) { return holder_of(writing, kStandby).has_value(); }

std::size_t unread_bytes(int fd) {
  int unread = 0;
  ioctl(fd, FIONREAD, &unread);
  return static_cast<std::size_t>(std::max(unread, 0));
}

}  // namespace mixcast
