#include "origin/ingest/rtp_payload.h"

#include <bitstream/ietf/rtp.h>

#include "media/ts_framer.h"

namespace mixcast::ingest {

ByteView without_rtp_header(ByteView datagram) {
  const std::uint8_t* rtp = datagram.data();
  if (datagram.size() < RTP_HEADER_SIZE + kTsPacketBytes || !rtp_check_hdr(rtp)) return datagram;
  std::size_t header = RTP_HEADER_SIZE + std::size_t{4} * rtp_get_cc(rtp);
  if (rtp_check_extension(rtp)) header += RTP_EXTENSION_SIZE + std::size_t{4} * rtpx_get_length(rtp + header);
  const std::size_t padding = (rtp[0] & 0x20) != 0 ? datagram.back() : 0;
  if (header + kTsPacketBytes + padding > datagram.size()) return datagram;
  const ByteView payload = datagram.subspan(header, datagram.size() - header - padding);
  // The timestamp before a packet of M2TS can look like the start of a header.
  for (const std::size_t stride : kTsStrides) {
    const std::size_t sync = stride == kM2tsStride ? kM2tsStride - kTsPacketBytes : 0;
    if (rtp_get_type(rtp) == RTP_TYPE_TS && payload.size() % stride == 0 && payload[sync] == kTsSyncByte)
      return payload;
  }
  return datagram;
}

}  // namespace mixcast::ingest
