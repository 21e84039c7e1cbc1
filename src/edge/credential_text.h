#pragma once

#include "protocol/tracking/edge_credential.h"

// An edge's credential as one line of text: mixcast-edge:NAME:BASE64.
namespace mixcast {

[[nodiscard]] std::string write_credential(const tracking::EdgeCredential& credential);
// It fails unless this channel's key has signed it.
[[nodiscard]] Result<tracking::EdgeCredential> read_credential(const ChannelId& channel,
                                                               std::string_view text);

}  // namespace mixcast
