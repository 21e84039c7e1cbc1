#pragma once

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <numeric>

namespace mixcast::lab {

// What a TUN device reads and writes, up to its MTU.
struct IpPacket {
  iphdr ip;
  udphdr udp;
  std::array<std::uint8_t, 1500 - sizeof(iphdr) - sizeof(udphdr)> payload;

  // The other fields mean something only if this holds. TCP has its ports where UDP does.
  [[nodiscard]] bool is_whole() const {
    return ip.version == 4 && ip.ihl == 5 && (ip.protocol == IPPROTO_UDP || is_tcp()) &&
           (ntohs(ip.frag_off) & (IP_MF | IP_OFFMASK)) == 0;
  }
  [[nodiscard]] bool is_tcp() const { return ip.protocol == IPPROTO_TCP; }
  [[nodiscard]] int size() const { return ntohs(ip.tot_len); }

  void readdress(std::uint32_t from_ip, std::uint16_t from_port, std::uint32_t to_ip, std::uint16_t to_port) {
    const std::uint16_t old_ends = checksum(kEndsAt, kEndsBytes);
    ip.saddr = htonl(from_ip);
    ip.daddr = htonl(to_ip);
    udp.source = htons(from_port);
    udp.dest = htons(to_port);
    ip.check = 0;
    ip.check = checksum(0, sizeof ip);
    if (is_tcp()) {
      // RFC 1624.
      const std::uint16_t sum = checksum(kEndsAt, kEndsBytes, old_ends + checksum(kTcpChecksumAt, 2));
      std::memcpy(&payload[kTcpChecksumAt - sizeof ip - sizeof udp], &sum, sizeof sum);
    } else {
      udp.check = 0;  // Optional in IPv4.
    }
  }

 private:
  // Both addresses and both ports.
  static constexpr std::size_t kEndsAt = 12;
  static constexpr std::size_t kEndsBytes = 12;
  static constexpr std::size_t kTcpChecksumAt = 36;

  [[nodiscard]] std::uint16_t checksum(std::size_t from, std::size_t bytes, std::uint32_t sum = 0) const {
    std::array<std::uint16_t, sizeof ip / 2> words{};
    std::memcpy(words.data(), reinterpret_cast<const char*>(this) + from, bytes);
    sum = std::accumulate(words.begin(), words.end(), sum);
    while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
    return ~sum;
  }
};

}  // namespace mixcast::lab
