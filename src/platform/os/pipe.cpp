#include "platform/os/pipe.h"

#include <fcntl.h>
#include <poll.h>

namespace mixcast {

Pipe Pipe::open() {
  int ends[2];
  MIXCAST_CHECK(pipe2(ends, O_CLOEXEC) == 0);
  return {Fd{ends[0]}, Fd{ends[1]}};
}

bool write_all(int fd, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(::write(fd, bytes.data(), bytes.size()));
    if (written < 0 && errno != EAGAIN) return false;
    if (pollfd writable{fd, POLLOUT}; written < 0) poll(&writable, 1, -1);
    bytes = bytes.subspan(std::max<ssize_t>(written, 0));
  }
  return true;
}

}  // namespace mixcast
