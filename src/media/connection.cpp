#include "media/connection.h"

namespace mixcast {
namespace {

// A null packet's header, and a payload that no muxer stuffs with.
constexpr std::array<std::uint8_t, 16> kSignature{kTsSyncByte, 0x1f, 0xff, 0x10, 'm', 'i', 'x', 'c',
                                                  'a',         's',  't',  ' ',  'm', 'a', 'r', 'k'};

}  // namespace

std::optional<ConnectionMark> ConnectionMark::parse(const TsPacket& packet) {
  Reader in{packet.bytes()};
  if (!std::ranges::equal(in.bytes(kSignature.size()), kSignature)) return std::nullopt;
  ConnectionMark mark{Kind{in.u8()}, Instant{Duration{static_cast<std::int64_t>(in.u64())}}, in.u8() != 0};
  const ByteView rest = in.bytes(in.remaining());
  mark.admission.assign(rest.begin(), std::ranges::find(rest, 0));
  return mark;
}

Bytes ConnectionMark::packet() const {
  Bytes bytes(kTsPacketBytes);
  Writer out{bytes};
  out.bytes(kSignature);
  out.u8(static_cast<std::uint8_t>(kind));
  out.u64(at.time_since_epoch().count());
  out.u8(resumes ? 1 : 0);
  out.bytes(Bytes{admission.begin(), admission.end()});
  return bytes;
}

}  // namespace mixcast
