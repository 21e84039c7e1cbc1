#include "roles/event_link.h"

#include <fmt/format.h>
#include <netdb.h>

#include <memory>
#include <ranges>

#include "crypto/hex.h"
#include "net/socket_address.h"

namespace mixcast {
namespace {

constexpr std::string_view kScheme = "mixcast://";
constexpr std::size_t kMaxTrackers = 8;

// Zero if there is none.
std::uint16_t port_of(const std::string& host_and_port) {
  const auto colon = host_and_port.rfind(':');
  if (colon == 0 || colon == std::string::npos) return 0;
  return Address::parse("0.0.0.0" + host_and_port.substr(colon)).value_or(Address{}).port;
}

}  // namespace

Result<EventLink> EventLink::parse(std::string_view text) {
  if (const auto hash = text.find('#'); text.starts_with("http") && hash != std::string_view::npos)
    return parse(fmt::format("{}{}", kScheme, text.substr(hash + 1, text.find('?', hash) - hash - 1)));
  const auto slash = text.find('/', kScheme.size());
  if (!text.starts_with(kScheme) || slash == std::string_view::npos) {
    return fail("'{}' is not a link like mixcast://example.org:7700/CHANNEL", text);
  }
  const auto channel = from_hex(text.substr(slash + 1));
  if (!channel)
    return fail("the link should end in 64 hexadecimal digits; was it cut short when it was copied?");

  EventLink link{.channel = *channel};
  for (const auto part : std::views::split(text.substr(kScheme.size(), slash - kScheme.size()), ',')) {
    const std::string& tracker = link.trackers.emplace_back(part.begin(), part.end());
    if (port_of(tracker) == 0) return fail("'{}' in the link is not HOST:PORT", tracker);
  }
  if (link.trackers.empty() || link.trackers.size() > kMaxTrackers) {
    return fail("a link names 1 to {} trackers", kMaxTrackers);
  }
  return link;
}

std::string EventLink::to_string() const {
  return fmt::format("{}{}/{}", kScheme, fmt::join(trackers, ","), to_hex(channel));
}

Result<std::vector<Address>> EventLink::resolve_trackers() const {
  std::vector<Address> found;
  Result<Address> address;
  for (const std::string& tracker : trackers) {
    address = resolve(tracker);
    if (address && std::ranges::count(found, *address) == 0) found.push_back(*address);
  }
  if (found.empty()) return fail("{}", address.error());
  return found;
}

Result<Address> resolve(const std::string& host_and_port) {
  if (auto literal = Address::parse(host_and_port)) return literal;
  const std::string host = host_and_port.substr(0, host_and_port.rfind(':'));
  // RFC 6761. Without an /etc/hosts, the resolver would ask the network.
  if (host == "localhost") return Address::v4(INADDR_LOOPBACK, port_of(host_and_port));
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &first); error != 0) {
    return fail("cannot look up {}: {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner{first, freeaddrinfo};
  const addrinfo* v4 = first;
  while (v4 != nullptr && v4->ai_family != AF_INET) v4 = v4->ai_next;
  return Address{to_address((v4 != nullptr ? v4 : first)->ai_addr).ip, port_of(host_and_port)};
}

Address any_address_for(const std::vector<Address>& trackers) {
  return std::ranges::all_of(trackers, &Address::is_v4) ? Address::v4(0, 0) : Address{};
}

}  // namespace mixcast
