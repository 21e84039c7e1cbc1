#pragma once

#include <optional>

#include "base/units.h"
#include "media/ts_packet.h"

namespace mixcast {

// Finds the TS packets in a stream of bytes, which may begin or be broken in the middle of one.
class TsFramer {
 public:
  struct Framed {
    TsPacket packet;  // Valid until the next feed().
    Instant born;     // That of its first byte.
  };

  void feed(Instant born, ByteView bytes);
  [[nodiscard]] std::optional<Framed> poll_packet();

  // True once it has searched for the first packet further than any broken one could explain. After the first
  // it never gives up.
  [[nodiscard]] bool lost() const { return searched_ > 4 * kTsPacketBytes; }
  [[nodiscard]] std::uint64_t packets() const { return packets_; }
  // Bytes that it has skipped since the first packet.
  [[nodiscard]] std::uint64_t junk_bytes() const { return junk_bytes_; }

 private:
  bool align();

  Bytes buffer_;
  std::size_t next_ = 0;
  std::size_t carried_ = 0;  // The buffer's first bytes came with an earlier feed().
  Instant carried_born_;
  Instant born_;
  bool aligned_ = false;
  std::size_t searched_ = 0;  // For the first packet.
  std::uint64_t packets_ = 0;
  std::uint64_t junk_bytes_ = 0;
};

}  // namespace mixcast
