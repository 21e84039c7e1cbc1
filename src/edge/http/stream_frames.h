#pragma once

#include <memory>

#include "protocol/tracking/beacon.h"

namespace mixcast {
class Body;
}

// The frames of docs/spec/http-stream.md.
namespace mixcast::stream {

enum class FrameType : std::uint8_t { kClock = 1, kBeacon, kRoute, kSegment, kLeave, kLadder, kPiece };

// All streams share one copy.
using Frame = std::shared_ptr<const Bytes>;

[[nodiscard]] Frame frame(FrameType type, ByteView payload);
[[nodiscard]] Frame clock_frame(EventTime time);
[[nodiscard]] Frame beacon_frame(const SignedBeacon& beacon);
// A segment, or in a ladder a piece.
[[nodiscard]] Frame video_frame(const Body& body);

}  // namespace mixcast::stream
