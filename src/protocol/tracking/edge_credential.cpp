#include "protocol/tracking/edge_credential.h"

namespace mixcast::tracking {
namespace {

constexpr std::string_view kContext = "mixcast edge certificate";
constexpr std::string_view kVouchContext = "mixcast tracker key";

Bytes signed_bytes(const EdgeCertificate& certificate) {
  Bytes bytes(sizeof(Key) + 8 + certificate.name.size());
  Writer out{bytes};
  out.bytes(certificate.key);
  out.u64(certificate.expires.time_since_epoch().count());
  out.bytes(bytes_of(certificate.name));
  return bytes;
}

}  // namespace

Result<EdgeCredential> EdgeCredential::issue(const Crypto& crypto, const EventKey& event,
                                             const std::string& name, EventTime expires, const Seed& secret) {
  return check_edge_name(name).map([&] {
    EdgeCertificate certificate{name, crypto.event_key(secret).channel, expires};
    certificate.signature = crypto.sign(event, kContext, signed_bytes(certificate));
    return EdgeCredential{certificate, secret};
  });
}

Vouch vouch_for(const Crypto& crypto, const EdgeCredential& credential, const Key& key) {
  return {credential.certificate, crypto.sign(crypto.event_key(credential.secret), kVouchContext, key)};
}

bool is_authentic(const Crypto& crypto, const ChannelId& channel, const Vouch& vouch, const Key& key) {
  return is_authentic(crypto, channel, vouch.certificate) &&
         crypto.verify(vouch.certificate.key, kVouchContext, key, vouch.signature);
}

Result<> check_edge_name(std::string_view name) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_";
  if (!name.empty() && name.size() <= kMaxEdgeNameBytes &&
      name.find_first_not_of(kAllowed) == std::string_view::npos)
    return {};
  return fail("an edge's name is 1 to {} letters, digits, dots, dashes and underscores", kMaxEdgeNameBytes);
}

std::uint64_t tag_of_edge(const Crypto& crypto, std::string_view name) {
  const Digest digest = crypto.hash(bytes_of(name), {});
  return Reader{digest}.u64();
}

bool is_authentic(const Crypto& crypto, const ChannelId& channel, const EdgeCertificate& certificate) {
  return crypto.verify(channel, kContext, signed_bytes(certificate), certificate.signature);
}

}  // namespace mixcast::tracking
