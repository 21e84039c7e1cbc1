#pragma once

#include "protocol/tracking/edge_credential.h"

// A credential as one line of text: mixcast-edge:NAME:BASE64, or for a pool mixcast-pool:NAME:BASE64.
namespace mixcast {

[[nodiscard]] std::string write_credential(const tracking::EdgeCredential& credential);
[[nodiscard]] std::string write_credential(const tracking::PoolCredential& credential);
// It fails unless this channel's key has signed it, or a pool of this channel.
[[nodiscard]] Result<tracking::EdgeCredential> read_credential(const ChannelId& channel,
                                                               std::string_view text);

[[nodiscard]] bool is_pool_credential(std::string_view text);
// A new credential from a pool's, as text. By default the replica is named after this host.
[[nodiscard]] Result<std::string> make_replica(std::string_view pool_text, std::string id);

}  // namespace mixcast
