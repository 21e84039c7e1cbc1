// Whatever is done to a ladder, the splitter hands on every segment, in order, with versions of whole
// packets.
#include <fuzzer/FuzzedDataProvider.h>

#include "media/ladder_splitter.h"
#include "media/ts_packing.h"
#include "protocol/mesh/ladder/piece_note.h"
#include "protocol/mesh/segments/piece.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  MIXCAST_CHECK(PieceIndex::read({data, size}).versions.size() <= size);
  const Bytes media(data, data + std::min<std::size_t>(size, UINT16_MAX));
  MIXCAST_CHECK(unpack_ts(pack_ts(media)) == media);
  std::ignore = unpack_ts(media);
  if (const auto note = PieceNote::decode({data, size}))
    MIXCAST_CHECK(note->encode() == Bytes(data, data + size));
  FuzzedDataProvider input{data, size};
  LadderSplitter splitter{{}};
  SegmentId added = 0;
  while (input.remaining_bytes() > kTsPacketBytes) {
    const bool keyframe = input.ConsumeBool();
    splitter.add(
        Instant{added * 10ms},
        {.id = added + 1, .keyframe = keyframe, .media = input.ConsumeBytes<std::uint8_t>(kTsPacketBytes)});
    ++added;
  }
  for (SegmentId id = 1; id <= added; ++id) {
    const auto split = splitter.poll(kNever);
    MIXCAST_CHECK(split && split->segment.id == id);
    for (const Version& version : split->versions) MIXCAST_CHECK(version.size % kTsPacketBytes == 0);
  }
  return 0;
}
