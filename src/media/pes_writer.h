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
  std::optional<std::int64_t> pcr;  // For its first TS packet, in ticks of 90 kHz.
  bool aligned = false;             // It states that the payload begins with an access unit.
};

// Appends the TS packets that carry it. `counter` is the first one's continuity counter, and is advanced.
void append_pes(Bytes& out, int pid, int& counter, const PesPacket& pes);
// Appends one TS packet with as much of `payload` as fits, and returns the rest. `adaptation` is its flags
// and what they announce, or empty.
ByteView append_ts_packet(Bytes& out, int pid, int counter, bool starts_unit, ByteView adaptation,
                          ByteView payload);

}  // namespace mixcast
