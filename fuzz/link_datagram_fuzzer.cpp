// Whatever parses as a handshake or a probe is written back byte for byte.
#include "base/node.h"
#include "protocol/link/datagrams.h"

using namespace mixcast;
using namespace mixcast::linking;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input{data, size};
  std::array<std::uint8_t, kMaxHandshakeBytes> buffer;
  if (const auto handshake = parse_handshake(input)) {
    Writer writer{buffer};
    write_handshake(writer, *handshake);
    MIXCAST_CHECK(std::ranges::equal(writer.written(), input));
    MIXCAST_CHECK(!parse_header(input) && !is_tracker_datagram(input));
  }
  if (const auto probe = parse_probe(input)) {
    Writer writer{buffer};
    write_probe(writer, *probe);
    MIXCAST_CHECK(std::ranges::equal(writer.written(), input));
  }
  return 0;
}
