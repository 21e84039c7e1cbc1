#include "platform/net/udp_socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstring>

#include "platform/net/socket_address.h"

namespace mixcast {
namespace {

// A limit, not an allocation. It holds 30 ms of a full gigabit.
constexpr int kKernelBufferBytes = 4 << 20;

std::atomic<std::uint64_t> failed_send_count = 0;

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

template <typename Value>
std::optional<Value> read_control(msghdr& header, int level, int type) {
  for (cmsghdr* each = CMSG_FIRSTHDR(&header); each != nullptr; each = CMSG_NXTHDR(&header, each)) {
    if (each->cmsg_level != level || each->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(each), sizeof value);
    return value;
  }
  return std::nullopt;
}

template <typename Value>
void write_control(msghdr& header, int level, int type, const Value& value) {
  header.msg_controllen = CMSG_SPACE(sizeof value);
  auto* control = static_cast<cmsghdr*>(header.msg_control);
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
}

std::optional<Duration> stamp_of(msghdr& header) {
  const auto time = read_control<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
  return time ? std::optional{to_duration(*time)} : std::nullopt;
}

// An IPv6 socket tells of IPv4 addresses, and takes them, in their mapped form.
std::optional<Address> destination_of(msghdr& header) {
  if (const auto v4 = read_control<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO))
    return to_address({.v4 = {AF_INET, 0, v4->ipi_spec_dst}});
  if (const auto v6 = read_control<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO))
    return to_address({.v6 = {AF_INET6, 0, 0, v6->ipi6_addr}});
  return std::nullopt;
}

void set_source(msghdr& header, const Address& source, bool v4) {
  const SocketAddress address = to_socket_address(source, v4);
  if (v4)
    return write_control(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = address.v4.sin_addr});
  write_control(header, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = address.v6.sin6_addr});
}

}  // namespace

struct UdpSocket::Batch {
  struct Slot {
    iovec vector;
    SocketAddress address;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo))> control;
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

void UdpSocket::answer_from_address_asked() {
  if (!local_address().is_wildcard()) return;
  set_option(fd_, v4_ ? IPPROTO_IP : IPPROTO_IPV6, v4_ ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
  sources_.emplace(Reader{fresh_seed()}.u64());
}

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
    auto& [header, size] = in_->headers[i];
    received_[i] = {
        .from = to_address(in_->slots[i].address),
        .bytes = ByteSpan{in_->slots[i].bytes}.first((header.msg_flags & MSG_TRUNC) != 0 ? 0 : size),
        .arrived = clock_.arrival(stamp_of(header).value_or(wall))};
    if (const auto asked = sources_ ? destination_of(header) : std::nullopt)
      sources_->note(received_[i].from, received_[i].bytes, *asked);
    in_->prepare(i, kMaxDatagram, true);
  }
  if (count < kBatch) clock_.note_socket_empty();
  return std::span{received_}.first(count);
}

ByteSpan UdpSocket::send_buffer() { return out_->slots[queued_].bytes; }

std::optional<Address> UdpSocket::source_for(const Address& to) const {
  return sources_ ? sources_->source_for(to, out_->slots[queued_].bytes) : std::nullopt;
}

void UdpSocket::queue(const Address& to, std::size_t size, const std::optional<Address>& source) {
  if (v4_ && !to.is_v4()) return;
  out_->slots[queued_].address = to_socket_address(to, v4_);
  out_->prepare(queued_, size, false);
  if (source) set_source(out_->headers[queued_].msg_hdr, *source, v4_);
  if (++queued_ == kBatch) flush();
}

// sendmmsg() stops at a datagram that it cannot send. Those behind it still have to go.
void UdpSocket::flush() {
  for (std::size_t done = 0; done < queued_;) {
    const int sent = sendmmsg(fd(), &out_->headers[done], queued_ - done, 0);
    // Its source may be an address that this host no longer has. It gets a second try without.
    if (sent <= 0 && std::exchange(out_->headers[done].msg_hdr.msg_controllen, 0) > 0) continue;
    if (sent <= 0) ++failed_send_count;
    done += std::max(1, sent);
  }
  queued_ = 0;
}

std::uint64_t UdpSocket::failed_sends() { return failed_send_count; }

}  // namespace mixcast
