#pragma once

#include <optional>

#include "base/bytes.h"

// MPEG-TS without what can be predicted: most packet headers, stuffing, null packets and an encoder's filler.
// Any bytes come back exactly, TS or not. docs/spec/protocol.md has the format.
namespace mixcast {

// Of at most 65,535 bytes. The result may be longer than they are.
[[nodiscard]] Bytes pack_ts(ByteView media);

// None if it is malformed. Other bytes than pack_ts() gave may unpack to the same media.
[[nodiscard]] std::optional<Bytes> unpack_ts(ByteView packed);

}  // namespace mixcast
