// Whatever the packets hold, every unit consists of the bytes that its fragments name, and every picture is
// begun and judged once.
#include "media/stream_reader.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "tests/support/packets.h"

using namespace mixcast;
using namespace mixcast::testing;

namespace {

// The fuzzer would never guess a CRC, and be slow to find a track of each syntax.
Bytes next_table(FuzzedDataProvider& input) {
  const bool is_pat = input.ConsumeIntegralInRange(0, 7) == 0;
  const auto type = input.PickValueInArray<std::uint8_t>({0x1b, 0x24, 0x0f, 0x06, 0x02, 0x15, 0x86});
  const Bytes usual{0xe1, 0, 0xf0, 0, type, 0xe1, 0, 0xf0, 6, 5, 4, 'O', 'p', 'u', 's'};
  const Bytes body = join({is_pat ? Bytes{0, 1, 0xf0, 0} : usual,
                           input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 240))});
  const std::uint8_t table = is_pat ? 0 : 2;
  const auto length = static_cast<std::uint8_t>(body.size() + 9);
  int counter = 0;
  return section_packets(is_pat ? kPatPid : kPmtPid,
                         with_crc(join({{table, 0xb0, length, 0, 1, 0xc1, 0, 0}, body})), counter);
}

Bytes next_packet(FuzzedDataProvider& input, int shape) {
  const Bytes head = (shape & 3) == 3 ? Bytes{0, 0, 1, 0xe0} : Bytes{};
  const Bytes payload = join({head, input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 178))});
  Bytes bytes =
      packet(std::array{kVideoPid, kSoundPid, kPatPid, kPmtPid}[shape >> 2 & 3], {}, (shape & 16) != 0);
  bytes[1] |= (shape & 1) << 6;
  bytes[3] |= shape >> 5 & 3;
  bytes[4] = 183 - payload.size();
  copy_bytes(payload, ByteSpan{bytes}.last(payload.size()));
  return bytes;
}

void check(ByteView stream, const AccessUnit& unit) {
  Bytes bytes;
  for (const Fragment& each : unit.fragments) {
    MIXCAST_CHECK(each.pes_packet <= each.packet);
    std::ranges::copy(stream.subspan(each.packet * kTsPacketBytes + each.offset, each.size),
                      std::back_inserter(bytes));
  }
  const bool is_section = unit.fragments.at(0).size == 0;
  MIXCAST_CHECK(is_section || bytes == unit.bytes);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input{data, size};
  Bytes stream = tables();
  while (input.remaining_bytes() > 0) {
    const int shape = input.ConsumeIntegral<std::uint8_t>();
    std::ranges::copy(shape >= 240 ? next_table(input) : next_packet(input, shape),
                      std::back_inserter(stream));
  }
  StreamReader reader;
  std::map<int, int> unjudged;
  for (const TsPacket each : ts_packets(stream)) {
    const PacketReading& reading = reader.add(each);
    for (const AccessUnit& unit : reading.begun) ++unjudged[unit.pid];
    for (const AccessUnit& unit : reading.judged) MIXCAST_CHECK(--unjudged[unit.pid] >= 0);
    for (const AccessUnit& unit : reading.finished) check(stream, unit);
    MIXCAST_CHECK(unjudged[each.pid()] <= 1);
  }
  for (const AccessUnit& unit : reader.flush()) check(stream, unit);
  return 0;
}
