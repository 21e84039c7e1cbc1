// Whatever decodes as a tracker message can be encoded, and then stays the same.
#include "protocol/tracking/messages.h"

using namespace mixcast;
using namespace mixcast::tracking;

namespace {

constexpr ChannelId kChannel{};

Bytes encoded(const Message& message) {
  Bytes bytes(kMaxDatagram);
  bytes.resize(encode(kChannel, message, bytes));
  return bytes;
}

void check(ByteView datagram) {
  const auto message = decode(kChannel, datagram);
  if (!message) return;
  const Bytes canonical = encoded(*message);
  MIXCAST_CHECK(encoded(decode(kChannel, canonical).value()) == canonical);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Bytes datagram(data, data + size);
  check(datagram);
  datagram.resize(kPaddedBytes);  // Some messages are only good at this length.
  check(datagram);
  return 0;
}
