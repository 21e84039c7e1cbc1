#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"

// How hosts of different protocol versions learn of it. No version may change these rules:
// - Every tracker datagram begins with a type, the version and the channel id's first four bytes.
// - A question is of type 0x80 or 0x84. It and its answer go on with the asker's token.
// - A tracker answers a question of another version with just that much, which is no more than it got.
//
// The answer is not signed, so it only chooses the words that a person is told. The asker keeps trying.
namespace mixcast::tracking {

inline constexpr std::size_t kChannelPrefixBytes = 4;

struct OtherVersion {
  int version = 0;
  bool asks = false;
  std::uint32_t token = 0;
};

// Nothing if the datagram is of our version, or not of this channel.
[[nodiscard]] std::optional<OtherVersion> other_version(const ChannelId& channel, ByteView datagram);
// Trackers of version 1 ignore all other versions, so a silent one is asked in its own. Returns the size.
[[nodiscard]] std::size_t encode_version_1_question(const ChannelId& channel, std::uint32_t token,
                                                    ByteSpan buffer);
// For the person at a host whose tracker has that version.
[[nodiscard]] std::string explain_version(int version);

}  // namespace mixcast::tracking
