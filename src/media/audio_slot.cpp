#include "media/audio_slot.h"

#include "media/skew.h"
#include "media/table_writer.h"

namespace mixcast {

Bytes AudioSlot::pass(Bytes media) {
  constexpr int kAac = 0x0f;
  for (ByteSpan rest = media; rest.size() >= kTsPacketBytes; rest = rest.subspan(kTsPacketBytes)) {
    const TsPacket packet{rest.first(kTsPacketBytes)};
    tables_.observe(packet);
    if (tables_.streams().size() != 1 || packet.pid() != tables_.main().pmt_pid ||
        tables_.first(ElementaryStream::Kind::kVideo) == nullptr ||
        tables_.transport_stream_id() != kRemuxedStreamId)
      continue;
    ProgramMap program = tables_.main();
    program.streams.push_back({program.streams[0].pid + 1, kAac});
    int counter = packet.counter();
    const Bytes pmt = section_packets(program.pmt_pid, pmt_section(program, 0), counter);
    if (pmt.size() == kTsPacketBytes) copy_bytes(pmt, rest.first(kTsPacketBytes));
  }
  return media;
}

}  // namespace mixcast
