#pragma once

#include "base/bytes.h"

namespace mixcast::ingest {

// Many encoders put MPEG-TS into RTP (RFC 2250). Any other datagram is returned whole.
[[nodiscard]] ByteView without_rtp_header(ByteView datagram);

}  // namespace mixcast::ingest
