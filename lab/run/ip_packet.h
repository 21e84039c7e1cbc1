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

  // The other fields mean something only if this holds.
  [[nodiscard]] bool is_whole_udp() const {
    return ip.version == 4 && ip.ihl == 5 && ip.protocol == IPPROTO_UDP &&
           (ntohs(ip.frag_off) & (IP_MF | IP_OFFMASK)) == 0;
  }
  [[nodiscard]] int size() const { return ntohs(ip.tot_len); }

  void readdress(std::uint32_t from_ip, std::uint16_t from_port, std::uint32_t to_ip, std::uint16_t to_port) {
    ip.saddr = htonl(from_ip);
    ip.daddr = htonl(to_ip);
    udp.source = htons(from_port);
    udp.dest = htons(to_port);
    udp.check = 0;  // Optional in IPv4.
    ip.check = 0;
    ip.check = header_checksum();
  }

 private:
  [[nodiscard]] std::uint16_t header_checksum() const {
    std::array<std::uint16_t, sizeof ip / 2> words;
    std::memcpy(words.data(), &ip, sizeof ip);
    std::uint32_t sum = std::accumulate(words.begin(), words.end(), 0U);
    while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
    return ~sum;
  }
};

}  // namespace mixcast::lab
