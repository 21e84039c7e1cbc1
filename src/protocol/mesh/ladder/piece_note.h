#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/rung.h"
#include "base/units.h"

namespace mixcast {

// What an origin tells its partners about the newest piece of one rung.
//
// From the notes, a standby knows each rung's rate before it takes over. After a switchover the successor
// continues the rung's serials, and its first notes hold the signed pieces, which the retired origin pushes
// until its roots have moved. Viewers then see one unbroken stream in each rung.
struct PieceNote {
  Rung rung = kWholeStream;
  SegmentId serial = 0;
  SegmentId end = 0;  // One past the number of the piece's last segment.
  Rate stream_rate;
  Bytes whole;  // As Body::whole(), or nothing.

  [[nodiscard]] Bytes encode() const {
    Bytes bytes(kFixedBytes + whole.size());
    Writer out{bytes};
    out.u8(rung);
    out.u48(serial);
    out.u48(end);
    out.u32(stream_rate.bits_per_second);
    out.bytes(whole);
    return bytes;
  }

  [[nodiscard]] static std::optional<PieceNote> decode(ByteView bytes) {
    if (bytes.size() < kFixedBytes) return std::nullopt;
    Reader in{bytes};
    return PieceNote{in.u8(), in.u48(), in.u48(), Rate{in.u32()}, {bytes.begin() + kFixedBytes, bytes.end()}};
  }

  static constexpr std::size_t kFixedBytes = 1 + 6 + 6 + 4;
};

}  // namespace mixcast
