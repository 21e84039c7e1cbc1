#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/address.h"
#include "os/system.h"

namespace mixcast::ingest {

// Has the kernel drop the SRT handshakes of some sites for a second. Refusing a caller is not enough: libsrt
// has made a whole socket for it before it asks us, and keeps those 50 kB for a second or two.
// Shared between threads.
class HandshakeFilter {
 public:
  explicit HandshakeFilter(std::vector<Fd> sockets) : sockets_(std::move(sockets)) {}

  void mute(const Address& caller);
  // Call it a few times a second.
  void unmute_the_due();
  [[nodiscard]] const std::vector<Fd>& sockets() const { return sockets_; }

 private:
  void attach() const;

  std::vector<Fd> sockets_;
  std::mutex mutex_;
  std::map<std::uint32_t, Instant> muted_until_;  // By the IPv4 address, or both words of the /48 xored.
};

}  // namespace mixcast::ingest
