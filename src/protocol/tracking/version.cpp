#include "protocol/tracking/version.h"

#include <fmt/core.h>

#include "base/node.h"

namespace mixcast::tracking {
namespace {

constexpr std::uint8_t kViewersQuestion = 0x80;
constexpr std::uint8_t kOriginsQuestion = 0x84;
constexpr std::size_t kVersion1QuestionBytes = 512;

}  // namespace

std::optional<OtherVersion> other_version(const ChannelId& channel, ByteView datagram) {
  Reader in{datagram};
  const int type = in.u8();
  const int version = in.u8();
  const ByteView prefix = in.bytes(kChannelPrefixBytes);
  const std::uint32_t token = in.u32();
  if (!in.ok() || version == kProtocolVersion || !std::equal(prefix.begin(), prefix.end(), channel.begin()))
    return std::nullopt;
  return OtherVersion{version, type == kViewersQuestion || type == kOriginsQuestion, token};
}

// An origin's, which had the same layout in every release of version 1. Unsigned, it changes nothing there.
std::size_t encode_version_1_question(const ChannelId& channel, std::uint32_t token, ByteSpan buffer) {
  std::ranges::fill(buffer.first(kVersion1QuestionBytes), 0);
  Writer out{buffer};
  out.u8(kOriginsQuestion);
  out.u8(1);
  out.bytes(ByteView{channel}.first(kChannelPrefixBytes));
  out.u32(token);
  return kVersion1QuestionBytes;
}

std::string explain_version(int version) {
  return fmt::format("the tracker speaks version {} of the protocol, and this mixcast version {}: {}",
                     version, kProtocolVersion,
                     version > kProtocolVersion ? "upgrade this one" : "its organizer must upgrade it");
}

}  // namespace mixcast::tracking
