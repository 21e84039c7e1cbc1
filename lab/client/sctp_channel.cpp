#include "lab/client/sctp_channel.h"

#include "protocol/webrtc/sctp_packet.h"

namespace mixcast::lab {
namespace {

using namespace rtc;
using namespace rtc::sctp;
using webrtc::Association;

constexpr std::uint8_t kImmediate = 8;  // RFC 7053.

// A DATA chunk's flags, and the Association's.
constexpr std::array<std::pair<std::uint8_t, std::uint8_t>, 3> kFlags{
    {{kFirst, Association::kFirst},
     {kLast, Association::kLast},
     {kImmediate, Association::kAcknowledgeAtOnce}}};

webrtc::Sack read_sack(Reader& in) {
  webrtc::Sack sack{read_be32(in)};
  in.u32();  // The window.
  for (std::uint32_t gaps = read_be32(in) >> 16; gaps > 0 && in.ok(); --gaps) {
    sack.runs.push_back({sack.cumulative + read_be16(in), sack.cumulative + read_be16(in)});
  }
  return sack;
}

void add_sack(Packet& packet, const webrtc::Sack& sack) {
  const std::size_t gaps = sack.runs.size();
  Writer out = packet.add(kSack, 12 + 4 * gaps);
  for (const std::uint32_t word : {sack.cumulative, kWindow, static_cast<std::uint32_t>(gaps) << 16})
    write_be32(out, word);
  for (const webrtc::Sack::Run& run : sack.runs) {
    write_be16(out, run.first - sack.cumulative);
    write_be16(out, run.last - sack.cumulative);
  }
}

}  // namespace

void SctpChannel::begin() {
  Packet init{0};
  Writer out = init.add(kInit, 20);
  for (const std::uint32_t word : {kOwnTag, kWindow, 1U << 16 | 1U /* streams each way */,
                                   1U /* the first number */, std::uint32_t{kSupportsForwardTsn} << 16 | 4})
    write_be32(out, word);
  send_(init.finish());
}

void SctpChannel::abort() {
  Packet packet{kOwnTag};
  packet.add(kAbort, 0);
  send_(packet.finish());
}

// Neither a native host nor this class puts two DATA chunks in a packet.
Bytes SctpChannel::receive(Instant now, ByteSpan packet) {
  if (packet.size() <= kCommonHeader) return {};
  handle_opening(packet);
  Association::Header header;
  ByteView bytes;
  for (Reader chunks{packet.subspan(kCommonHeader)}; chunks.ok() && chunks.remaining() > 0;) {
    const std::uint8_t type = chunks.u8();
    const std::uint8_t flags = chunks.u8();
    const std::size_t size = std::max<std::size_t>(read_be16(chunks), kChunkHeader) - kChunkHeader;
    Reader in{chunks.bytes(size)};
    chunks.bytes(padded(size) - size);
    if (type == kAbort) ended_ = true;
    if (type == kSack) {
      sack_ = read_sack(in);
      header.flags |= Association::kAcknowledges;
    }
    if (type == kForwardTsn) header.abandoned = read_be32(in);
    if (type != kData) continue;
    header.number = read_be32(in);
    for (const auto& [real, model] : kFlags) header.flags |= (flags & real) != 0 ? model : 0;
    in.bytes(kDataHeader - 4);
    bytes = in.bytes(in.remaining());
  }
  header.sack = sack_;
  Bytes message = association_.receive(now, header, bytes);
  flush();
  return message;
}

void SctpChannel::send(Instant now, ByteView message) {
  association_.send(now, message);
  flush();
}

void SctpChannel::tick(Instant now) {
  association_.tick(now);
  flush();
}

void SctpChannel::handle_opening(ByteSpan packet) {
  const std::uint8_t type = packet[kCommonHeader];
  if (type == kInit || type == kCookieEcho) answerer_.handle_packet(packet, send_, [](ByteSpan) {});
  if (type == kInitAck) {
    Packet echo{kOwnTag};
    echo.add(kCookieEcho, 4).u32(0);
    send_(echo.finish());
  }
  open_ = true;
}

void SctpChannel::flush() {
  for (std::array<std::uint8_t, kMaxDatagram> buffer; !decided_.empty();) {
    Reader in{ByteView{buffer}.first(decided_.take(buffer).size)};
    in.bytes(3);  // The kind and the connection.
    const auto header = Association::Header::read(in);
    write(header, in.bytes(in.remaining()));
  }
}

void SctpChannel::write(const Association::Header& header, ByteView bytes) {
  Packet packet{kOwnTag};
  if ((header.flags & Association::kAcknowledges) != 0) add_sack(packet, header.sack);
  if (header.abandoned > sack_.cumulative) {
    Writer out = packet.add(kForwardTsn, 4);
    write_be32(out, header.abandoned);
  }
  if (header.number != 0) {
    std::uint8_t flags = kUnordered;
    for (const auto& [real, model] : kFlags) flags |= (header.flags & model) != 0 ? real : 0;
    Writer out = packet.add(kData, kDataHeader + bytes.size(), flags);
    for (const std::uint32_t word : {header.number, 0U /* the stream */, kBinaryMessage})
      write_be32(out, word);
    out.bytes(bytes);
  }
  send_(packet.finish());
}

}  // namespace mixcast::lab
