// Whatever parses as a neighbor's packet can be written, and then stays the same.
#include "base/node.h"
#include "protocol/wire/codec.h"

using namespace mixcast;

namespace {

Bytes written(const wire::Packet& packet) {
  Bytes bytes(2 * kMaxDatagram);
  Writer writer{bytes};
  writer.u16(packet.stamp);
  for (const wire::Message& message : packet.messages) write(writer, message);
  bytes.resize(writer.size());
  return bytes;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  wire::Packet packet;
  if (size > kMaxDatagram || !parse({data, size}, packet)) return 0;
  const Bytes canonical = written(packet);
  wire::Packet again;
  MIXCAST_CHECK(parse(canonical, again) && written(again) == canonical);
  return 0;
}
