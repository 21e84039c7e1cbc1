#include "protocol/webrtc/sctp.h"

#include <utility>

#include "protocol/webrtc/sctp_packet.h"

namespace mixcast::rtc {
namespace {

using namespace sctp;

constexpr std::size_t kAcknowledgements = kChunkHeader + 12 + kChunkHeader + 4;
// Nothing probes the path, and a browser's may be a tunnel. So a packet stays within 1,200 bytes (RFC 8831),
// and with all its headers within IPv6's least MTU.
constexpr std::size_t kMaxPayload = 1164;
static_assert(kMaxPayload + kCommonHeader + kChunkHeader + kDataHeader <= kMaxSctpPacket);
constexpr std::size_t kMaxHeartbeat = 256;
// A browser cuts a datagram in two or three, and the pieces of a few may overtake each other.
constexpr std::size_t kMaxFragments = 6;

constexpr bool is_after(std::uint32_t a, std::uint32_t b) { return static_cast<std::int32_t>(a - b) > 0; }

}  // namespace

// DTLS has checked the packet, so its checksum is not looked at.
bool Sctp::handle_packet(ByteSpan packet, const Send& send, const Deliver& deliver) {
  std::optional<ByteView> heartbeat;
  bool echoed = false;
  for (std::size_t at = kCommonHeader; at < packet.size();) {
    Reader header{packet.subspan(at)};
    const std::uint8_t type = header.u8();
    const std::uint8_t flags = header.u8();
    const std::size_t size = read_be16(header);
    if (size < kChunkHeader || size > packet.size() - at) return false;
    const ByteSpan value = packet.subspan(at + kChunkHeader, size - kChunkHeader);
    Reader in{value};
    at += padded(size);

    if (type == kInit) {
      handle_init(in, send);
      return in.ok();
    }
    if (!peer_tag_) return false;
    if (type == kData) handle_data(flags, value, deliver);
    if (type == kSack) handle_sack(in);
    if (type == kForwardTsn) note_received(read_be32(in));
    if (type == kHeartbeat && value.size() <= kMaxHeartbeat) heartbeat = value;
    if (type == kCookieEcho) echoed = true;
    if (type == kAbort || type == kShutdown) ended_ = true;
  }
  if (echoed || heartbeat) {
    Packet reply{*peer_tag_};
    if (echoed) reply.add(kCookieAck, 0);
    if (heartbeat) reply.add(kHeartbeatAck, heartbeat->size()).bytes(*heartbeat);
    send(reply.finish());
  }
  return true;
}

void Sctp::send_message(ByteView message, const Send& send) {
  for (std::uint8_t first = kFirst; peer_tag_ && !message.empty(); first = 0) {
    const ByteView piece = message.first(std::min(message.size(), kMaxPayload));
    message = message.subspan(piece.size());
    Packet packet{*peer_tag_};
    if (padded(piece.size()) + kAcknowledgements <= kMaxPayload) add_acknowledgements(packet);
    Writer out =
        packet.add(kData, kDataHeader + piece.size(), kUnordered | first | (message.empty() ? kLast : 0));
    write_be32(out, next_tsn_++);
    out.u32(0);  // The stream, and a place in its order.
    write_be32(out, kBinaryMessage);
    out.bytes(piece);
    send(packet.finish());
  }
}

bool Sctp::takes_one_packet(std::size_t message_size) { return message_size <= kMaxPayload; }

void Sctp::acknowledge(const Send& send) {
  if (unacknowledged_ == 0) return;
  Packet packet{*peer_tag_};
  add_acknowledgements(packet);
  send(packet.finish());
}

void Sctp::handle_init(Reader& in, const Send& send) {
  const std::uint32_t tag = read_be32(in);
  in.bytes(8);  // Its window, and its numbers of streams.
  const Tsn first = read_be32(in);
  if (!in.ok() || peer_tag_.value_or(tag) != tag) return in.reject();
  if (!std::exchange(peer_tag_, tag)) received_ = first - 1;

  Packet init_ack{tag};
  Writer out = init_ack.add(kInitAck, 28);
  for (const std::uint32_t word : {kOwnTag, kWindow, UINT32_MAX /* streams each way */, Tsn{1},
                                   std::uint32_t{kSupportsForwardTsn} << 16 | 4, kStateCookie << 16 | 8U, 0U})
    write_be32(out, word);
  send(init_ack.finish());
  // The browser echoes the cookie as it reads the first packet, so this one saves it a round trip.
  Packet cookie_ack{tag};
  cookie_ack.add(kCookieAck, 0);
  send(cookie_ack.finish());
}

void Sctp::handle_data(std::uint8_t flags, ByteSpan chunk, const Deliver& deliver) {
  if (chunk.size() <= kDataHeader || chunk.size() > kDataHeader + kMaxDatagram) return;
  Reader in{chunk};
  const Tsn tsn = read_be32(in);
  note_received(tsn);
  const ByteSpan payload = chunk.subspan(kDataHeader);
  if ((flags & kFirst) != 0 && (flags & kLast) != 0) return deliver(payload);
  reassemble({tsn, flags, {payload.begin(), payload.end()}}, deliver);
}

// The browser reports its gaps in every acknowledgement until it is told to give up on them.
void Sctp::handle_sack(Reader& in) {
  const Tsn cumulative = read_be32(in);
  in.bytes(4);
  const std::size_t blocks = read_be16(in);
  in.bytes(2);
  if (blocks == 0) return;
  in.bytes(4 * (blocks - 1));
  const Tsn last_missing = cumulative + read_be16(in) - 1;
  if (in.ok() && is_after(next_tsn_, last_missing)) abandoned_ = last_missing;
}

void Sctp::note_received(Tsn tsn) {
  if (is_after(tsn, received_)) received_ = tsn;
  unacknowledged_ = std::min(unacknowledged_ + 1, 1 << 16);
}

// A message's fragments have consecutive numbers.
void Sctp::reassemble(Fragment fragment, const Deliver& deliver) {
  if (fragments_.size() == kMaxFragments) fragments_.erase(fragments_.begin());
  Tsn first = fragments_.emplace_back(std::move(fragment)).tsn;
  const auto find = [&](Tsn tsn) {
    const auto found = std::ranges::find(fragments_, tsn, &Fragment::tsn);
    return found == fragments_.end() ? nullptr : &*found;
  };
  while (find(first) != nullptr && (find(first)->flags & kFirst) == 0) --first;

  Bytes message;
  for (Tsn tsn = first; const Fragment* piece = find(tsn); ++tsn) {
    message.insert(message.end(), piece->bytes.begin(), piece->bytes.end());
    if ((piece->flags & kLast) == 0) continue;
    std::erase_if(fragments_, [&](const Fragment& each) { return each.tsn - first <= tsn - first; });
    if (message.size() <= kMaxDatagram) deliver(message);
    return;
  }
}

void Sctp::add_acknowledgements(Packet& packet) {
  if (std::exchange(unacknowledged_, 0) > 0) {
    Writer out = packet.add(kSack, 12);
    for (const std::uint32_t word : {received_, kWindow, 0U /* gaps and duplicates */}) write_be32(out, word);
  }
  if (const auto tsn = std::exchange(abandoned_, std::nullopt)) {
    Writer out = packet.add(kForwardTsn, 4);
    write_be32(out, *tsn);
  }
}

}  // namespace mixcast::rtc
