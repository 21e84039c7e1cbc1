#include "origin/failover/heartbeat.h"

#include <fmt/core.h>
#include <sodium.h>

#include "base/crypto/hex.h"

namespace mixcast::standby {
namespace {

// Without the tag, or empty if that is wrong.
ByteView authentic_part(const Key& key, ByteView datagram) {
  if (datagram.size() < sizeof(Tag)) return {};
  const ByteView text = datagram.first(datagram.size() - sizeof(Tag));
  return sodium_memcmp(real_crypto().mac(key, text).data(), &datagram[text.size()], sizeof(Tag)) == 0
             ? text
             : ByteView{};
}

void write_state(Writer& out, const State& state) {
  out.u8(static_cast<std::uint8_t>(state.role));
  out.u8(static_cast<std::uint8_t>(state.flaw));
  out.u32(state.term);
  out.u48(state.last);
  out.u32(state.heir);
  out.u32(state.highest_term);
  out.u8(state.rank);
  out.u8(state.servers);
  out.u48(state.stored.number);
  out.u48(state.stored.born.time_since_epoch() / 1ms);
  out.u32(state.stored.event.ordinal);
  out.u64(state.stored.event.random);
  out.u16(std::clamp<Duration>(state.input_silence, 0s, 1min) / 1ms);
  out.u32(state.input_span / 1ms);
  out.u8(int{state.incomplete} | int{state.wants_end} << 1 | int{state.wants_office} << 2 |
         int{state.receipt.level} << 3 | int{state.withholds} << 4 | int{state.has_input} << 5 |
         int{state.may_trail} << 6 | int{state.is_ending} << 7);
  out.u64(static_cast<std::uint64_t>(state.successor));
  out.u32(state.receipt.term);
  out.u48(state.receipt.first);
  out.u48(state.receipt.last);
  out.u48(state.receipt.taken);
  out.u16(std::clamp<Duration>(state.viewer_silence, 0s, 1min) / 1ms);
  out.u32(state.acting_term);
  out.u8(int{state.is_wanted} | int{state.expects_input} << 1 | int{state.end_is_ordered} << 2 |
         static_cast<int>(state.match) << 3 | int{state.rests} << 5);
  out.u32(state.accepts);
  out.u64(state.gate);
  out.u48(state.ended.time_since_epoch() / 1ms);
  out.u32(state.numbered_in);
  out.u48(std::min<Duration>(state.disk_age, 24h * 36'500) / 1ms);
  out.u32(state.api.key_version);
  out.u32(state.head.event);
  out.u32(state.head.ended);
  out.u48(state.head.ended_at.time_since_epoch() / 1ms);
}

State read_state(Reader& in) {
  State state{.role = Role{in.u8()},
              .flaw = Flaw{in.u8()},
              .term = in.u32(),
              .last = in.u48(),
              .heir = in.u32(),
              .highest_term = in.u32(),
              .rank = in.u8(),
              .servers = in.u8(),
              .stored{in.u48(), EventTime{in.u48() * 1ms}, {in.u32(), in.u64()}},
              .input_silence = in.u16() * 1ms,
              .input_span = in.u32() * 1ms};
  const int flags = in.u8();
  state.incomplete = (flags & 1) != 0;
  state.wants_end = (flags & 2) != 0;
  state.wants_office = (flags & 4) != 0;
  state.withholds = (flags & 16) != 0;
  state.has_input = (flags & 32) != 0;
  state.may_trail = (flags & 64) != 0;
  state.is_ending = (flags & 128) != 0;
  state.successor = MemberId{in.u64()};
  state.receipt = {in.u32(), in.u48(), in.u48(), in.u48(), (flags & 8) != 0};
  state.viewer_silence = in.u16() * 1ms;
  state.acting_term = in.u32();
  const int more_flags = in.u8();
  state.match = std::min(static_cast<Match>(more_flags >> 3 & 3), Match::kTied);
  state.is_wanted = (more_flags & 1) != 0;
  state.expects_input = (more_flags & 2) != 0;
  state.end_is_ordered = (more_flags & 4) != 0;
  state.accepts = in.u32();
  state.gate = in.u64();
  state.ended = EventTime{in.u48() * 1ms};
  state.numbered_in = in.u32();
  state.disk_age = in.u48() * 1ms;
  state.api = {in.u32()};
  state.head = {in.u32(), in.u32(), EventTime{in.u48() * 1ms}};
  state.rests = (more_flags & 32) != 0;
  if (state.role > Role::kEnded || state.flaw > Flaw::kOtherTickets ||
      std::max({state.term, state.heir, state.highest_term, state.receipt.term, state.acting_term,
                state.accepts, state.numbered_in}) >= kLastTerm ||
      state.servers == 0)
    in.reject();
  return state;
}

}  // namespace

Key partner_key(const EventKey& event, std::string_view purpose) {
  Seed seed;
  std::ranges::copy_n(event.secret.begin(), seed.size(), seed.begin());
  return real_crypto().derive(seed, fmt::format("partners: {}", purpose));
}

std::string with_tag(const Key& key, std::string_view text) {
  return fmt::format("{} tag {}", text, to_hex(real_crypto().mac(key, bytes_of(text))));
}

std::optional<std::string_view> without_tag(const Key& key, std::string_view value) {
  const std::string_view text = value.substr(0, value.rfind(" tag "));
  const std::string expected = with_tag(key, text);
  const bool fits =
      expected.size() == value.size() && sodium_memcmp(expected.data(), value.data(), value.size()) == 0;
  return fits ? std::optional{text} : std::nullopt;
}

std::size_t encode(const Key& key, const Heartbeat& heartbeat, ByteSpan buffer) {
  Writer out{buffer};
  out.u8(kHeartbeatType);
  out.u8(kPartnerVersion);
  out.u8(heartbeat.answer ? 1 : 0);
  out.u64(heartbeat.stamp);
  out.u64(static_cast<std::uint64_t>(heartbeat.sender));
  out.u64(heartbeat.serial);
  out.u8(static_cast<std::uint8_t>(heartbeat.request));
  write_state(out, heartbeat.state);
  out.bytes(real_crypto().mac(key, out.written()));
  return out.size();
}

std::optional<std::string> version_mismatch(const Key& key, ByteView datagram) {
  const ByteView text = authentic_part(key, datagram);
  if (text.size() < 2 || text[1] == kPartnerVersion) return std::nullopt;
  return fmt::format("runs {} version of mixcast (partner protocol {}, and this one has {})",
                     text[1] < kPartnerVersion ? "an older" : "a newer", text[1], kPartnerVersion);
}

// Fields that a later version adds at the end are ignored, so that partners can be upgraded one at a time.
std::optional<Heartbeat> decode(const Key& key, ByteView datagram) {
  Reader in{authentic_part(key, datagram)};
  if (in.u8() != kHeartbeatType || in.u8() != kPartnerVersion) return std::nullopt;
  const Heartbeat heartbeat{.answer = in.u8() != 0,
                            .stamp = in.u64(),
                            .sender = static_cast<MemberId>(in.u64()),
                            .serial = in.u64(),
                            .request = Request{in.u8()},
                            .state = read_state(in)};
  return in.ok() ? std::optional{heartbeat} : std::nullopt;
}

}  // namespace mixcast::standby
