#include "broadcast/advice.h"

#include <fmt/core.h>

#include <cmath>
#include <optional>

namespace mixcast {
namespace {

// A joiner needs up to a second to find neighbors, and then a keyframe.
constexpr Duration kLongestKeyframeInterval = 3s;
// Homes upload 1 to 8 Mbit/s, so whatever this audience says now, a crowd cannot carry more.
constexpr Rate kHighestRate = Rate::kbps(9000);

// A round figure, with room for audio and MPEG-TS.
int encoder_kbps(Rate stream) { return std::max(100, static_cast<int>(stream.to_kbps() * 0.85 / 100) * 100); }

std::string too_fast(Rate stream, Rate bearable, std::string_view why, std::string_view otherwise) {
  return fmt::format(
      "The stream is {:.0f} kbit/s, more than {}. Set the encoder's bitrate to {} kbit/s or less{}.",
      stream.to_kbps(), why, encoder_kbps(bearable), otherwise);
}

std::optional<std::string> bitrate_advice(const Conditions& now) {
  if (now.stream > now.uplink * (1 / Conditions::kNeedPerViewer)) {
    return too_fast(now.stream, now.uplink * (1 / Conditions::kNeedPerViewer),
                    "the origin's uplink can carry", ", or raise --upload-kbps if the line allows");
  }
  if (now.need() > now.supply()) {
    return too_fast(now.stream, now.stream * (now.supply().to_kbps() / now.need().to_kbps()),
                    "this audience's upload can carry", ", or run `mixcast relay` on a server");
  }
  if (now.stream > kHighestRate) return too_fast(now.stream, kHighestRate, "viewers at home can pass on", "");
  return std::nullopt;
}

}  // namespace

std::vector<Advice> advise(const Conditions& conditions) {
  // While the audience is split, its figures mean nothing.
  if (conditions.rival) {
    return {{Advice::Topic::kRival,
             fmt::format(
                 "Another origin, at {}, is broadcasting with this event's key, and viewers follow the one "
                 "that started last. Stop one of them.",
                 conditions.rival->to_string())}};
  }
  std::vector<Advice> advice;
  if (auto text = bitrate_advice(conditions)) advice.push_back({Advice::Topic::kBitrate, std::move(*text)});
  if (conditions.keyframe_interval > kLongestKeyframeInterval) {
    advice.push_back(
        {Advice::Topic::kKeyframes,
         fmt::format("Keyframes are {:.1f} s or more apart, so viewers may wait over 4 s for a picture. "
                     "Set the keyframe interval to 1 s (OBS: Settings, Output, Advanced; FFmpeg: -g).",
                     to_seconds(conditions.keyframe_interval))});
  }
  return advice;
}

}  // namespace mixcast
