#pragma once

#include <memory>

#include "base/crypto/crypto.h"
#include "origin/failover/host/mailbox.h"

namespace mixcast::standby {

// Where a partner with that UDP port takes calls for copies.
inline Address link_address(Address mesh) {
  ++mesh.port;
  return mesh;
}

// A member's links: messages with a length in front, over TLS 1.3 with a pre-shared key, all on one thread.
//
// A caller is a stranger until it has proved the key and sent a message. Strangers share a bounded number of
// places by site, and each has one deadline for all of that. The member never hears of them.
class Links {
 public:
  static constexpr std::size_t kMostStrangers = 64;
  static constexpr Duration kHandshakeLimit = 3s;

  // `mesh` is our UDP port.
  static Result<Links> open(const Address& mesh, const Key& key, Mailbox& mailbox);
  Links(Links&&) noexcept;
  ~Links();

  void carry_out(const Dial& dial);
  void carry_out(LinkMessage message);
  void carry_out(const HangUp& hang_up);

 private:
  class Switch;
  explicit Links(std::unique_ptr<Switch> inner);

  std::unique_ptr<Switch> switch_;
};

}  // namespace mixcast::standby
