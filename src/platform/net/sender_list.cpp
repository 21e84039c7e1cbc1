#include "platform/net/sender_list.h"

#include <algorithm>
#include <charconv>
#include <ranges>

namespace mixcast {

bool is_public(const Address& address) {
  static const SenderList kUnrouted = *SenderList::parse(
      "0.0.0.0,::,::1,127.0.0.0/8,fc00::/7,fe80::/10,224.0.0.0/4,ff00::/8,192.0.2.0/24,"
      "198.51.100.0/24,203.0.113.0/24,198.18.0.0/15,2001:db8::/32");
  return !address.is_private() && !kUnrouted.has(address);
}

Result<SenderList> SenderList::parse(std::string_view text) {
  SenderList list;
  for (const auto part : std::views::split(text, ',')) {
    const std::string_view network{part.begin(), part.end()};
    const std::string_view ip = network.substr(0, network.find('/'));
    const bool is_v6 = ip.find(':') != std::string_view::npos;
    const auto address = Address::parse(is_v6 ? fmt::format("[{}]:1", ip) : fmt::format("{}:1", ip));
    const int most = is_v6 ? 128 : 32;
    int bits = ip == network ? most : -1;
    const bool is_whole =
        ip == network || std::from_chars(ip.end() + 1, network.end(), bits).ptr == network.end();
    if (!address || !is_whole || bits < 0 || bits > most)
      return fail("'{}' is not an IP address or a network, like 203.0.113.7 or 203.0.113.0/24", network);
    list.networks_.push_back({*address, bits + 128 - most});
  }
  if (list.networks_.empty()) return fail("the list of senders is empty");
  return list;
}

bool SenderList::has(const Address& sender) const {
  return std::ranges::any_of(networks_, [&](const Network& network) {
    for (int bit = 0; bit < network.bits; bit += 8) {
      if ((network.address.ip[bit / 8] ^ sender.ip[bit / 8]) >> std::max(bit + 8 - network.bits, 0) != 0)
        return false;
    }
    return true;
  });
}

}  // namespace mixcast
