#pragma once

#include "platform/os/system.h"

namespace mixcast {

// Both ends block, and neither passes to a child unless its Command says so.
struct Pipe {
  Fd reading;
  Fd writing;

  static Pipe open();
};

// Waits for room, even if someone has made `fd` non-blocking. False once the reader is gone.
bool write_all(int fd, ByteView bytes);

}  // namespace mixcast
