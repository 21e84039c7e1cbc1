#include "protocol/tracking/messages.h"

#include <cmath>

namespace mixcast::tracking {
namespace {

constexpr std::uint8_t kFirstType = 0x80;  // The others follow in the order of Message.
constexpr std::string_view kClaimContext = "mixcast announce";
// Times take 56 bits, so that no sum of a few of them overflows.
constexpr std::uint64_t kTimeLimit = std::uint64_t{1} << 56;

// Each layout is written once, as a function that both an Encoder and a Decoder can walk.
template <typename Io, typename T>
using Field = std::conditional_t<Io::kWrites, const T, T>;

class Encoder {
 public:
  static constexpr bool kWrites = true;
  explicit Encoder(ByteSpan buffer) : out_(buffer) {}

  void u8(int value) { out_.u8(std::clamp(value, 0, 0xff)); }
  void u16(std::uint16_t value) { out_.u16(value); }
  void u32(std::int64_t value) { out_.u32(std::clamp<std::int64_t>(value, 0, 0xffff'ffff)); }
  void u48(std::int64_t value) { out_.u48(value); }
  void u64(auto value) { out_.u64(static_cast<std::uint64_t>(value)); }
  void choice(auto value, auto /*last*/) { out_.u8(static_cast<std::uint8_t>(value)); }
  void millis(Duration value) { out_.u16(std::clamp<std::int64_t>(value / 1ms, 0, 0xffff)); }
  void kbps(Rate value) { u32(value.bits_per_second / 1000); }
  void share(double value) { out_.u16(std::lround((value > 0 ? std::min(value, 1.0) : 0) * 0xffff)); }
  void time(EventTime value) { u64(value.time_since_epoch().count()); }
  void address(const Address& value) { out_.address(value); }
  void bytes(ByteView value) { out_.bytes(value); }
  void beacon(const Beacon& value) { write_beacon(out_, value); }
  // One byte, with a bit for each bool, or for each optional part that is present.
  void flags(const auto&... flag) {
    int bits = 0;
    int place = 0;
    ((bits |= (flag ? 1 : 0) << place++), ...);
    out_.u8(bits);
  }
  // Unless one is set, the datagram ends here. So an event without a safety net spends nothing on one.
  void last_flags(const auto&... flag) {
    if ((flag || ...)) flags(flag...);
  }
  void count(const auto& list, std::size_t limit) {
    MIXCAST_CHECK(list.size() <= limit);
    out_.u8(list.size());
  }
  void sized(const Bytes& value, std::size_t limit) {
    MIXCAST_CHECK(value.size() <= limit);
    out_.u16(value.size());
    out_.bytes(value);
  }
  void pad() { std::ranges::fill(out_.reserve(std::max(kPaddedBytes, out_.size()) - out_.size()), 0); }

  [[nodiscard]] ByteView written() const { return out_.written(); }

 private:
  Writer out_;
};

class Decoder {
 public:
  static constexpr bool kWrites = false;
  explicit Decoder(ByteView datagram) : in_(datagram), size_(datagram.size()) {}

  void u8(int& value) { value = in_.u8(); }
  void u16(std::uint16_t& value) { value = in_.u16(); }
  void u32(std::uint32_t& value) { value = in_.u32(); }
  void u32(int& value) { value = static_cast<int>(in_.u32() & 0x7fff'ffff); }
  void u48(std::int64_t& value) { value = in_.u48(); }
  template <typename T>
  void u64(T& value) {
    value = T{in_.u64()};
  }
  template <typename T>
  void choice(T& value, T last) {
    value = T{in_.u8()};
    require(value <= last);
  }
  void millis(Duration& value) { value = in_.u16() * 1ms; }
  void kbps(Rate& value) { value = {std::int64_t{in_.u32()} * 1000}; }
  void share(double& value) { value = in_.u16() / double{0xffff}; }
  void time(EventTime& value) {
    const std::uint64_t micros = in_.u64();
    require(micros < kTimeLimit);
    value = EventTime{Duration{micros}};
  }
  void address(Address& value) { value = in_.address(); }
  void bytes(ByteSpan value) { in_.copy_to(value); }
  void beacon(Beacon& value) { value = read_beacon(in_); }
  void flags(auto&... flag) {
    int bits = in_.u8();
    ((set(flag, bits & 1), bits >>= 1), ...);
    require(bits == 0);
  }
  void last_flags(auto&... flag) {
    if (in_.remaining() == 0) return;
    flags(flag...);
    require((flag || ...));
  }
  void count(auto& list, std::size_t limit) {
    const std::size_t size = in_.u8();
    require(size <= limit);
    list.resize(std::min(size, limit));
  }
  void sized(Bytes& value, std::size_t limit) {
    const ByteView read = in_.bytes(in_.u16());
    require(read.size() <= limit);
    value.assign(read.begin(), read.end());
  }
  void pad() {
    require(size_ == std::max(kPaddedBytes, size_ - in_.remaining()));
    in_.bytes(in_.remaining());
  }

  [[nodiscard]] bool complete() const { return in_.ok() && in_.remaining() == 0; }

 private:
  static void set(bool& flag, bool on) { flag = on; }
  template <typename T>
  static void set(std::optional<T>& part, bool on) {
    if (on) part.emplace();
  }
  void require(bool condition) {
    if (!condition) in_.reject();
  }

  Reader in_;
  std::size_t size_;
};

template <typename Io>
void layout(Io& io, Field<Io, Cookie>& cookie) {
  io.u32(cookie.issued_ms);
  io.u64(cookie.mac);
}

template <typename Io>
void layout(Io& io, Field<Io, Contact>& contact) {
  io.address(contact.address);
  io.u64(contact.id);
}

template <typename Io>
void layout(Io& io, Field<Io, SignedBeacon>& held) {
  io.beacon(held.beacon);
  io.bytes(held.signature);
}

template <typename Io>
void layout(Io& io, Field<Io, Receipt>& receipt) {
  io.u48(receipt.number);
  io.time(receipt.born);
  io.bytes(receipt.content);
  io.bytes(receipt.signature);
}

template <typename Io>
void layout(Io& io, Field<Io, ticket::Envelope>& envelope) {
  io.bytes(envelope.sender);
  io.sized(envelope.box, ticket::kMaxTicketBytes + sizeof(Tag));
}

template <typename Io>
void layout(Io& io, Field<Io, Request>& request) {
  auto& presence = request.presence;
  io.u32(request.token);
  io.u32(request.sent_us);
  layout(io, request.cookie);
  io.u64(request.id);
  io.u48(request.edition);
  io.flags(request.wants_candidates, request.leaving, request.padded, presence.receiving, request.retelling,
           request.mapped_port, request.wants_pass, request.ticket);
  io.choice(request.reach, Reach::kSymmetric);
  io.millis(request.round_trip);
  bool on_net = presence.net_rate != Rate{};
  io.flags(presence.waiting, presence.relay, presence.shed, on_net, request.receipt);
  io.u8(presence.spare_lanes);
  io.kbps(presence.upload_capacity);
  io.kbps(presence.upload_used);
  io.millis(presence.decode_age);
  io.millis(presence.play_age);
  io.share(presence.on_time_share);
  if (on_net) io.kbps(presence.net_rate);
  if (request.mapped_port) io.u16(*request.mapped_port);
  if (request.retelling) {
    layout(io, request.retelling->beacon);
    io.time(request.retelling->latest);
  }
  if (request.receipt) layout(io, *request.receipt);
  if (request.ticket) layout(io, *request.ticket);
  if (request.padded) io.pad();
}

template <typename Io>
void layout(Io& io, Field<Io, Batch>& batch) {
  io.count(batch.candidates, kMaxCandidates);
  for (auto& contact : batch.candidates) layout(io, contact);
  io.count(batch.strangers, kMaxStrangers);
  for (auto& address : batch.strangers) io.address(address);
}

template <typename Io>
void layout(Io& io, Field<Io, Reply>& reply) {
  io.u32(reply.token);
  io.u32(reply.sent_us);
  layout(io, reply.cookie);
  io.u48(reply.edition);
  io.flags(reply.proven, reply.time, reply.seen_as, reply.beacon, reply.origin, reply.batch, reply.pass,
           reply.flaw);
  io.choice(reply.refusal, Refusal::kTicket);
  io.millis(reply.heartbeat);
  io.millis(reply.wait);
  if (reply.time) io.time(*reply.time);
  if (reply.seen_as) io.address(*reply.seen_as);
  if (reply.beacon) layout(io, *reply.beacon);
  if (reply.origin) io.address(*reply.origin);
  if (reply.batch) layout(io, *reply.batch);
  if (reply.pass) {
    io.bytes(*reply.pass);
    io.bytes(reply.net_folder);
    io.flags(reply.secrets);
    if (reply.secrets) layout(io, *reply.secrets);
  }
  if (reply.flaw) io.choice(*reply.flaw, ticket::Flaw::kInUse);
  io.last_flags(reply.net_closed);
}

template <typename Io>
void layout(Io& io, Field<Io, Introduce>& introduce) {
  io.u32(introduce.token);
  layout(io, introduce.caller);
}

template <typename Io>
void layout(Io& io, Field<Io, Knock>& knock) {
  io.u64(knock.caller);
}

template <typename Io>
void layout(Io& io, Field<Io, Claim>& claim) {
  layout(io, claim.cookie);
  io.millis(claim.cookie_held);
  io.time(claim.time);
  io.u32(claim.token);
  io.u32(claim.spare_lanes);
  layout(io, claim.beacon);
  io.u64(claim.siblings.secret);
  io.count(claim.siblings.addresses, kMaxSiblings);
  for (auto& address : claim.siblings.addresses) io.address(address);
  io.kbps(claim.net_cap);
  io.u48(claim.published);
}

template <typename Io>
void layout(Io& io, Field<Io, Announce>& announce) {
  io.u32(announce.token);
  io.u32(announce.sent_us);
  io.flags(announce.signed_claim, announce.has_tickets, announce.secrets);
  if (announce.signed_claim) {
    layout(io, announce.signed_claim->claim);
    io.bytes(announce.signed_claim->signature);
  }
  if (announce.secrets) layout(io, *announce.secrets);
  io.pad();
}

template <typename Io>
void layout(Io& io, Field<Io, AudienceSummary>& audience) {
  io.u32(audience.viewers);
  io.u32(audience.receiving);
  io.u32(audience.shed);
  io.millis(audience.decode_age_p50);
  io.millis(audience.decode_age_p90);
  io.millis(audience.decode_age_p99);
  io.share(audience.on_time_share);
  io.kbps(audience.upload_capacity);
  io.kbps(audience.upload_used);
  io.kbps(audience.upload_median);
  io.share(audience.playing_share);
  io.u32(audience.relays);
  io.u32(audience.browsers);
}

template <typename Io>
void layout(Io& io, Field<Io, Status>& status) {
  io.u32(status.token);
  io.u32(status.sent_us);
  layout(io, status.cookie);
  io.flags(status.accepted, status.rival, status.beacon, status.running_clock, status.retold_clock,
           status.audience, status.key, status.published);
  io.time(status.wall_clock);
  if (status.rival) io.address(*status.rival);
  if (status.beacon) layout(io, *status.beacon);
  if (status.running_clock) io.time(*status.running_clock);
  if (status.retold_clock) io.time(*status.retold_clock);
  if (status.audience) layout(io, *status.audience);
  if (status.key) io.bytes(*status.key);
  if (status.published) io.u48(*status.published);
  bool on_net = status.audience && status.audience->net_rate != Rate{};
  io.last_flags(on_net, status.receipt);
  if (on_net && status.audience) io.kbps(status.audience->net_rate);
  if (status.receipt) layout(io, *status.receipt);
}

template <typename Io>
void layout(Io& io, Field<Io, Statement>& statement) {
  io.u32(statement.token);
  io.u8(statement.serial);
  for (auto& source : statement.sources) {
    io.u64(source.supplier);
    io.u16(source.root);
  }
  io.share(statement.least_reach);
  io.u8(statement.starving);
  io.count(statement.dealings, kMaxDealings);
  for (auto& dealing : statement.dealings) {
    io.u64(dealing.peer);
    io.millis(dealing.taken);
    io.u8(dealing.lanes);
  }
}

template <typename Io>
void layout(Io& io, Field<Io, Verdict>& verdict) {
  io.u8(verdict.given);
  io.flags(verdict.overdrawn, verdict.unheard, verdict.insider, verdict.outsider);
  io.u8(verdict.lanes);
  io.u16(verdict.port);
}

template <typename Io>
void layout(Io& io, Field<Io, Verdicts>& verdicts) {
  io.u32(verdicts.token);
  io.u8(verdicts.serial);
  io.millis(verdicts.period);
  layout(io, verdicts.own);
  io.count(verdicts.peers, kMaxDealings);
  for (auto& verdict : verdicts.peers) layout(io, verdict);
}

template <typename Io>
void layout(Io& io, Field<Io, VersionNotice>& notice) {
  io.u32(notice.token);
}

template <typename Io>
void layout(Io& io, Field<Io, Copy>& copy) {
  io.u64(copy.secret);
  io.address(copy.browser);
  io.flags(copy.request, copy.seat, copy.statement);
  if (copy.request) {
    layout(io, *copy.request);
    io.millis(copy.heartbeat);
  }
  if (copy.seat) io.u64(*copy.seat);
  if (copy.statement) layout(io, *copy.statement);
}

template <typename Io>
void layout(Io& io, Field<Io, Errand>& errand) {
  io.u64(errand.secret);
  io.address(errand.browser);
  io.sized(errand.message, kMaxErrand);
}

template <std::size_t kIndex = 0>
std::optional<Message> decode_body(int index, Decoder& decoder) {
  if constexpr (kIndex == std::variant_size_v<Message>) {
    return std::nullopt;
  } else {
    if (index != kIndex) return decode_body<kIndex + 1>(index, decoder);
    std::variant_alternative_t<kIndex, Message> body;
    layout(decoder, body);
    return decoder.complete() ? std::optional<Message>{std::move(body)} : std::nullopt;
  }
}

ByteView signed_bytes(const Claim& claim, ByteSpan buffer) {
  Encoder encoder{buffer};
  encoder.u8(kProtocolVersion);
  layout(encoder, claim);
  return encoder.written();
}

}  // namespace

std::size_t encode(const ChannelId& channel, const Message& message, ByteSpan buffer) {
  Encoder encoder{buffer};
  encoder.u8(kFirstType + static_cast<int>(message.index()));
  encoder.u8(kProtocolVersion);
  encoder.bytes(ByteView{channel}.first(kChannelPrefixBytes));
  std::visit([&](const auto& body) { layout(encoder, body); }, message);
  return encoder.written().size();
}

std::optional<Message> decode(const ChannelId& channel, ByteView datagram) {
  Decoder decoder{datagram};
  int type = 0;
  int version = 0;
  std::array<std::uint8_t, kChannelPrefixBytes> prefix{};
  decoder.u8(type);
  decoder.u8(version);
  decoder.bytes(prefix);
  if (version != kProtocolVersion || !std::equal(prefix.begin(), prefix.end(), channel.begin())) return {};
  return decode_body(type - kFirstType, decoder);
}

SignedClaim sign_claim(const Crypto& crypto, const EventKey& key, const Claim& claim) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  return {claim, crypto.sign(key, kClaimContext, signed_bytes(claim, buffer))};
}

bool is_authentic(const Crypto& crypto, const ChannelId& channel, const SignedClaim& held) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  return crypto.verify(channel, kClaimContext, signed_bytes(held.claim, buffer), held.signature);
}

}  // namespace mixcast::tracking
