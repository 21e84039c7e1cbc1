#include "protocol/ticket/pass.h"

#include <functional>

namespace mixcast::ticket {
namespace {

constexpr std::string_view kContext = "mixcast pass";
constexpr std::string_view kKeyContext = "mixcast pass key";

ByteView fields_of(ByteView held) { return held.first(held.size() - sizeof(Signature)); }

Signature signature_of(ByteView held) {
  Signature signature;
  copy_bytes(held.last(sizeof(Signature)), signature);
  return signature;
}

auto signed_bytes(PeerId holder, const BarePass& held) {
  std::array<std::uint8_t, sizeof(PeerId) + sizeof(BarePass) - sizeof(Signature)> bytes;
  Writer out{bytes};
  out.u64(static_cast<std::uint64_t>(holder));
  out.bytes(fields_of(held));
  return bytes;
}

}  // namespace

Certificate certify(const Crypto& crypto, const EventKey& root, const PassKey& key) {
  Certificate held{};
  Writer out{held};
  out.bytes(key.key);
  out.u48(key.since.time_since_epoch() / 1ms);
  out.u48(key.follows.time_since_epoch() / 1ms);
  out.bytes(crypto.sign(root, kKeyContext, fields_of(held)));
  return held;
}

SignedPass sign_pass(const Crypto& crypto, const Signer& signer, PeerId holder, const Pass& pass) {
  SignedPass held{.certificate = signer.certificate};
  Writer out{held.bare};
  out.u64(pass.seat);
  out.u48(pass.issued.time_since_epoch() / 1ms);
  out.u48(pass.expires.time_since_epoch() / 1ms);
  out.bytes(crypto.sign(signer.key, kContext, signed_bytes(holder, held.bare)));
  return held;
}

bool is_authentic(const Crypto& crypto, const Key& root, const Certificate& held) {
  return crypto.verify(root, kKeyContext, fields_of(held), signature_of(held));
}

bool is_authentic(const Crypto& crypto, const PassKey& key, PeerId holder, const BarePass& held) {
  return crypto.verify(key.key, kContext, signed_bytes(holder, held), signature_of(held));
}

bool is_authentic(const Crypto& crypto, const Key& root, PeerId holder, const SignedPass& held) {
  return is_authentic(crypto, root, held.certificate) &&
         is_authentic(crypto, read_key(held.certificate), holder, held.bare);
}

PassKey read_key(const Certificate& held) {
  Reader in{held};
  PassKey key;
  in.copy_to(key.key);
  key.since = EventTime{in.u48() * 1ms};
  key.follows = EventTime{in.u48() * 1ms};
  return key;
}

Pass read_pass(const BarePass& held) {
  Reader in{held};
  return {.seat = in.u64(), .issued = EventTime{in.u48() * 1ms}, .expires = EventTime{in.u48() * 1ms}};
}

Tag mask_folder(const Crypto& crypto, const Digest& ticket, const SignedPass& held, Tag folder) {
  std::ranges::transform(folder, crypto.mac(ticket, held.bare), folder.begin(), std::bit_xor{});
  return folder;
}

}  // namespace mixcast::ticket
