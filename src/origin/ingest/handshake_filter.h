#pragma once

#include <map>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "platform/os/system.h"

namespace mixcast::ingest {

// Has the kernel drop the SRT handshakes of some sites for a second. Refusing a caller is not enough: libsrt
// has made a whole socket for it before it asks us, and keeps those 50 kB for a second or two.
// Shared between threads.
class HandshakeFilter {
 public:
  explicit HandshakeFilter(std::vector<Fd> sockets, std::string_view stream_id = {});

  // Anybody can forge the encoder's address. So calls with the stream id still pass, unless that caller had
  // it.
  void mute(const Address& caller, bool had_stream_id = true);
  // Call it a few times a second.
  void unmute_the_due();
  [[nodiscard]] const std::vector<Fd>& sockets() const { return sockets_; }

 private:
  struct Muted {
    Instant until;
    bool wholly = false;
  };

  void attach() const;

  std::vector<Fd> sockets_;
  std::uint32_t id_word_ = 0;  // How the stream id begins on the wire.
  std::mutex mutex_;
  std::map<std::uint32_t, Muted> muted_;  // By the IPv4 address, or both words of the /48 xored.
};

}  // namespace mixcast::ingest
