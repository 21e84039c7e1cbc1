#pragma once

#include <poll.h>

#include "platform/os/system.h"

namespace mixcast {

// A file or pipe that never blocks its writer: what it does not take at once waits here, in order.
class Outlet {
 public:
  // "-" is stdout. A file is appended to.
  static Result<Outlet> open(const Path& path);
  explicit Outlet(Fd fd);
  Outlet(Outlet&&) = default;
  ~Outlet();

  void queue(ByteView bytes) { waiting_.insert(waiting_.end(), bytes.begin(), bytes.end()); }
  // After a failure, what was waiting is gone.
  Result<> flush();
  // Flushes, and gives a slow reader this long to take the rest.
  void drain(Duration patience);

  [[nodiscard]] int fd() const { return fd_.get(); }
  [[nodiscard]] std::size_t waiting() const { return waiting_.size(); }
  // What to wait for before the next flush().
  [[nodiscard]] pollfd interest() const { return {waiting_.empty() ? -1 : fd(), POLLOUT}; }

 private:
  Fd fd_;
  int original_flags_;
  Bytes waiting_;
};

}  // namespace mixcast
