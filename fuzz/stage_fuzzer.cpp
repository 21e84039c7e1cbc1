// Whatever a source and its transcoder send, whole packets come out, and none of the source's stays behind.
#include <fuzzer/FuzzedDataProvider.h>

#include "media/pes_writer.h"
#include "media/table_writer.h"
#include "media/ts_framer.h"
#include "origin/ingest/program_chooser.h"
#include "origin/ingest/rung_merger.h"

using namespace mixcast;

namespace {

// Tables and PES packets are built, since a fuzzer seldom finds a CRC.
Bytes next_bytes(FuzzedDataProvider& input, std::map<int, int>& counters) {
  const auto pid = [&] { return input.PickValueInArray({0x100, 0x101, 0x1000, 0x1e00, 0}); };
  const int kind = input.ConsumeIntegralInRange(0, 4);
  if (kind == 0) return input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 1100));
  std::vector<ProgramMap> programs{{input.ConsumeIntegralInRange(1, 2), pid(), pid()}};
  const int on = programs[0].pmt_pid;
  if (kind == 1) {
    if (input.ConsumeBool()) programs.push_back({3, pid()});
    return section_packets(kPatPid, pat_section(1, 0, programs), counters[kPatPid]);
  }
  if (kind == 2) {
    programs[0].streams = {{pid(), input.PickValueInArray({0x1b, 0x24, 2})},
                           {pid(), input.PickValueInArray({0x0f, 0x1b, 6})}};
    return section_packets(on, pmt_section(programs[0], 0), counters[on]);
  }
  const PesBuffer::Stamps stamps{input.ConsumeIntegral<std::int8_t>() * 3000L,
                                 input.ConsumeIntegral<std::int8_t>() * 3000L};
  const bool flagged = input.ConsumeBool();
  Bytes payload{0, 0, 1, static_cast<std::uint8_t>(flagged ? 0x65 : 0x41), 0x88};
  std::ranges::copy(input.ConsumeRandomLengthString(300), std::back_inserter(payload));
  Bytes packets;
  append_pes(packets, on, counters[on], {PesPacket::kVideoStream, {stamps, flagged}, payload});
  return packets;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input{data, size};
  std::array framers{TsFramer{TsFramer::Medium::kNetwork}, TsFramer{}};
  std::array<std::map<int, int>, 2> counters;
  ingest::ProgramChooser chooser{input.ConsumeBool() ? std::vector{2, 1} : std::vector<int>{}};
  ingest::RungMerger merger{
      std::vector<std::string>(1 + input.ConsumeIntegralInRange<std::size_t>(1, 2), "rung")};
  for (Instant now; input.remaining_bytes() > 0; now += input.ConsumeIntegral<std::uint8_t>() * 2ms) {
    const int side = input.ConsumeIntegralInRange(0, 1);
    Bytes packets;
    framers[side].feed(now, next_bytes(input, counters[side]));
    while (const auto framed = framers[side].poll_packet())
      std::ranges::copy(framed->packet.bytes(), std::back_inserter(packets));
    if (side == 0)
      MIXCAST_CHECK(merger.add_source(now, chooser.pass(packets)).packets.size() % kTsPacketBytes == 0);
    if (side == 1) merger.add_transcoded(packets);
    MIXCAST_CHECK(merger.poll(now).size() % kTsPacketBytes == 0);
  }
  merger.end_transcoded(true);
  MIXCAST_CHECK(merger.poll(kNever).size() % kTsPacketBytes == 0);
  MIXCAST_CHECK(merger.finish().size() % kTsPacketBytes == 0 && merger.held_bytes() == 0);
  return 0;
}
