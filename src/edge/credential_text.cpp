#include "edge/credential_text.h"

#include <unistd.h>

#include "base/crypto/base64.h"
#include "platform/os/system.h"

namespace mixcast {
namespace {

constexpr std::string_view kPrefix = "mixcast-edge:";
constexpr std::string_view kPoolPrefix = "mixcast-pool:";

std::string write(std::string_view prefix, const tracking::EdgeCredential& credential) {
  std::array<std::uint8_t, sizeof(Seed) + 8 + sizeof(Signature) + sizeof(tracking::PoolCertificate)> bytes{};
  Writer out{bytes};
  out.bytes(credential.secret);
  out.u64(credential.certificate.expires.time_since_epoch().count());
  out.bytes(credential.certificate.signature);
  if (const auto& pool = credential.certificate.pool) {
    out.bytes(pool->key);
    out.bytes(pool->signature);
  }
  return fmt::format("{}{}:{}\n", prefix, credential.certificate.name, to_base64url(out.written()));
}

Result<tracking::EdgeCredential> parse(std::string_view prefix, std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \r\n") + 1);
  const std::size_t colon = text.find(':', prefix.size());
  const Bytes bytes = from_base64url(text.substr(colon + 1)).value_or(Bytes{});
  tracking::EdgeCredential credential;
  tracking::EdgeCertificate& certificate = credential.certificate;
  Reader in{bytes};
  in.copy_to(credential.secret);
  certificate.expires = EventTime{Duration{in.u64()}};
  in.copy_to(certificate.signature);
  if (in.remaining() > 0) {
    in.copy_to(certificate.pool.emplace().key);
    in.copy_to(certificate.pool->signature);
  }
  if (!text.starts_with(prefix) || colon == std::string_view::npos || !in.ok() || in.remaining() > 0)
    return fail("this is not a credential from `mixcast edge-credential`");
  certificate.name = text.substr(prefix.size(), colon - prefix.size());
  certificate.key = real_crypto().event_key(credential.secret).channel;
  return credential;
}

// An orchestrator's names differ at their ends.
std::string end_of_host_name(std::size_t most_bytes) {
  std::array<char, 256> buffer{};
  gethostname(buffer.data(), buffer.size() - 1);
  std::string name = buffer.data();
  if (name.size() > most_bytes) name = name.substr(0, name.find('.'));
  return name.substr(name.size() - std::min(name.size(), most_bytes));
}

}  // namespace

std::string write_credential(const tracking::EdgeCredential& credential) {
  return write(kPrefix, credential);
}

std::string write_credential(const tracking::PoolCredential& credential) {
  return write(kPoolPrefix, {{credential.name, {}, credential.expires, credential.certificate.signature},
                             credential.secret});
}

Result<tracking::EdgeCredential> read_credential(const ChannelId& channel, std::string_view text) {
  if (is_pool_credential(text)) return fail("a pool's credential is only for edges");
  auto credential = parse(kPrefix, text);
  if (credential && !is_authentic(real_crypto(), channel, credential->certificate))
    return fail("the credential is for another event than the link, or has been altered");
  return credential;
}

bool is_pool_credential(std::string_view text) { return text.starts_with(kPoolPrefix); }

Result<std::string> make_replica(std::string_view pool_text, std::string id) {
  const auto parsed = parse(kPoolPrefix, pool_text);
  if (!parsed || parsed->certificate.name.size() > tracking::kMaxPoolNameBytes)
    return fail("this is not a credential from `mixcast edge-credential --pool`");
  const tracking::EdgeCertificate& own = parsed->certificate;
  if (id.empty()) id = end_of_host_name(tracking::kMaxEdgeNameBytes - own.name.size() - 1);
  return tracking::PoolCredential{own.name, own.expires, {own.key, own.signature}, parsed->secret}
      .replica(real_crypto(), id, fresh_seed())
      .map([](const tracking::EdgeCredential& replica) { return write_credential(replica); });
}

}  // namespace mixcast
