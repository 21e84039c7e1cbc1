#include "protocol/tracking/receipt.h"

namespace mixcast {
namespace {

std::string_view context_of(Signed what) { return what == Signed::kSegment ? "segment" : "end"; }

auto signed_bytes(const Receipt& receipt) {
  std::array<std::uint8_t, 6 + 8 + sizeof(Digest)> bytes;
  Writer out{bytes};
  out.u48(receipt.number);
  out.u64(receipt.born.time_since_epoch().count());
  out.bytes(receipt.content);
  return bytes;
}

}  // namespace

Signature sign_receipt(const Crypto& crypto, const EventKey& key, const Receipt& receipt, Signed what) {
  return crypto.sign(key, context_of(what), signed_bytes(receipt));
}

bool is_authentic(const Crypto& crypto, const ChannelId& channel, const Receipt& receipt, Signed what) {
  return crypto.verify(channel, context_of(what), signed_bytes(receipt), receipt.signature);
}

}  // namespace mixcast
