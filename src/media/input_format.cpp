#include "media/input_format.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

// Closed GOPs have such keyframes too, between their IDR frames. OBS by default sends those 8.3 s apart.
constexpr Duration kLongestGop = 10s;
constexpr int kSlice = 1;
constexpr int kIdrSlice = 5;
constexpr int kSequenceParameterSet = 7;
constexpr int kHighProfile = 100;
constexpr int kPrivateData = 0x06;
constexpr int kLanguage = 0x0a;  // A descriptor.

std::optional<int> profile_in(ByteView payload) {
  for (; payload.size() >= 5; payload = payload.subspan(1)) {
    const bool start_code = payload[0] == 0 && payload[1] == 0 && payload[2] == 1;
    if (start_code && (payload[3] & 0x9f) == kSequenceParameterSet) return payload[4];
  }
  return std::nullopt;
}

}  // namespace

bool FormatSniffer::add(const Segment& segment) {
  last_born_ = segment.born;
  bool has_video = false;
  for (ByteView rest = segment.media; rest.size() >= kTsPacketBytes; rest = rest.subspan(kTsPacketBytes)) {
    const TsPacket packet{rest.first(kTsPacketBytes)};
    program_.observe(packet);
    const ElementaryStream* video = program_.first(Kind::kVideo);
    if (video == nullptr || video->pid != packet.pid() || packet.payload().empty()) continue;
    has_video = true;
    if (packet.random_access()) h264_profile_ = profile_in(packet.payload()).value_or(h264_profile_);
    if (packet.starts_unit()) last_bytes_.reset();
    if (packet.starts_unit() && packet.random_access()) last_bytes_ = UINT32_MAX;
    look_for_slice(packet.elementary_bytes());
  }
  return has_video || program_.first(Kind::kVideo) == nullptr;
}

void FormatSniffer::look_for_slice(ByteView bytes) {
  for (; last_bytes_ && !bytes.empty(); bytes = bytes.subspan(1)) {
    const bool after_start_code = (*last_bytes_ & 0xffffff) == 1;
    last_bytes_ = *last_bytes_ << 8 | bytes[0];
    const int type = bytes[0] & 0x9f;
    if (!after_start_code || (type != kSlice && type != kIdrSlice)) continue;
    not_idr_since_ = type == kSlice ? std::optional{not_idr_since_.value_or(last_born_)} : std::nullopt;
    last_bytes_.reset();
  }
}

InputFormat FormatSniffer::format() const {
  const auto codec = [&](Kind kind) {
    return program_.first(kind) != nullptr ? program_.first(kind)->codec() : "";
  };
  // So FFmpeg packs sound that MPEG-TS has no name for.
  const auto is_nameless = [](const ElementaryStream& stream) {
    return stream.type == kPrivateData &&
           (stream.descriptors.empty() ||
            (stream.descriptors.size() == 6 && stream.descriptors[0] == kLanguage));
  };
  const bool nameless = !program_.first(Kind::kAudio) && std::ranges::any_of(program_.streams(), is_nameless);
  return {!program_.streams().empty(), codec(Kind::kVideo),
          nameless ? "of an unknown kind, such as PCM" : codec(Kind::kAudio), h264_profile_ > kHighProfile,
          not_idr_since_ && last_born_ - *not_idr_since_ > kLongestGop};
}

}  // namespace mixcast
