#pragma once

#include <fmt/format.h>

#include <cstdint>

#include "base/address.h"
#include "lab/network/address_plan.h"

// A host binds an address in 10.1.0.0/16, and others see it in 10.2.0.0/16. The first range is cut into
// blocks, over which hosts are dealt in turn, so that one routing rule leads a block to its forwarder thread.
namespace mixcast::lab {

inline constexpr int kBlocks = 16;
inline constexpr int kBlockBits = 12;
inline constexpr int kMaxHosts = kBlocks * ((1 << kBlockBits) - 2);

constexpr int block_of(HostId host) { return host % kBlocks; }
constexpr std::uint32_t block_ip(int block) { return 0x0a01'0000 + (block << kBlockBits); }

constexpr std::uint32_t private_ip(HostId host) { return block_ip(block_of(host)) + host / kBlocks + 1; }
constexpr std::uint32_t public_ip(HostId host) { return 0x0a02'0001 + host; }

inline std::string dotted(std::uint32_t ip) {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 0xff, ip >> 8 & 0xff, ip & 0xff);
}

// For any other address these give a number that is no host's.
constexpr std::int64_t host_of_public(std::int64_t ip) { return ip - public_ip(0); }
constexpr std::int64_t host_of_private(std::int64_t ip) {
  if (ip >> 16 != block_ip(0) >> 16) return -1;
  return (ip % (1 << kBlockBits) - 1) * kBlocks + (ip >> kBlockBits) % kBlocks;
}
inline HostId host_behind(const AddressPlan& plan, const Address& seen) {
  return plan.inside({static_cast<HostId>(host_of_public(seen.v4_ip())), seen.port}).host;
}
static_assert(host_of_private(private_ip(1234)) == 1234 && host_of_public(public_ip(1234)) == 1234);

}  // namespace mixcast::lab
