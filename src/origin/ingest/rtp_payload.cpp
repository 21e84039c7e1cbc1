#include "origin/ingest/rtp_payload.h"

#include <bitstream/ietf/rtp.h>

#include "media/ts_framer.h"

namespace mixcast::ingest {
namespace {

constexpr int kFirstDynamicType = 96;

bool is_whole_packets(ByteView bytes) {
  return std::ranges::any_of(kTsStrides, [&](std::size_t stride) {
    std::size_t sync = stride == kM2tsStride ? kM2tsStride - kTsPacketBytes : 0;
    if (bytes.empty() || bytes.size() % stride != 0) return false;
    while (sync < bytes.size() && bytes[sync] == kTsSyncByte) sync += stride;
    return sync >= bytes.size();
  });
}

}  // namespace

ByteView without_rtp_header(ByteView datagram) {
  const std::uint8_t* rtp = datagram.data();
  if (datagram.size() < RTP_HEADER_SIZE + kTsPacketBytes || !rtp_check_hdr(rtp)) return datagram;
  std::size_t header = RTP_HEADER_SIZE + std::size_t{4} * rtp_get_cc(rtp);
  if (rtp_check_extension(rtp)) header += RTP_EXTENSION_SIZE + std::size_t{4} * rtpx_get_length(rtp + header);
  // The timestamp before a packet of M2TS can look like the start of a header.
  const bool may_carry_ts = rtp_get_type(rtp) == RTP_TYPE_TS || rtp_get_type(rtp) >= kFirstDynamicType;
  if (header > datagram.size() || !may_carry_ts) return datagram;
  const ByteView payload = datagram.subspan(header);
  const std::size_t padding = (rtp[0] & 0x20) != 0 ? datagram.back() : 0;
  const ByteView unpadded = payload.first(payload.size() - std::min(padding, payload.size()));
  if (padding < kTsPacketBytes && is_whole_packets(unpadded)) return unpadded;
  // Some senders set the bit for padding, and add none.
  return is_whole_packets(payload) ? payload : datagram;
}

}  // namespace mixcast::ingest
