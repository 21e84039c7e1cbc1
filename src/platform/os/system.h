#pragma once

#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>
#include <system_error>
#include <utility>

#include "base/bytes.h"
#include "base/random.h"
#include "base/result.h"
#include "base/units.h"

namespace mixcast {

using Path = std::filesystem::path;

// Counts through suspend, so that a laptop that wakes knows how old its video is.
Instant host_now();
EventTime wall_clock();
// Since this process was forked, to 10 ms. Zero if the system does not say.
Duration process_age();
Seed fresh_seed();
// Raises the limit on open files as far as is allowed, so that callers leave enough for the archive.
void claim_open_files();
// Puts this thread, and those that it starts, ahead of other programs, where that is allowed. On a machine
// that is short of cores, a server that gets only its fair share holds up every viewer.
void claim_priority();

// Tell the operator something, on stderr.
void log(std::string_view level, std::string_view message);
inline void inform(std::string_view message) { log("info", message); }
inline void warn(std::string_view message) { log("warning", message); }
// From now on each is a JSON object. Call it before any thread starts.
void log_as_json(std::string role);
bool logging_json();
// What a role has to show on stdout. Only after log_in_background().
void show(std::string text);
// From now on neither log() nor show() can block: what a reader is too slow for is dropped, and counted.
// Call it before any thread starts.
void log_in_background();
std::uint64_t lost_log_lines();

// A failure that ends with what errno says.
template <typename... Args>
tl::unexpected<std::string> fail_errno(fmt::format_string<Args...> format, Args&&... args) {
  const std::string cause = std::generic_category().message(errno);
  return fail("{}: {}", fmt::format(format, std::forward<Args>(args)...), cause);
}

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ >= 0) ::close(fd_);
  }

  [[nodiscard]] int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

Result<Bytes> read_file(const Path& path, std::size_t max_bytes);

}  // namespace mixcast
