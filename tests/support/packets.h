#pragma once

#include <boost/crc.hpp>
#include <initializer_list>

#include "base/units.h"
#include "media/ts_packet.h"

// Hand-made MPEG-TS, for the odd cases that no encoder produces on request.
namespace mixcast::testing {

inline constexpr int kPmtPid = 0x1000;
inline constexpr int kVideoPid = 0x100;
inline constexpr int kSoundPid = 0x101;

inline Bytes join(std::initializer_list<Bytes> parts) {
  Bytes joined;
  for (const Bytes& part : parts) joined.insert(joined.end(), part.begin(), part.end());
  return joined;
}

// A payload starts a unit.
inline Bytes packet(int pid, const Bytes& payload = {}, bool random_access = false) {
  const auto byte = [](int value) { return static_cast<std::uint8_t>(value); };
  const Bytes header{kTsSyncByte, byte(pid >> 8 | (payload.empty() ? 0 : 0x40)),
                     byte(pid),   0x30,
                     1,           byte(random_access ? 0x40 : 0)};
  Bytes bytes = join({header, payload});
  bytes.resize(kTsPacketBytes, 0xff);
  return bytes;
}

inline Bytes with_crc(Bytes section) {
  boost::crc_optimal<32, 0x04c11db7, 0xffffffff> crc;
  crc.process_bytes(section.data(), section.size());
  for (const int shift : {24, 16, 8, 0}) section.push_back(crc.checksum() >> shift);
  return section;
}

inline Bytes table_packet(int pid, const Bytes& section) {
  Bytes bytes = join(
      {{kTsSyncByte, static_cast<std::uint8_t>(0x40 | pid >> 8), static_cast<std::uint8_t>(pid), 0x10, 0},
       section});
  bytes.resize(kTsPacketBytes, 0xff);
  return bytes;
}

// The PAT, and a PMT that lists the sound first.
inline Bytes tables(std::uint16_t stream_id = 1) {
  const std::uint8_t high = stream_id >> 8, low = stream_id & 0xff;
  const Bytes pat = with_crc({0, 0xb0, 13, high, low, 0xc1, 0, 0, 0, 1, 0xf0, 0});
  const Bytes pmt = with_crc({2,    0xb0, 23, 0,    1, 0xc1, 0,    0, 0xe1, 0, 0xf0, 0,  //
                              0x0f, 0xe1, 1,  0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0});
  return join({table_packet(kPatPid, pat), table_packet(kPmtPid, pmt)});
}

inline Bytes frame(int packets, bool keyframe = false, Duration time = {}) {
  const std::int64_t ticks = time * kTsTicksPerSecond / 1s;
  const auto bits = [&](int shift, int marker) { return static_cast<std::uint8_t>(ticks >> shift | marker); };
  Bytes bytes =
      packet(kVideoPid,
             {0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, static_cast<std::uint8_t>(0x21 | (ticks >> 29 & 14)),
              bits(22, 0), bits(14, 1), bits(7, 0), static_cast<std::uint8_t>(ticks << 1 | 1)},
             keyframe);
  for (int i = 1; i < packets; ++i) bytes = join({bytes, packet(kVideoPid)});
  return bytes;
}

inline Bytes keyframe(int packets) { return join({tables(), frame(packets, true)}); }

// Encoders mark every sound frame as a random access point.
inline Bytes sound() { return packet(kSoundPid, {0, 0, 1, 0xc0}, true); }

}  // namespace mixcast::testing
