// Whatever a WHIP publisher sends, the first frame is a keyframe, and each answer fits in a datagram.
#include "origin/ingest/whip/receiver.h"
#include "protocol/webrtc/stun.h"

using namespace mixcast;
using namespace mixcast::ingest::whip;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Instant now{1h};
  Receiver receiver{now,
                    {.sections = {{.kind = "video", .payload_type = 0, .rtx_payload_type = 1},
                                  {.kind = "audio", .payload_type = 2}},
                     .transport_number_id = 1}};
  bool has_begun = false;
  for (Reader in{{data, size}}; in.remaining() > 0;) {
    now += in.u8() * 5ms;
    const ByteView packet = in.bytes(in.u8());
    MIXCAST_CHECK(!rtc::is_signed_with(packet, "password"));
    is_rtcp(packet) ? receiver.handle_rtcp(now, packet) : receiver.handle_rtp(now, packet);
    const auto frames = receiver.poll_frames(now);
    if (!frames) break;
    for (const Receiver::Frame& frame : *frames)
      MIXCAST_CHECK(std::exchange(has_begun, true) || frame.keyframe);
    for (const Bytes& answer : receiver.poll_feedback(now))
      MIXCAST_CHECK(answer.size() % 4 == 0 && answer.size() < 1100);
  }
  return 0;
}
