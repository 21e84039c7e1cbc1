#include "protocol/webrtc/stun.h"

#include <isa-l/crc.h>
#include <nettle/hmac.h>
#include <nettle/memops.h>

#include "base/crypto/crypto.h"
#include "protocol/webrtc/host_identity.h"
#include "protocol/webrtc/network_order.h"

namespace mixcast::rtc {
namespace {

constexpr std::uint16_t kBindingRequest = 0x0001;
constexpr std::uint16_t kBindingSuccess = 0x0101;
constexpr std::uint32_t kMagicCookie = 0x2112a442;
constexpr std::size_t kHeaderBytes = 20;

constexpr std::uint16_t kMessageIntegrity = 0x0008;
constexpr std::uint16_t kXorMappedAddress = 0x0020;
constexpr std::uint16_t kFingerprint = 0x8028;
constexpr std::uint32_t kFingerprintMask = 0x5354554e;

// Returns the message before this attribute, with a length that already counts it: what a digest covers.
ByteView begin_attribute(Writer& out, std::uint16_t type, std::size_t size) {
  const ByteSpan before = out.written();
  Writer length{before.subspan(2)};
  write_be16(length, before.size() + 4 + size - kHeaderBytes);
  write_be16(out, type);
  write_be16(out, size);
  return before;
}

void write_address(Writer& out, const Address& address) {
  const ByteView ip = ByteView{address.ip}.last(address.is_v4() ? 4 : 16);
  const ByteView mask = begin_attribute(out, kXorMappedAddress, 4 + ip.size()).subspan(4);
  write_be16(out, address.is_v4() ? 1 : 2);
  write_be16(out, address.port ^ (kMagicCookie >> 16));
  for (std::size_t i = 0; i < ip.size(); ++i) out.u8(ip[i] ^ mask[i]);
}

std::array<std::uint8_t, SHA1_DIGEST_SIZE> integrity_of(ByteView covered, std::string_view password) {
  std::array<std::uint8_t, SHA1_DIGEST_SIZE> digest;
  hmac_sha1_ctx hmac;
  hmac_sha1_set_key(&hmac, password.size(), bytes_of(password).data());
  hmac_sha1_update(&hmac, covered.size(), covered.data());
  hmac_sha1_digest(&hmac, digest.size(), digest.data());
  return digest;
}

void write_fingerprint(Writer& out) {
  const ByteView covered = begin_attribute(out, kFingerprint, 4);
  write_be32(out, crc32_gzip_refl(0, covered.data(), covered.size()) ^ kFingerprintMask);
}

}  // namespace

std::optional<BindingRequest> parse_binding_request(ByteView datagram) {
  Reader in{datagram};
  if (read_be16(in) != kBindingRequest || read_be16(in) + kHeaderBytes != datagram.size() ||
      read_be32(in) != kMagicCookie)
    return std::nullopt;
  BindingRequest request;
  in.copy_to(request.transaction);
  while (in.remaining() > 0) {
    if (read_be16(in) == kMessageIntegrity) request.is_check = true;
    in.bytes(padded(read_be16(in)));
  }
  return in.ok() ? std::optional{request} : std::nullopt;
}

bool is_signed_with(ByteView datagram, std::string_view password) {
  Reader in{datagram};
  for (in.bytes(kHeaderBytes); in.remaining() > 0;) {
    const std::size_t before = datagram.size() - in.remaining();
    const std::uint16_t type = read_be16(in);
    const ByteView value = in.bytes(padded(read_be16(in)));
    if (type != kMessageIntegrity || value.size() != SHA1_DIGEST_SIZE) continue;
    Bytes covered{datagram.begin(), datagram.begin() + before};
    Writer length{ByteSpan{covered}.subspan(2)};
    write_be16(length, datagram.size() - in.remaining() - kHeaderBytes);
    return memeql_sec(integrity_of(covered, password).data(), value.data(), value.size()) != 0;
  }
  return false;
}

Bytes binding_reply(const BindingRequest& request, const Address& asker) {
  return binding_reply(request, asker, kHostPassword);
}

Bytes binding_reply(const BindingRequest& request, const Address& asker, std::string_view password) {
  std::array<std::uint8_t, kMaxStunReply> buffer;
  Writer out{buffer};
  write_be16(out, kBindingSuccess);
  write_be16(out, 0);
  write_be32(out, kMagicCookie);
  out.bytes(request.transaction);
  write_address(out, asker);
  if (request.is_check) {
    out.bytes(integrity_of(begin_attribute(out, kMessageIntegrity, SHA1_DIGEST_SIZE), password));
    write_fingerprint(out);
  }
  return {out.written().begin(), out.written().end()};
}

}  // namespace mixcast::rtc
