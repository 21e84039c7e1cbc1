#include "standby/heartbeat.h"

#include <fmt/core.h>
#include <sodium.h>

namespace mixcast::standby {
namespace {

constexpr std::uint8_t kVersion = 1;

void write_state(Writer& out, const State& state) {
  out.u8(static_cast<std::uint8_t>(state.role));
  out.u32(state.term);
  out.u48(state.last);
  out.u32(state.highest_term);
  out.u16(std::clamp<Duration>(state.input_silence, 0s, 1min) / 1ms);
  out.u8(int{state.ready} | int{state.catching_up} << 1 | int{state.wants_end} << 2);
  out.u64(static_cast<std::uint64_t>(state.successor));
}

State read_state(Reader& in) {
  State state{.role = Role{in.u8()},
              .term = in.u32(),
              .last = in.u48(),
              .highest_term = in.u32(),
              .input_silence = in.u16() * 1ms};
  const int flags = in.u8();
  state.ready = (flags & 1) != 0;
  state.catching_up = (flags & 2) != 0;
  state.wants_end = (flags & 4) != 0;
  state.successor = static_cast<MemberId>(in.u64());
  return state;
}

}  // namespace

Key partner_key(const EventKey& event, std::string_view purpose) {
  Seed seed;
  std::ranges::copy_n(event.secret.begin(), seed.size(), seed.begin());
  return real_crypto().derive(seed, fmt::format("partners: {}", purpose));
}

std::size_t encode(const Key& key, const Heartbeat& heartbeat, ByteSpan buffer) {
  Writer out{buffer};
  out.u8(kHeartbeatType);
  out.u8(kVersion);
  out.u8(heartbeat.answer ? 1 : 0);
  out.u64(heartbeat.stamp);
  out.u64(static_cast<std::uint64_t>(heartbeat.sender));
  out.u64(heartbeat.serial);
  out.u32(heartbeat.end_term);
  write_state(out, heartbeat.state);
  out.bytes(real_crypto().mac(key, out.written()));
  return out.size();
}

// Fields that a later version adds at the end are ignored, so that partners can be upgraded one at a time.
std::optional<Heartbeat> decode(const Key& key, ByteView datagram) {
  if (datagram.size() < sizeof(Tag)) return std::nullopt;
  const ByteView text = datagram.first(datagram.size() - sizeof(Tag));
  if (sodium_memcmp(real_crypto().mac(key, text).data(), &datagram[text.size()], sizeof(Tag)) != 0)
    return std::nullopt;
  Reader in{text};
  if (in.u8() != kHeartbeatType || in.u8() != kVersion) return std::nullopt;
  const Heartbeat heartbeat{.answer = in.u8() != 0,
                            .stamp = in.u64(),
                            .sender = static_cast<MemberId>(in.u64()),
                            .serial = in.u64(),
                            .end_term = in.u32(),
                            .state = read_state(in)};
  return in.ok() ? std::optional{heartbeat} : std::nullopt;
}

}  // namespace mixcast::standby
