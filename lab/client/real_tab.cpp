#include "lab/client/real_tab.h"

#include "protocol/webrtc/network_order.h"
#include "protocol/webrtc/stun.h"

namespace mixcast::lab {
namespace {

using namespace rtc;

constexpr std::uint32_t kMagicCookie = 0x2112a442;
constexpr std::uint8_t kRtpVersion = 0x80;
constexpr std::size_t kStunHeader = 20;
constexpr std::size_t kTransactionAt = 8;
constexpr std::size_t kMappedPortAt = kStunHeader + 6;

// With one port, only the transaction can tell which connection a packet is for. It holds both ends' numbers.
Bytes binding_request(browser::ConnectionId own, std::uint16_t far, bool is_check) {
  Bytes request(is_check ? webrtc::kCheckBytes : kStunHeader);
  Writer out{request};
  write_be16(out, 1);
  write_be16(out, request.size() - kStunHeader);
  write_be32(out, kMagicCookie);
  out.u32(static_cast<std::uint32_t>(own));
  out.u64(far);
  if (is_check) write_be32(out, 0x0008'0014);  // MESSAGE-INTEGRITY.
  return request;
}

// Our servers write it first.
Address mapped_address(ByteView reply) {
  Reader in{reply};
  in.bytes(kMappedPortAt);
  const std::uint16_t port = read_be16(in) ^ (kMagicCookie >> 16);
  return Address::v4(read_be32(in) ^ kMagicCookie, port);
}

}  // namespace

RealTab::Connection::Connection(webrtc::Outbox& outbox, Instant first_packet)
    : repeat_at(first_packet),
      wire([this, &outbox](ByteView datagram) { outbox.add(peer, datagram); }),
      sctp([this](ByteView packet) { dtls->write(packet, wire); }) {}

void RealTab::handle_datagram(Instant now, const Datagram& datagram) {
  now_ = now;
  if (is_stun(datagram.bytes)) return handle_stun(datagram);
  const auto newest = std::find_if(connections_.rbegin(), connections_.rend(),
                                   [&](const auto& each) { return each.second.peer == datagram.from; });
  if (newest == connections_.rend()) return;
  if (is_dtls(datagram.bytes)) return handle_dtls(newest->first, newest->second, datagram.bytes);
  if (datagram.bytes.size() > webrtc::kRtpOverhead && datagram.bytes[0] == kRtpVersion &&
      newest->second.sctp.is_open())
    deliver(newest->first, datagram.bytes.subspan(webrtc::kRtpOverhead));
}

void RealTab::dial(Id id, const Address& host) {
  Connection& connection = connections_.try_emplace(id, outbox_, now_ + kCreation).first->second;
  connection.peer = host;
  connection.leads = true;
}

void RealTab::create(Id id, std::span<const Address> stun) {
  connections_.try_emplace(id, outbox_, now_ + kCreation).first->second.gathering = {
      now_, {stun.begin(), stun.end()}};
}

void RealTab::connect(Id id, const std::string& answer) {
  const auto theirs = read_answer(answer);
  if (!theirs) return;
  Connection& connection = connections_.at(id);
  connection.peer = theirs->route.address;
  connection.far_id = theirs->route.connection;
  connection.leads = theirs->leads;
  repeat(id, connection);
}

void RealTab::send(Id id, ByteView message) {
  SctpChannel& sctp = connections_.at(id).sctp;
  if (sctp.is_open() && sctp.buffered() < kMostBuffered) sctp.send(now_, message);
}

bool RealTab::send_rtp(Id id, ByteView message) {
  Bytes packet(webrtc::kRtpOverhead);
  packet[0] = kRtpVersion;
  packet.insert(packet.end(), message.begin(), message.end());
  connections_.at(id).wire(packet);
  return true;
}

void RealTab::close(Id id) {
  if (SctpChannel& sctp = connections_.at(id).sctp; sctp.is_open()) sctp.abort();
  connections_.erase(id);
}

void RealTab::tick() {
  for (auto next = connections_.begin(); next != connections_.end();) {
    auto& [id, connection] = *next++;
    if (connection.sctp.is_open()) connection.sctp.tick(now_);
    if (now_ >= connection.repeat_at) repeat(id, connection);
  }
}

std::optional<RealTab::Id> RealTab::any_connection() const {
  return connections_.empty() ? std::nullopt : std::optional{connections_.begin()->first};
}

void RealTab::handle_stun(const Datagram& datagram) {
  const auto request = parse_binding_request(datagram.bytes);
  Reader in{datagram.bytes};
  in.bytes(kTransactionAt + (request ? 4 : 0));
  const Id id{static_cast<std::int32_t>(in.u32())};
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  Connection& connection = found->second;
  if (connection.gathering) {
    if (!request && connection.gathering->note(datagram.from, mapped_address(datagram.bytes)))
      end_gathering(id, connection);
    return;
  }
  // The other's NAT may have given it another port than the one that it offered.
  if (datagram.from.ip != connection.peer.ip) return;
  if (!connection.dtls) connection.peer = datagram.from;
  if (request) return connection.wire(binding_reply(*request, datagram.from));
  if (!connection.leads || connection.dtls) return;
  connection.dtls = DtlsSession::call();
  handle_dtls(id, connection, {});
}

void RealTab::handle_dtls(Id id, Connection& connection, ByteView datagram) {
  if (!connection.dtls && !connection.leads && is_client_hello(datagram)) {
    thread_local DtlsListener listener;
    connection.dtls = listener.listen(std::exchange(datagram, {}), {}, connection.wire);
  }
  if (!connection.dtls) return;
  const bool was_secure = connection.dtls->established();
  const bool was_open = connection.sctp.is_open();
  Bytes message;
  connection.dtls->receive(datagram, connection.wire,
                           [&](ByteSpan packet) { message = connection.sctp.receive(now_, packet); });
  if (connection.dtls->ended() || connection.sctp.ended()) return switchboard_.handle_close(id);
  if (connection.dtls->established() && !was_secure) repeat(id, connection);
  if (connection.sctp.is_open() && !was_open) note_open(id);
  deliver(id, message);
}

void RealTab::end_gathering(Id id, Connection& connection) {
  connection.repeat_at = kNever;
  offer(id, *std::exchange(connection.gathering, std::nullopt));
}

void RealTab::repeat(Id id, Connection& connection) {
  if (connection.gathering) {
    if (now_ - connection.gathering->began >= kGatherLimit) return end_gathering(id, connection);
    for (const Address& server : connection.gathering->stun)
      outbox_.add(server, binding_request(id, 0, false));
    connection.repeat_at = now_ + kResend;
  } else if (connection.dtls && !connection.dtls->established()) {
    connection.dtls->resend(connection.wire);
  } else if (connection.dtls && connection.leads && !connection.sctp.is_open()) {
    connection.sctp.begin();
    connection.repeat_at = now_ + kSctpResend;
  } else {
    connection.wire(binding_request(id, connection.far_id, true));
    connection.repeat_at = now_ + (connection.sctp.is_open() ? kCheckInterval
                                   : connection.leads        ? kFirstChecks
                                                             : kResend);
  }
}

}  // namespace mixcast::lab
