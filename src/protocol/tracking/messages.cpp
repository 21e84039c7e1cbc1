#include "protocol/tracking/messages.h"

#include "protocol/tracking/edge_layouts.h"
#include "protocol/tracking/part_layouts.h"

namespace mixcast::tracking {
namespace {

constexpr std::uint8_t kFirstType = 0x80;  // The others follow in the order of Message.
constexpr std::string_view kClaimContext = "mixcast announce";
constexpr std::string_view kReportContext = "mixcast edge report";
constexpr std::string_view kFiguresContext = "mixcast edge figures";
constexpr std::string_view kListContext = "mixcast edge list";

// Last in a message, and only in a ladder.
template <typename Io>
void last_rung(Io& io, Field<Io, Rung>& rung) {
  bool in_ladder = rung != kWholeStream;
  io.last_flags(in_ladder);
  if (in_ladder) io.choice(rung, kMaxRungs);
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
  bool serves_http = presence.http_viewers != 0;
  bool in_ladder = presence.ladder.watched != kWholeStream || request.sought != kWholeStream;
  io.flags(presence.waiting, presence.relay, presence.shed, on_net, request.receipt, serves_http, in_ladder,
           presence.reports_elsewhere);
  bool has_lan_port = request.lan_port != 0;
  bool in_lan = presence.from_lan != Rate{};
  io.flags(has_lan_port, in_lan);
  if (has_lan_port) io.u16(request.lan_port);
  if (in_lan) io.kbps(presence.from_lan);
  io.u8(presence.spare_lanes);
  io.kbps(presence.upload_capacity);
  io.kbps(presence.upload_used);
  io.millis(presence.decode_age);
  io.millis(presence.play_age);
  io.share(presence.on_time_share);
  if (on_net) io.kbps(presence.net_rate);
  if (serves_http) io.u32(presence.http_viewers);
  if (!presence.reports_elsewhere && !presence.relay) {
    io.millis(request.start);
    layout(io, request.viewing);
  }
  if (in_ladder) {
    for (auto* rung :
         {&request.sought, &presence.ladder.watched, &presence.ladder.carried, &presence.ladder.ceiling})
      io.choice(*rung, kMaxRungs);
    io.flags(presence.ladder.lacking, presence.ladder.climbing, presence.ladder.measured,
             presence.ladder.late);
  }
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
  io.count(batch.hails, kMaxHails);
  for (auto& host : batch.hails) {
    io.u16(host.address.port);
    io.u64(host.id);
  }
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
    io.bytes(reply.pass->bare);
    io.bytes(reply.pass->certificate);
    io.bytes(reply.net_folder);
    io.flags(reply.secrets);
    if (reply.secrets) layout(io, *reply.secrets);
  }
  if (reply.flaw) io.choice(*reply.flaw, ticket::Flaw::kInUse);
  bool in_ladder = reply.rung != kWholeStream;
  io.last_flags(reply.net_closed, reply.shard_relay, reply.level, in_ladder, reply.backup, reply.in_house,
                reply.has_crowd);
  if (reply.level) layout(io, *reply.level);
  if (in_ladder) io.choice(reply.rung, kMaxRungs);
  if (reply.shard_relay) io.u64(*reply.shard_relay);
  if (reply.backup) io.address(*reply.backup);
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
  io.count(claim.revoked_edges, kMaxRevokedEdges);
  for (auto& tag : claim.revoked_edges) io.u64(tag);
  io.flags(claim.generation);
  if (claim.generation) layout(io, *claim.generation);
}

template <typename Io>
void layout(Io& io, Field<Io, Announce>& announce) {
  io.u32(announce.token);
  io.u32(announce.sent_us);
  bool in_ladder = announce.signed_claim && !announce.signed_claim->claim.level.ladder.empty();
  io.flags(announce.signed_claim, announce.has_tickets, announce.secrets, in_ladder,
           announce.awaits_keyframe);
  if (announce.signed_claim) {
    layout(io, announce.signed_claim->claim);
    if (in_ladder) layout(io, announce.signed_claim->claim.level);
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
  if (status.audience) io.u32(status.audience->everyone);
  if (status.key) io.bytes(*status.key);
  if (status.published) io.u48(*status.published);
  bool on_net = status.audience && status.audience->net_rate != Rate{};
  bool in_ladder = status.audience && !status.audience->ladder.rungs.empty();
  io.last_flags(on_net, status.receipt, in_ladder, status.generation, status.vouch);
  if (on_net && status.audience) io.kbps(status.audience->net_rate);
  if (status.receipt) layout(io, *status.receipt);
  if (in_ladder && status.audience) layout(io, status.audience->ladder);
  if (status.generation) layout(io, *status.generation);
  if (status.vouch) layout(io, status.vouch->certificate);
  if (status.vouch) io.bytes(status.vouch->signature);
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
  last_rung(io, statement.rung);
}

template <typename Io>
void layout(Io& io, Field<Io, Verdict>& verdict) {
  io.u8(verdict.given);
  io.flags(verdict.overdrawn, verdict.unheard, verdict.insider, verdict.outsider, verdict.feeder);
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
  last_rung(io, verdicts.rung);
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

template <typename Io>
void layout(Io& io, Field<Io, Referral>& referral) {
  io.u32(referral.token);
  io.flags(referral.shard);
  if (referral.shard) io.address(*referral.shard);
  io.count(referral.others, kMaxOtherShards);
  for (auto& other : referral.others) io.address(other);
}

template <typename Io>
void layout(Io& io, Field<Io, EdgeReport>& report) {
  io.u32(report.token);
  io.u32(report.serial);
  layout(io, report.cookie);
  layout(io, report.certificate);
  io.address(report.first_shard);
  io.count(report.rooms, kMaxShards);
  for (auto& room : report.rooms) io.u16(room);
  io.sized(report.url, kMaxEdgeUrlBytes);
  io.u64(report.feeder);
  io.u48(report.newest);
  layout(io, report.audience);
  io.kbps(report.audience.net_rate);
  layout(io, report.audience.ladder);
  io.kbps(report.sending);
  io.share(report.busy);
  io.time(report.list_issued);
  bool in_house = !report.serves.empty();
  io.flags(report.uplink_full, in_house);
  if (in_house) io.count(report.serves, kMaxServedNetworks);
  for (auto& network : report.serves) layout(io, network);
}

template <typename Io>
void layout(Io& io, Field<Io, SignedEdgeReport>& held) {
  layout(io, held.report);
  io.bytes(held.signature);
  auto& pool = held.report.certificate.pool;
  io.last_flags(held.wanted, pool);
  if (held.wanted) layout(io, *held.wanted);
  if (!pool) return;
  io.bytes(pool->key);
  io.bytes(pool->signature);
}

template <typename Io>
void layout(Io& io, Field<Io, EdgeAnswer>& answer) {
  io.u32(answer.token);
  layout(io, answer.cookie);
  io.choice(answer.standing, EdgeStanding::kNameInUse);
  io.address(answer.seen_as);
  io.u32(answer.viewers);
  io.count(answer.neighbors, kMaxEdgeNeighbors);
  for (auto& edge : answer.neighbors) layout(io, edge);
  io.last_flags(answer.edition, answer.bulletin);
  if (answer.edition) io.u48(*answer.edition);
  if (!answer.bulletin) return;
  io.u48(answer.bulletin->rank);
  io.flags(answer.bulletin->drained);
  io.count(answer.bulletin->documents, kMaxDocuments);
  for (auto& end : answer.bulletin->documents) layout(io, end);
}

template <typename Io>
void layout(Io& io, Field<Io, Progress>& progress) {
  io.u32(progress.token);
  io.flags(progress.is_answer);
  io.u48(progress.newest);
}

template <typename Io>
void layout(Io& io, Field<Io, DocumentPiece>& piece) {
  io.u32(piece.token);
  layout(io, piece.place);
  io.sized(piece.bytes, kDocumentPieceBytes);
}

template <typename Io>
void layout(Io& io, Field<Io, EdgeList>& list) {
  io.time(list.issued);
  io.count(list.hosts, kMaxEdgeHosts);
  for (auto& host : list.hosts) io.u64(host);
  io.bytes(list.signature);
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

ByteView signed_bytes(const auto& part, ByteSpan buffer) {
  Encoder encoder{buffer};
  encoder.u8(kProtocolVersion);
  layout(encoder, part);
  if constexpr (requires { part.level; }) {
    if (!part.level.ladder.empty()) layout(encoder, part.level);
  }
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

SentFigures sign_figures(const Crypto& crypto, const EventKey& edge, const Figures& figures) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  return {figures, crypto.sign(edge, kFiguresContext, signed_bytes(figures, buffer))};
}

bool is_authentic(const Crypto& crypto, const EdgeCertificate& edge, const SentFigures& sent) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  return sent.signature &&
         crypto.verify(edge.key, kFiguresContext, signed_bytes(sent.figures, buffer), *sent.signature);
}

EdgeList sign_list(const Crypto& crypto, const EventKey& key, EdgeList list) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  list.signature = {};
  list.signature = crypto.sign(key, kListContext, signed_bytes(list, buffer));
  return list;
}

bool is_authentic(const Crypto& crypto, const ChannelId& channel, EdgeList list) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const Signature signature = std::exchange(list.signature, {});
  return crypto.verify(channel, kListContext, signed_bytes(list, buffer), signature);
}

std::uint64_t tag_of_host(const Crypto& crypto, const Address& shard) {
  const Digest digest = crypto.hash(shard.ip, {});
  return Reader{digest}.u64();
}

bool lists(const Crypto& crypto, const EdgeList& list, const Address& shard) {
  return std::ranges::count(list.hosts, tag_of_host(crypto, shard)) > 0;
}

Tag mac_of(const Crypto& crypto, const ticket::Secrets& secrets, SeatClaims claims) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  claims.mac = {};
  return crypto.mac(crypto.derive(secrets.shared(), "seat claims"), signed_bytes(claims, buffer));
}

SignedEdgeReport sign_report(const Crypto& crypto, const EventKey& edge, const EdgeReport& report) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  return {report, crypto.sign(edge, kReportContext, signed_bytes(report, buffer))};
}

bool is_authentic(const Crypto& crypto, const ChannelId& channel, const SignedEdgeReport& held) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const EdgeCertificate& certificate = held.report.certificate;
  return is_authentic(crypto, channel, certificate) &&
         crypto.verify(certificate.key, kReportContext, signed_bytes(held.report, buffer), held.signature);
}

}  // namespace mixcast::tracking
