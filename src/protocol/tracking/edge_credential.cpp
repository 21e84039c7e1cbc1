#include "protocol/tracking/edge_credential.h"

#include "base/crypto/base64.h"

namespace mixcast::tracking {
namespace {

constexpr std::string_view kContext = "mixcast edge certificate";
constexpr std::string_view kPoolContext = "mixcast pool certificate";
constexpr std::string_view kTicketContext = "mixcast replica ticket";
constexpr std::string_view kTicketPrefix = "replica:";
constexpr std::string_view kVouchContext = "mixcast tracker key";

Bytes signed_bytes(const EdgeCertificate& certificate) {
  Bytes bytes(sizeof(Key) + 8 + certificate.name.size());
  Writer out{bytes};
  out.bytes(certificate.key);
  out.u64(certificate.expires.time_since_epoch().count());
  out.bytes(bytes_of(certificate.name));
  return bytes;
}

std::string pool_of(const std::string& replica) { return replica.substr(0, replica.find('.')); }

}  // namespace

Result<PoolCredential> PoolCredential::issue(const Crypto& crypto, const EventKey& event,
                                             const std::string& name, EventTime expires, const Seed& secret) {
  if (!check_edge_name(name) || name.size() > kMaxPoolNameBytes || pool_of(name) != name)
    return fail("a pool's name is 1 to {} letters, digits, dashes and underscores", kMaxPoolNameBytes);
  const Key key = crypto.event_key(secret).channel;
  return PoolCredential{
      name, expires, {key, crypto.sign(event, kPoolContext, signed_bytes({name, key, expires}))}, secret};
}

Result<EdgeCredential> PoolCredential::replica(const Crypto& crypto, const std::string& id,
                                               const Seed& own_secret) const {
  auto issued = EdgeCredential::issue(crypto, crypto.event_key(secret), name + "." + id, expires, own_secret);
  if (!issued || id.empty()) {
    return fail("a replica of {} is named by 1 to {} letters, digits, dots, dashes and underscores", name,
                kMaxEdgeNameBytes - name.size() - 1);
  }
  issued->certificate.pool = certificate;
  return issued;
}

std::string write_replica_ticket(const Crypto& crypto, const EdgeCredential& replica) {
  const EdgeCertificate& own = replica.certificate;
  std::array<std::uint8_t, 2 * sizeof(Key) + 3 * sizeof(Signature) + 8 + kMaxEdgeNameBytes> bytes{};
  Writer out{bytes};
  out.bytes(crypto.sign(crypto.event_key(replica.secret), kTicketContext, signed_bytes(own)));
  out.bytes(own.pool->key);
  out.bytes(own.pool->signature);
  out.bytes(own.signature);
  out.bytes(signed_bytes(own));
  return std::string{kTicketPrefix} + to_base64url(out.written());
}

std::optional<EdgeCertificate> read_replica_ticket(const Crypto& crypto, const ChannelId& channel,
                                                   std::string_view text) {
  if (!text.starts_with(kTicketPrefix)) return std::nullopt;
  const Bytes bytes = from_base64url(text.substr(kTicketPrefix.size())).value_or(Bytes{});
  Reader in{bytes};
  Signature shown{};
  EdgeCertificate own{.pool = PoolCertificate{}};
  in.copy_to(shown);
  in.copy_to(own.pool->key);
  in.copy_to(own.pool->signature);
  in.copy_to(own.signature);
  in.copy_to(own.key);
  own.expires = EventTime{Duration{in.u64()}};
  const ByteView name = in.bytes(in.remaining());
  own.name.assign(name.begin(), name.end());
  const bool is_good = in.ok() && is_authentic(crypto, channel, own) &&
                       crypto.verify(own.key, kTicketContext, signed_bytes(own), shown);
  return is_good ? std::optional{own} : std::nullopt;
}

std::vector<std::string> names_of(const EdgeCertificate& certificate) {
  if (!certificate.pool) return {certificate.name};
  return {certificate.name, pool_of(certificate.name)};
}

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
  const auto& pool = certificate.pool;
  // A pool chooses its replicas' names, which appear in logs.
  if (pool && !(check_edge_name(certificate.name) &&
                crypto.verify(channel, kPoolContext,
                              signed_bytes({pool_of(certificate.name), pool->key, certificate.expires}),
                              pool->signature)))
    return false;
  return crypto.verify(pool ? pool->key : channel, kContext, signed_bytes(certificate),
                       certificate.signature);
}

}  // namespace mixcast::tracking
