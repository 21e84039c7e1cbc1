#include "lab/network/address_plan.h"

#include <algorithm>

namespace mixcast::lab {
namespace {

constexpr int kFirstSharedPort = 1024;
constexpr int kSharedPorts = 65'536 - kFirstSharedPort;

}  // namespace

AddressPlan::AddressPlan(const std::vector<Host>& hosts) {
  for (HostId host = 0; host < std::ssize(hosts); ++host) {
    const HostId address = address_of_.emplace_back(hosts[host].shares_address_of.value_or(host));
    if (address != host) shared_.try_emplace(address, 1, address).first->second.push_back(host);
  }
}

Ports AddressPlan::ports_of(HostId host) const {
  const auto found = shared_.find(address_of_[host]);
  if (found == shared_.end()) return {};
  const int sharers = static_cast<int>(found->second.size());
  const int first =
      kFirstSharedPort + static_cast<int>(std::ranges::find(found->second, host) - found->second.begin());
  return {.fixed = first,
          .first_mapped = first + sharers,
          .stride = sharers,
          .mapped = kSharedPorts / sharers - 1};
}

Endpoint AddressPlan::inside(Endpoint outside) const {
  const Endpoint nobody{-1, outside.port};
  if (outside.host < 0 || outside.host >= std::ssize(address_of_)) return nobody;
  if (shared_.empty() || outside.is_private) return outside;
  const auto found = shared_.find(outside.host);
  if (found == shared_.end()) return address_of_[outside.host] == outside.host ? outside : nobody;
  if (outside.port < kFirstSharedPort) return nobody;
  return {found->second[(outside.port - kFirstSharedPort) % found->second.size()], outside.port};
}

}  // namespace mixcast::lab
