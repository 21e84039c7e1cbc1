// Whatever MPEG-TS an encoder sends, adding parameter sets loses no packet and tears none.
#include "origin/ingest/parameter_set_repeater.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using mixcast::kTsPacketBytes;
  mixcast::ingest::ParameterSetRepeater repeater;
  size -= size % kTsPacketBytes;
  std::size_t passed = repeater.pass({data, size}).size();
  passed += repeater.flush().size();
  MIXCAST_CHECK(passed >= size && passed % kTsPacketBytes == 0);
  return 0;
}
