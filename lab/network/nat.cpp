#include "lab/network/nat.h"

#include <algorithm>

namespace mixcast::lab {

std::uint16_t Nat::map(Duration now, Endpoint remote) {
  if (Mapping* mapping = find(now, remote)) {
    mapping->used = now;
    return mapping->port;
  }
  std::erase_if(mappings_, [&](const Mapping& mapping) { return now - mapping.used >= kNatIdleLimit; });
  const std::uint16_t port = kind_ == NatKind::kSymmetric
                                 ? ports_.first_mapped + ports_used_++ % ports_.mapped * ports_.stride
                                 : ports_.fixed;
  mappings_.push_back({.remote = remote, .port = port, .used = now});
  return port;
}

bool Nat::filter(Duration now, Endpoint remote, std::uint16_t port) {
  Mapping* mapping = find(now, remote);
  if (!mapping || mapping->port != port) return false;
  mapping->used = now;
  return true;
}

Nat::Mapping* Nat::find(Duration now, Endpoint remote) {
  const auto found = std::ranges::find(mappings_, remote, &Mapping::remote);
  if (found == mappings_.end() || now - found->used >= kNatIdleLimit) return nullptr;
  Mapping& nearer = mappings_[(found - mappings_.begin()) / 2];
  std::swap(nearer, *found);
  return &nearer;
}

}  // namespace mixcast::lab
