#pragma once

#include "media/pes_buffer.h"

namespace mixcast {

struct PesPacket {
  static constexpr std::uint8_t kPrivateStream = 0xbd;
  static constexpr std::uint8_t kAudioStream = 0xc0;
  static constexpr std::uint8_t kVideoStream = 0xe0;

  std::uint8_t stream = 0;
  PesBuffer::Label label;  // Its timestamps count modulo 2^33.
  ByteView payload;
};

// Appends the TS packets that carry it. `counter` is the first one's continuity counter, and is advanced.
void append_pes(Bytes& out, int pid, int& counter, const PesPacket& pes);

}  // namespace mixcast
