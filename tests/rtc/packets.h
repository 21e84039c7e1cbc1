#pragma once

#include <vector>

#include "protocol/webrtc/network_order.h"

// SCTP packets as a browser writes and reads them.
namespace mixcast::rtc {

inline constexpr std::uint8_t kDataChunk = 0, kInitChunk = 1, kSackChunk = 3, kForwardTsnChunk = 192;
inline constexpr std::uint8_t kWhole = 7, kFirstPiece = 6, kMiddlePiece = 4, kLastPiece = 5;

struct TestChunk {
  std::uint8_t type = 0;
  std::uint8_t flags = 0;
  Bytes value;

  [[nodiscard]] std::uint32_t first_word() const {
    Reader in{value};
    return read_be32(in);
  }
};

inline Bytes sctp_packet(std::uint8_t type, std::uint8_t flags, std::vector<std::uint32_t> words,
                         ByteView tail = {}) {
  Bytes packet(12 + 4 + 4 * words.size() + tail.size());
  Writer out{ByteSpan{packet}.subspan(12)};
  out.u8(type);
  out.u8(flags);
  write_be16(out, packet.size() - 12);
  for (const std::uint32_t word : words) write_be32(out, word);
  out.bytes(tail);
  return packet;
}

inline Bytes init_packet(std::uint32_t first_tsn) {
  return sctp_packet(kInitChunk, 0, {77, 0, 0, first_tsn});
}
inline Bytes data_packet(std::uint32_t tsn, ByteView payload, std::uint8_t flags = kWhole) {
  return sctp_packet(kDataChunk, flags, {tsn, 0, 0}, payload);
}

inline std::vector<TestChunk> chunks_of(ByteView packet) {
  std::vector<TestChunk> chunks;
  for (Reader in{packet.subspan(12)}; in.remaining() > 0;) {
    TestChunk& chunk = chunks.emplace_back(TestChunk{in.u8(), in.u8()});
    const std::size_t size = read_be16(in) - 4;
    const ByteView value = in.bytes(padded(size)).first(size);
    chunk.value.assign(value.begin(), value.end());
  }
  return chunks;
}

}  // namespace mixcast::rtc
