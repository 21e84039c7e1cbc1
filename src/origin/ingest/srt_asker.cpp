#include "origin/ingest/srt_asker.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <optional>

#include "platform/net/socket_address.h"

namespace mixcast::ingest {
namespace {

// A control packet's kind, detail, time and socket id, in network order.
using Header = std::array<std::uint32_t, 4>;
constexpr std::uint32_t kHandshake = 0x8000'0000, kLossReport = 0x8003'0000;

struct Way {
  Address encoder;
  int socket = -1;
  Header header{};
  SocketAddress to{};
  socklen_t to_size = 0;
};

std::mutex mutex;
std::optional<Way> way;

void overhear(int socket, const msghdr& message) {
  if (!message.msg_name || message.msg_iovlen == 0 || message.msg_iov->iov_len != sizeof(Header)) return;
  Header header;
  std::memcpy(&header, message.msg_iov->iov_base, sizeof header);
  // Anybody can get a handshake sent to the encoder's address.
  if (ntohl(header[0]) == kHandshake || message.msg_namelen > sizeof(SocketAddress)) return;
  const std::lock_guard lock{mutex};
  if (!way || way->encoder != to_address(static_cast<const sockaddr*>(message.msg_name))) return;
  *way = {way->encoder, socket, header, {}, message.msg_namelen};
  std::memcpy(&way->to, message.msg_name, message.msg_namelen);
}

}  // namespace

SrtAsker::SrtAsker(const Address& encoder) {
  const std::lock_guard lock{mutex};
  way = Way{encoder};
}

SrtAsker::~SrtAsker() {
  const std::lock_guard lock{mutex};
  way.reset();
}

void SrtAsker::ask_for(std::int64_t packet_number) const {
  const std::lock_guard lock{mutex};
  if (way->socket < 0) return;
  const std::array<std::uint32_t, 5> report{htonl(kLossReport), 0, way->header[2], way->header[3],
                                            htonl(static_cast<std::uint32_t>(packet_number & 0x7fff'ffff))};
  sendto(way->socket, report.data(), sizeof report, MSG_DONTWAIT, &way->to.any, way->to_size);
}

}  // namespace mixcast::ingest

extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  mixcast::ingest::overhear(socket, *message);
  return syscall(SYS_sendmsg, socket, message, flags);
}
