#include "platform/os/backlog.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace mixcast {

void announce_backlog(int writing, bool waits) {
  struct flock lock {};
  lock.l_type = waits ? F_WRLCK : F_UNLCK;
  fcntl(writing, F_SETLK, &lock);
}

bool backlog_is_announced(int reading) {
  struct flock lock {};
  lock.l_type = F_RDLCK;
  return fcntl(reading, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

std::size_t unread_bytes(int fd) {
  int unread = 0;
  ioctl(fd, FIONREAD, &unread);
  return static_cast<std::size_t>(std::max(unread, 0));
}

}  // namespace mixcast
