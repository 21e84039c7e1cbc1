#include "monitor/input_format.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

constexpr int kSequenceParameterSet = 7;
constexpr int kHighProfile = 100;

std::optional<int> profile_in(ByteView payload) {
  for (; payload.size() >= 5; payload = payload.subspan(1)) {
    const bool start_code = payload[0] == 0 && payload[1] == 0 && payload[2] == 1;
    if (start_code && (payload[3] & 0x9f) == kSequenceParameterSet) return payload[4];
  }
  return std::nullopt;
}

}  // namespace

void FormatSniffer::add(const Segment& segment) {
  for (ByteView rest = segment.media; rest.size() >= kTsPacketBytes; rest = rest.subspan(kTsPacketBytes)) {
    const TsPacket packet{rest.first(kTsPacketBytes)};
    program_.observe(packet);
    const ElementaryStream* video = packet.random_access() ? program_.first(Kind::kVideo) : nullptr;
    if (video != nullptr && video->pid == packet.pid())
      h264_profile_ = profile_in(packet.payload()).value_or(h264_profile_);
  }
}

InputFormat FormatSniffer::format() const {
  const auto codec = [&](Kind kind) {
    return program_.first(kind) != nullptr ? program_.first(kind)->codec() : "";
  };
  return {!program_.streams().empty(), codec(Kind::kVideo), codec(Kind::kAudio),
          h264_profile_ > kHighProfile};
}

}  // namespace mixcast
