#pragma once

#include <optional>

#include "base/units.h"
#include "media/ts_packet.h"

namespace mixcast {

// M2TS puts a timestamp before each packet, and DVB puts parity after it.
inline constexpr std::size_t kM2tsStride = 192;
inline constexpr std::array<std::size_t, 3> kTsStrides{kTsPacketBytes, kM2tsStride, 204};

// Finds the TS packets in a stream of bytes, which may begin or be broken in the middle of one. It takes off
// what wraps them.
class TsFramer {
 public:
  enum class Medium : std::uint8_t { kPipe, kNetwork };
  struct Framed {
    TsPacket packet;  // Valid until the next feed().
    Instant born;     // That of its first byte.
  };

  TsFramer() = default;
  explicit TsFramer(Medium medium) : medium_(medium) {}

  void set_medium(Medium medium) { medium_ = medium; }
  void feed(Instant born, ByteView bytes);
  [[nodiscard]] std::optional<Framed> poll_packet();

  // True once it has searched for the first packet further than any broken one could explain. After the
  // first, and on a network, it never gives up.
  [[nodiscard]] bool lost() const {
    return packets_ == 0 && medium_ == Medium::kPipe && skipped_ > 4 * kTsPacketBytes;
  }
  [[nodiscard]] std::uint64_t packets() const { return packets_; }
  // Bytes that it has skipped since the first packet, or on a network at all.
  [[nodiscard]] std::uint64_t junk_bytes() const;
  // Those that may yet become a packet.
  [[nodiscard]] std::size_t held_bytes() const { return buffer_.size() - std::min(next_, buffer_.size()); }

 private:
  // Moves to the next place where packets begin, and finds their stride.
  bool align();
  // Whether several begin at `next_`, so far apart. None while too little has come to tell.
  [[nodiscard]] std::optional<bool> has_packets(std::size_t at, std::size_t stride) const;
  [[nodiscard]] std::optional<bool> has_m2ts_packets() const;

  Medium medium_ = Medium::kPipe;
  std::size_t stride_ = kTsPacketBytes;
  Bytes buffer_;
  std::size_t next_ = 0;     // It may lie beyond the buffer.
  std::size_t carried_ = 0;  // The buffer's first bytes came with an earlier feed().
  Instant carried_born_;
  Instant born_;
  bool aligned_ = false;
  std::uint64_t packets_ = 0;
  std::uint64_t skipped_ = 0;
};

}  // namespace mixcast
