#include "protocol/ticket/pass.h"

#include <functional>

namespace mixcast::ticket {
namespace {

constexpr std::string_view kContext = "mixcast pass";
constexpr std::size_t kFieldBytes = sizeof(SignedPass) - sizeof(Signature);

auto signed_bytes(PeerId holder, const SignedPass& held) {
  std::array<std::uint8_t, sizeof(PeerId) + kFieldBytes> bytes;
  Writer out{bytes};
  out.u64(static_cast<std::uint64_t>(holder));
  out.bytes(ByteView{held}.first(kFieldBytes));
  return bytes;
}

}  // namespace

SignedPass sign_pass(const Crypto& crypto, const EventKey& key, PeerId holder, const Pass& pass) {
  SignedPass held{};
  Writer out{held};
  out.u64(pass.seat);
  out.u48(pass.issued.time_since_epoch() / 1ms);
  out.u48(pass.expires.time_since_epoch() / 1ms);
  out.bytes(crypto.sign(key, kContext, signed_bytes(holder, held)));
  return held;
}

bool is_authentic(const Crypto& crypto, const Key& key, PeerId holder, const SignedPass& held) {
  Signature signature;
  copy_bytes(ByteView{held}.subspan(kFieldBytes), signature);
  return crypto.verify(key, kContext, signed_bytes(holder, held), signature);
}

Pass read_pass(const SignedPass& held) {
  Reader in{held};
  return {.seat = in.u64(), .issued = EventTime{in.u48() * 1ms}, .expires = EventTime{in.u48() * 1ms}};
}

Tag mask_folder(const Crypto& crypto, const Digest& ticket, const SignedPass& held, Tag folder) {
  std::ranges::transform(folder, crypto.mac(ticket, held), folder.begin(), std::bit_xor{});
  return folder;
}

}  // namespace mixcast::ticket
