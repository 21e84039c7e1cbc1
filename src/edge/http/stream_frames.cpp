#include "edge/http/stream_frames.h"

#include "protocol/mesh/segments/layout.h"

namespace mixcast::stream {

Frame frame(FrameType type, ByteView payload) {
  Bytes bytes(4 + payload.size());
  Writer out{bytes};
  out.u32(payload.size() << 8 | static_cast<std::uint8_t>(type));
  out.bytes(payload);
  return std::make_shared<const Bytes>(std::move(bytes));
}

Frame clock_frame(EventTime time) {
  std::array<std::uint8_t, 8> payload{};
  Writer{payload}.u64(time.time_since_epoch().count());
  return frame(FrameType::kClock, payload);
}

Frame beacon_frame(const SignedBeacon& beacon) {
  Bytes payload = signed_bytes(beacon.beacon);
  payload.insert(payload.end(), beacon.signature.begin(), beacon.signature.end());
  return frame(FrameType::kBeacon, payload);
}

Frame video_frame(const Body& body) {
  if (body.rung() == kWholeStream) return frame(FrameType::kSegment, body.whole());
  Bytes payload(1 + body.whole().size(), body.rung());
  std::ranges::copy(body.whole(), payload.begin() + 1);
  return frame(FrameType::kPiece, payload);
}

}  // namespace mixcast::stream
