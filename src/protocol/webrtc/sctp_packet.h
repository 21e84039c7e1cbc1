#pragma once

#include <isa-l/crc.h>

#include "protocol/webrtc/network_order.h"
#include "protocol/webrtc/sctp.h"

// SCTP's numbers, and a writer of its packets.
namespace mixcast::rtc::sctp {

enum Chunk : std::uint8_t {
  kData = 0,
  kInit = 1,
  kInitAck = 2,
  kSack = 3,
  kHeartbeat = 4,
  kHeartbeatAck = 5,
  kAbort = 6,
  kShutdown = 7,
  kCookieEcho = 10,
  kCookieAck = 11,
  kForwardTsn = 192,
};

// A DATA chunk's flags.
constexpr std::uint8_t kLast = 1;
constexpr std::uint8_t kFirst = 2;
constexpr std::uint8_t kUnordered = 4;

constexpr std::uint16_t kPort = 5000;       // SDP's default.
constexpr std::uint32_t kOwnTag = 1;        // Tags and cookies keep out forgers, which DTLS has done already.
constexpr std::uint32_t kWindow = 1 << 22;  // Nothing is held back, so any large number will do.
constexpr std::uint32_t kBinaryMessage = 53;
constexpr std::uint16_t kStateCookie = 7;
constexpr std::uint16_t kSupportsForwardTsn = 0xc000;

constexpr std::size_t kCommonHeader = 12;
constexpr std::size_t kChunkHeader = 4;
constexpr std::size_t kDataHeader = 12;

class Packet {
 public:
  explicit Packet(std::uint32_t tag) {
    write_be16(out_, kPort);
    write_be16(out_, kPort);
    write_be32(out_, tag);
    out_.u32(0);
  }
  Packet(const Packet&) = delete;

  // Returns a writer for the chunk's `size` bytes.
  Writer add(Chunk type, std::size_t size, std::uint8_t flags = 0) {
    out_.u8(type);
    out_.u8(flags);
    write_be16(out_, kChunkHeader + size);
    const ByteSpan value = out_.reserve(padded(size));
    std::ranges::fill(value.subspan(size), 0);
    return Writer{value};
  }
  ByteView finish() {
    Writer{out_.written().subspan(8)}.u32(~crc32_iscsi(buffer_.data(), static_cast<int>(out_.size()), ~0U));
    return out_.written();
  }

 private:
  std::array<std::uint8_t, kMaxSctpPacket> buffer_;
  Writer out_{buffer_};
};

}  // namespace mixcast::rtc::sctp
