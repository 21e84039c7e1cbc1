#pragma once

#include <vector>

#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// Every host listens on this port. Only a symmetric NAT or a shared address shows others a different one.
inline constexpr std::uint16_t kListenPort = 7000;
inline constexpr Duration kNatIdleLimit = 30s;

// A host's public side, or the address that it has inside its LAN.
struct Endpoint {
  HostId host = 0;
  std::uint16_t port = kListenPort;
  bool is_private = false;

  bool operator==(const Endpoint&) const = default;
};

// The public ports that are one socket's to use.
struct Ports {
  int fixed = kListenPort;
  // A symmetric NAT takes these in turn: `mapped` of them, `stride` apart.
  int first_mapped = 20'000;
  int stride = 1;
  int mapped = 1 << 15;
};

// The router in front of one socket. It lets in only those whom the socket has lately sent to.
class Nat {
 public:
  explicit Nat(NatKind kind, Ports ports = {}) : kind_(kind), ports_(ports) {}

  // The source port that `remote` will see.
  [[nodiscard]] std::uint16_t send(Duration now, Endpoint remote) {
    return kind_ == NatKind::kNone ? ports_.fixed : map(now, remote);
  }
  [[nodiscard]] bool admits(Duration now, Endpoint remote, std::uint16_t port) {
    return kind_ == NatKind::kNone ? port == ports_.fixed : filter(now, remote, port);
  }

 private:
  struct Mapping {
    Endpoint remote;
    std::uint16_t port;
    Duration used;
  };

  std::uint16_t map(Duration now, Endpoint remote);
  bool filter(Duration now, Endpoint remote, std::uint16_t port);
  Mapping* find(Duration now, Endpoint remote);

  NatKind kind_;
  Ports ports_;
  std::uint16_t ports_used_ = 0;
  std::vector<Mapping> mappings_;  // The busy ones drift to the front.
};

}  // namespace mixcast::lab
