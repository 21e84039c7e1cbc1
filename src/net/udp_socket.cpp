#include "net/udp_socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <cstring>

#include "net/socket_address.h"

namespace mixcast {
namespace {

// A limit, not an allocation. It holds 30 ms of a full gigabit.
constexpr int kKernelBufferBytes = 4 << 20;

bool set_option(const Fd& fd, int level, int option, int value) {
  return setsockopt(fd.get(), level, option, &value, sizeof value) == 0;
}

Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

// The clock that the stamps come from. The C library's may be another, under a tool that fakes the time.
Duration kernel_wall_clock() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &time);
  return to_duration(time);
}

std::optional<Duration> stamp_of(const msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  timespec time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof time);
  return to_duration(time);
}

}  // namespace

struct UdpSocket::Batch {
  struct Slot {
    iovec vector;
    SocketAddress address;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
    std::array<std::uint8_t, kMaxDatagram> bytes;
  };

  void prepare(std::size_t i, std::size_t size, bool stamped) {
    Slot& slot = slots[i];
    slot.vector = {slot.bytes.data(), size};
    headers[i].msg_hdr = {.msg_name = &slot.address,
                          .msg_namelen = sizeof slot.address,
                          .msg_iov = &slot.vector,
                          .msg_iovlen = 1,
                          .msg_control = slot.control.data(),
                          .msg_controllen = stamped ? slot.control.size() : 0};
  }

  std::array<mmsghdr, kBatch> headers;
  std::array<Slot, kBatch> slots;
};

Result<UdpSocket> UdpSocket::bind(const Address& address) {
  const bool v4 = address.is_v4();
  Fd fd{socket(v4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!fd) return fail_errno("cannot listen on {}", address.to_string());
  if (!v4) set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // Lets IPv4 routers fragment. The ICMP message that would ask us to do it is often filtered, or forged.
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT);
  set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // Only a privileged process may exceed the system's maximum.
  for (const auto& [forced, plain] : {std::pair{SO_RCVBUFFORCE, SO_RCVBUF}, {SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (!set_option(fd, SOL_SOCKET, forced, kKernelBufferBytes))
      set_option(fd, SOL_SOCKET, plain, kKernelBufferBytes);
  }
  const SocketAddress local = to_socket_address(address, v4);
  if (::bind(fd.get(), &local.any, sizeof local) != 0)
    return fail_errno("cannot listen on {}", address.to_string());
  return UdpSocket{std::move(fd), v4};
}

UdpSocket::UdpSocket(Fd fd, bool v4)
    : fd_(std::move(fd)),
      v4_(v4),
      clock_(host_now(), kernel_wall_clock()),
      in_(std::make_unique<Batch>()),
      out_(std::make_unique<Batch>()) {
  for (std::size_t i = 0; i < kBatch; ++i) in_->prepare(i, kMaxDatagram, true);
}

UdpSocket::UdpSocket(UdpSocket&&) noexcept = default;
UdpSocket::~UdpSocket() = default;

UdpSocket UdpSocket::twin() const {
  Fd copy{fcntl(fd(), F_DUPFD_CLOEXEC, 0)};
  MIXCAST_CHECK(copy);
  return UdpSocket{std::move(copy), v4_};
}

Address UdpSocket::local_address() const {
  SocketAddress local{};
  socklen_t size = sizeof local;
  getsockname(fd(), &local.any, &size);
  return to_address(local);
}

std::span<const Datagram> UdpSocket::receive() {
  const std::size_t count = std::max(0, recvmmsg(fd(), in_->headers.data(), kBatch, 0, nullptr));
  if (count == 0) return {};
  // The wall clock first: a pause between the two readings then makes an arrival later, never earlier.
  const Duration wall = kernel_wall_clock();
  clock_.set_time(host_now(), wall);
  for (std::size_t i = 0; i < count; ++i) {
    const auto& [header, size] = in_->headers[i];
    received_[i] = {
        .from = to_address(in_->slots[i].address),
        .bytes = ByteSpan{in_->slots[i].bytes}.first((header.msg_flags & MSG_TRUNC) != 0 ? 0 : size),
        .arrived = clock_.arrival(stamp_of(header).value_or(wall))};
    in_->prepare(i, kMaxDatagram, true);
  }
  if (count < kBatch) clock_.note_socket_empty();
  return std::span{received_}.first(count);
}

ByteSpan UdpSocket::send_buffer() { return out_->slots[queued_].bytes; }

void UdpSocket::queue(const Address& to, std::size_t size) {
  if (v4_ && !to.is_v4()) return;
  out_->slots[queued_].address = to_socket_address(to, v4_);
  out_->prepare(queued_, size, false);
  if (++queued_ == kBatch) flush();
}

void UdpSocket::flush() {
  // sendmmsg() stops at a datagram that it cannot send. Those behind it still have to go.
  for (std::size_t sent = 0; sent < queued_;) {
    sent += std::max(1, sendmmsg(fd(), &out_->headers[sent], queued_ - sent, 0));
  }
  queued_ = 0;
}

}  // namespace mixcast
