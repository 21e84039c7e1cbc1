#include "platform/net/udp_socket.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstring>

#include "platform/net/socket_address.h"

namespace mixcast {
namespace {

// A limit, not an allocation. It holds 30 ms of a full gigabit.
constexpr int kKernelBufferBytes = 4 << 20;

// Room for the packets of a dozen viewers, which a server may send mixed.
constexpr std::size_t kBatchOfTrains = 128;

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

// sendmmsg() stops at a datagram that it cannot send. Those behind it still have to go.
void send_each(int fd, std::span<mmsghdr> datagrams) {
  while (!datagrams.empty()) {
    const int sent = sendmmsg(fd, datagrams.data(), datagrams.size(), 0);
    // Its source may be an address that this host no longer has. It gets a second try without.
    if (sent <= 0 && std::exchange(datagrams.front().msg_hdr.msg_controllen, 0) > 0) continue;
    if (sent <= 0) ++failed_send_count;
    datagrams = datagrams.subspan(std::max(1, sent));
  }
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

  std::vector<mmsghdr> headers = std::vector<mmsghdr>(kBatch);
  std::vector<Slot> slots = std::vector<Slot>(kBatch);
};

struct UdpSocket::Trains {
  static constexpr std::size_t kLongest = 65'000 / kMaxDatagram;

  struct Train {
    const msghdr* first;
    std::size_t count;
    std::array<iovec, kLongest> datagrams;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(2)> control;

    [[nodiscard]] bool goes_to(const msghdr& next) const {
      const bool v4 = static_cast<const sockaddr*>(next.msg_name)->sa_family == AF_INET;
      return std::memcmp(first->msg_name, next.msg_name,
                         v4 ? offsetof(sockaddr_in, sin_zero) : sizeof(sockaddr_in6)) == 0;
    }
    // Only the last may be shorter.
    [[nodiscard]] bool takes(const msghdr& next) const {
      return count < kLongest && datagrams[count - 1].iov_len == datagrams[0].iov_len &&
             next.msg_iov->iov_len <= datagrams[0].iov_len && next.msg_iov->iov_len > 0 &&
             next.msg_controllen == first->msg_controllen &&
             std::memcmp(first->msg_control, next.msg_control, next.msg_controllen) == 0;
    }
    msghdr header() {
      msghdr header = *first;
      if (count == 1) return header;
      std::memcpy(control.data(), first->msg_control, first->msg_controllen);
      msghdr rest{.msg_control = &control[first->msg_controllen]};
      write_control(rest, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(datagrams[0].iov_len));
      header.msg_iov = datagrams.data();
      header.msg_iovlen = count;
      header.msg_control = control.data();
      header.msg_controllen += rest.msg_controllen;
      return header;
    }
  };

  // Each receiver's datagrams stay in their order. Returns how many trains there are.
  std::size_t form(std::span<const mmsghdr> datagrams) {
    std::size_t count = 0;
    for (const auto& [next, size] : datagrams) {
      std::size_t own = count;
      while (own > 0 && !trains[own - 1].goes_to(next)) --own;
      if (own == 0 || !trains[own - 1].takes(next)) {
        own = ++count;
        std::tie(trains[own - 1].first, trains[own - 1].count) = std::pair{&next, 0};
      }
      trains[own - 1].datagrams[trains[own - 1].count++] = *next.msg_iov;
    }
    for (std::size_t i = 0; i < count; ++i) headers[i].msg_hdr = trains[i].header();
    return count;
  }

  std::array<Train, kBatchOfTrains> trains;
  std::array<mmsghdr, kBatchOfTrains> headers;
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

bool UdpSocket::allow_broadcasts() { return set_option(fd_, SOL_SOCKET, SO_BROADCAST, 1); }

UdpSocket::UdpSocket(UdpSocket&&) noexcept = default;
UdpSocket::~UdpSocket() = default;

void UdpSocket::answer_from_address_asked() {
  if (!local_address().is_wildcard()) return;
  set_option(fd_, v4_ ? IPPROTO_IP : IPPROTO_IPV6, v4_ ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
  sources_.emplace(Reader{fresh_seed()}.u64());
}

void UdpSocket::send_in_trains(bool does) {
  if (does == (trains_ != nullptr)) return;
  flush();
  trains_ = does ? std::make_unique<Trains>() : nullptr;
  out_->headers.resize(does ? kBatchOfTrains : kBatch);
  out_->slots.resize(out_->headers.size());
}

void UdpSocket::ignore(std::uint8_t first_byte, std::size_t size) {
  constexpr std::uint32_t kUdpHeader = 8;
  std::array<sock_filter, 6> code{{{BPF_LD | BPF_W | BPF_LEN, 0, 0, 0},
                                   {BPF_JMP | BPF_JEQ, 0, 3, kUdpHeader + static_cast<std::uint32_t>(size)},
                                   {BPF_LD | BPF_B | BPF_ABS, 0, 0, kUdpHeader},
                                   {BPF_JMP | BPF_JEQ, 0, 1, first_byte},
                                   {BPF_RET, 0, 0, 0},
                                   {BPF_RET, 0, 0, UINT32_MAX}}};
  const sock_fprog program{code.size(), code.data()};
  setsockopt(fd(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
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
  if (++queued_ == out_->slots.size()) flush();
}

void UdpSocket::flush() {
  trains_ && !trains_are_refused_ ? send_trains() : send_each(fd(), std::span{out_->headers}.first(queued_));
  queued_ = 0;
}

// A train is refused if its datagrams would need fragments, or if the device cannot compute checksums.
void UdpSocket::send_trains() {
  const std::size_t count = trains_->form(std::span{out_->headers}.first(queued_));
  for (std::size_t done = 0; done < count;) {
    const int sent = sendmmsg(fd(), &trains_->headers[done], count - done, 0);
    if (sent <= 0) {
      trains_are_refused_ = trains_are_refused_ || errno == EIO;
      Trains::Train& train = trains_->trains[done];
      for (iovec& datagram : std::span{train.datagrams}.first(train.count)) {
        mmsghdr alone{*train.first};
        alone.msg_hdr.msg_iov = &datagram;
        send_each(fd(), {&alone, 1});
      }
    }
    done += std::max(1, sent);
  }
}

std::uint64_t UdpSocket::failed_sends() { return failed_send_count; }

}  // namespace mixcast
