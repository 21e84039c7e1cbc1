// Any section with a true CRC is no cue, or a cue with all of its bytes.
#include <bitstream/scte/35.h>

#include "media/cue.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  AccessUnit unit{.bytes = {data, data + size}};
  if (size >= PSI_HEADER_SIZE + PSI_CRC_SIZE && size <= PSI_PRIVATE_MAX_SIZE && data[0] == SCTE35_TABLE_ID) {
    psi_set_length(unit.bytes.data(), size - PSI_HEADER_SIZE);
    psi_set_crc(unit.bytes.data());
  }
  if (const auto cue = read_cue(unit)) MIXCAST_CHECK(cue->bytes == unit.bytes);
  return 0;
}
