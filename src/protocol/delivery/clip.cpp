#include "protocol/delivery/clip.h"

#include "media/ts_packet.h"

namespace mixcast::delivery {
namespace {

// Past the parameter sets, and the 700 bytes of settings with which x264 begins.
constexpr std::size_t kComparedBytes = 1536;

}  // namespace

Pictures Pictures::in(ByteView media) {
  Pictures pictures;
  int pid = -1;
  std::size_t left = kComparedBytes;
  for (; media.size() >= kTsPacketBytes; media = media.subspan(kTsPacketBytes)) {
    const TsPacket packet{media.first(kTsPacketBytes)};
    if (packet.starts_unit() && packet.pid() == pid) left = 0;
    if ((packet.pes_stream().value_or(0) & 0xf0) == 0xe0) {
      if (pid < 0) pid = packet.pid();
      if (const auto dts = packet.dts()) {
        if (pictures.first && *dts != pictures.last) pictures.step = ticks_between(pictures.last, *dts);
        pictures.first = pictures.first.value_or(*dts);
        pictures.last = *dts;
      }
    }
    if (packet.pid() != pid) continue;
    const ByteView bytes = packet.elementary_bytes();
    for (std::size_t i = 0; i < bytes.size() && left > 0; ++i, --left)
      pictures.look = pictures.look * 257 + bytes[i] + 1;
  }
  return pictures;
}

}  // namespace mixcast::delivery
