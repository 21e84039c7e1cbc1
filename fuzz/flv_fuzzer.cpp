// Whatever media an encoder sends over RTMP, only whole TS packets come out.
#include "media/ts_packet.h"
#include "origin/ingest/flv_remuxer.h"

using namespace mixcast;
using ingest::RtmpMessage;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ingest::FlvRemuxer remuxer;
  for (Reader in{{data, size}}; in.remaining() > 0;) {
    const std::uint32_t timestamp_ms = in.u32();
    const ByteView body = in.bytes(in.u16() % 512);
    const auto type =
        std::array{RtmpMessage::kVideo, RtmpMessage::kAudio, RtmpMessage::kData}[timestamp_ms % 3];
    const Bytes out = remuxer.remux({type, timestamp_ms, {body.begin(), body.end()}}).value_or(Bytes{});
    MIXCAST_CHECK(out.size() % kTsPacketBytes == 0);
    for (std::size_t at = 0; at < out.size(); at += kTsPacketBytes) MIXCAST_CHECK(out[at] == kTsSyncByte);
  }
  MIXCAST_CHECK(remuxer.finish().size() % kTsPacketBytes == 0);
  return 0;
}
