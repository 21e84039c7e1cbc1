#pragma once

#include <netinet/in.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "edge/run_tracker.h"
#include "platform/net/udp_socket.h"
#include "protocol/tracking/announcer/announcer.h"

// What the benchmarks of a tracker share.
namespace mixcast {

// One socket that speaks from many loopback addresses.
class ManyAddressSocket {
 public:
  ManyAddressSocket() : fd_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)) {
    const int on = 1;
    const int buffer_bytes = 4 << 20;
    MIXCAST_CHECK(setsockopt(fd_.get(), IPPROTO_IP, IP_PKTINFO, &on, sizeof on) == 0);
    setsockopt(fd_.get(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 3);
    setsockopt(fd_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  }

  void send(std::uint32_t from_ip, const Address& to, ByteSpan bytes) {
    Envelope envelope{bytes};
    envelope.peer = {AF_INET, htons(to.port), {htonl(to.v4_ip())}};
    const in_pktinfo info{.ipi_spec_dst = {htonl(from_ip)}};
    cmsghdr* control = CMSG_FIRSTHDR(&envelope.header);
    *control = {CMSG_LEN(sizeof info), IPPROTO_IP, IP_PKTINFO};
    std::memcpy(CMSG_DATA(control), &info, sizeof info);
    sendmsg(fd_.get(), &envelope.header, 0);
  }
  // The address that it was sent to, and its bytes.
  std::optional<std::pair<std::uint32_t, ByteSpan>> receive(ByteSpan buffer) {
    Envelope envelope{buffer};
    const ssize_t size = recvmsg(fd_.get(), &envelope.header, 0);
    if (size < 0) return std::nullopt;
    in_pktinfo info;
    std::memcpy(&info, CMSG_DATA(CMSG_FIRSTHDR(&envelope.header)), sizeof info);
    return {{ntohl(info.ipi_addr.s_addr), buffer.first(size)}};
  }

 private:
  struct Envelope {
    explicit Envelope(ByteSpan bytes) : vector{bytes.data(), bytes.size()} {}

    iovec vector;
    sockaddr_in peer{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> control{};
    msghdr header{&peer, sizeof peer, &vector, 1, control.data(), control.size(), 0};
  };

  Fd fd_;
};

// As those of an origin of 1 Gbit/s, which many more have called than it can serve.
inline tracking::Statement origin_statement(Random& random) {
  constexpr int kCallers = 50'000;
  tracking::Statement statement{.least_reach = 0.001};
  while (statement.dealings.size() < tracking::kMaxDealings)
    statement.dealings.push_back(
        {PeerId{Random{random.below(kCallers)}.next()}, 100ms, 1 << random.below(tracking::kLanes)});
  return statement;
}

// Plays the origin's part, and returns the largest audience that a tracker reported.
inline int announce(const EventKey& key, const std::vector<Address>& trackers, Duration length) {
  UdpSocket socket = UdpSocket::bind(Address::loopback(0)).value();
  const Instant start = host_now();
  Announcer announcer{start, real_crypto(), {key, trackers, 1500ms, wall_clock()}, PeerId{1}, fresh_seed()};
  int largest = 0;
  Random random{1};
  Instant stated = start;
  for (Instant now = start; now < start + length; now = host_now()) {
    for (const Datagram& datagram : socket.receive()) announcer.handle_datagram(now, datagram);
    announcer.handle_wakeup(now);
    if (now - stated >= 10ms) {
      stated = now;
      announcer.state(now, origin_statement(random));
    }
    while (const auto out = announcer.poll_transmit(now, socket.send_buffer()))
      socket.queue(out->to, out->size);
    socket.flush();
    largest = std::max(largest, announcer.audience(now).value_or(AudienceSummary{}).viewers);
    std::this_thread::sleep_for(1ms);
  }
  return largest;
}

inline pid_t start_tracker(const ChannelId& channel, const Address& address) {
  const pid_t child = fork();
  MIXCAST_CHECK(child >= 0);
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  _exit(run_tracker({.channel = channel, .listen = address}) ? 0 : 1);
}

inline void print_spread(std::string_view name, std::vector<Duration> times) {
  std::ranges::sort(times);
  const auto at = [&](double share) {
    const Duration time = times[static_cast<std::size_t>(share * static_cast<double>(times.size() - 1))];
    return time == Duration::max() ? "never" : fmt::format("{:.1f}", to_ms(time));
  };
  if (times.empty()) return;
  fmt::print("  {:<22}{:>7}   min {}  p50 {}  p99 {}  max {}\n", name, times.size(), at(0), at(0.5), at(0.99),
             at(1));
}

inline Address free_address() { return UdpSocket::bind(Address::loopback(0)).value().local_address(); }

}  // namespace mixcast
