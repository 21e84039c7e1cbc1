#include "platform/os/outlet.h"

#include <fcntl.h>

namespace mixcast {

Result<Outlet> Outlet::open(const Path& path) {
  constexpr int kFlags = O_APPEND | O_NONBLOCK | O_CLOEXEC;
  Fd fd{path == "-" ? fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0)
                    : ::open(path.c_str(), O_WRONLY | O_CREAT | kFlags, 0644)};
  // A named pipe that nobody reads yet. Holding both ends keeps what we write until somebody does.
  if (!fd && errno == ENXIO) fd = Fd{::open(path.c_str(), O_RDWR | kFlags)};
  if (!fd) return fail_errno("cannot open {}", path.string());
  return Outlet{std::move(fd)};
}

Outlet::Outlet(Fd fd) : fd_(std::move(fd)), original_flags_(fcntl(fd_.get(), F_GETFL)) {
  fcntl(fd_.get(), F_SETFL, original_flags_ | O_NONBLOCK);
}

// The flags of stdout are shared with whoever started us.
Outlet::~Outlet() {
  if (fd_) fcntl(fd(), F_SETFL, original_flags_);
}

Result<> Outlet::flush() {
  if (waiting_.empty()) return {};
  const ssize_t written = ::write(fd(), waiting_.data(), waiting_.size());
  if (written < 0 && errno != EAGAIN && errno != EINTR) {
    waiting_.clear();
    return fail_errno("cannot write");
  }
  if (written > 0) waiting_.erase(waiting_.begin(), waiting_.begin() + written);
  return {};
}

void Outlet::drain(Duration patience) {
  const Instant deadline = host_now() + patience;
  while (flush() && !waiting_.empty() && host_now() < deadline) {
    pollfd writable = interest();
    poll(&writable, 1, 10);
  }
}

}  // namespace mixcast
