// Whatever a caller without the stream key sends after the handshake, the session ends and frees all it took.
#include <sys/socket.h>

#include "origin/ingest/rtmp_session.h"
#include "platform/os/pipe.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  int ends[2];
  MIXCAST_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
  const Fd caller{ends[0]};
  Bytes handshake(1 + 2 * 1536);
  handshake[0] = 3;
  MIXCAST_CHECK(write_all(caller.get(), handshake) && write_all(caller.get(), {data, size}));
  shutdown(caller.get(), SHUT_WR);
  std::ignore = ingest::RtmpSession{Fd{ends[1]}}.await_publish();
  return 0;
}
