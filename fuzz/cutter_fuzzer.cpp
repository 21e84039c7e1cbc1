// Whatever comes in, the cuts are whole packets, fit in a segment, and leave nothing out once they have
// begun.
#include "media/cutter.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "media/input_dater.h"
#include "media/ts_framer.h"

using namespace mixcast;

namespace {

// Mostly packets, of which only the front matters. Sometimes junk, or a long run.
Bytes next_write(FuzzedDataProvider& input) {
  const int shape = input.ConsumeIntegral<std::uint8_t>();
  Bytes bytes =
      input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, kTsPacketBytes - 1));
  if (shape >= 240) return bytes;
  bytes.insert(bytes.begin(), kTsSyncByte);
  bytes.resize(kTsPacketBytes, 0xff);
  Bytes run;
  for (int copies = shape >= 232 ? 200 : 1; copies > 0; --copies)
    run.insert(run.end(), bytes.begin(), bytes.end());
  return run;
}

void collect(Cutter& cutter, Bytes& output) {
  while (const auto cut = cutter.poll_cut()) {
    MIXCAST_CHECK(cut->size == cut->media.size() && cut->size % kTsPacketBytes == 0);
    MIXCAST_CHECK(cut->size > 0 && cut->size <= kMaxSegmentBytes);
    output.insert(output.end(), cut->media.begin(), cut->media.end());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input{data, size};
  TsFramer framer;
  InputDater dater{Instant{1h}};
  Cutter cutter;
  Bytes framed;
  Bytes output;
  std::optional<std::size_t> keyframe_at;
  for (Instant now{1h}; input.remaining_bytes() > 0 && framed.size() < 4 * kMaxSegmentBytes;) {
    dater.look(now, true);
    framer.feed(now, next_write(input));
    while (const auto next = framer.poll_packet()) {
      const Instant born = dater.date(next->born, next->packet);
      MIXCAST_CHECK(born <= now);
      cutter.handle_packet(now, born, next->packet);
      if (cutter.saw_keyframe() && !keyframe_at) keyframe_at = framed.size();
      framed.insert(framed.end(), next->packet.bytes().begin(), next->packet.bytes().end());
    }
    now += input.ConsumeIntegral<std::uint8_t>() * 1ms;
    cutter.handle_wakeup(now);
    collect(cutter, output);
  }
  cutter.handle_end();
  collect(cutter, output);

  MIXCAST_CHECK(output.size() <= framed.size() &&
                framed.size() - output.size() <= keyframe_at.value_or(framed.size()));
  MIXCAST_CHECK(std::equal(output.begin(), output.end(), framed.end() - std::ssize(output)));
  return 0;
}
