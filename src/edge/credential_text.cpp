#include "edge/credential_text.h"

#include "base/crypto/base64.h"

namespace mixcast {
namespace {

constexpr std::string_view kPrefix = "mixcast-edge:";
constexpr std::size_t kBinaryBytes = sizeof(Seed) + 8 + sizeof(Signature);

}  // namespace

std::string write_credential(const tracking::EdgeCredential& credential) {
  std::array<std::uint8_t, kBinaryBytes> bytes{};
  Writer out{bytes};
  out.bytes(credential.secret);
  out.u64(credential.certificate.expires.time_since_epoch().count());
  out.bytes(credential.certificate.signature);
  return fmt::format("{}{}:{}\n", kPrefix, credential.certificate.name, to_base64url(bytes));
}

Result<tracking::EdgeCredential> read_credential(const ChannelId& channel, std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \r\n") + 1);
  const std::size_t colon = text.find(':', kPrefix.size());
  const auto bytes = from_base64url(text.substr(colon + 1));
  if (!text.starts_with(kPrefix) || colon == std::string_view::npos || !bytes ||
      bytes->size() != kBinaryBytes)
    return fail("this is not a credential from `mixcast edge-credential`");

  tracking::EdgeCredential credential;
  tracking::EdgeCertificate& certificate = credential.certificate;
  certificate.name = text.substr(kPrefix.size(), colon - kPrefix.size());
  Reader in{*bytes};
  in.copy_to(credential.secret);
  certificate.expires = EventTime{Duration{in.u64()}};
  in.copy_to(certificate.signature);
  certificate.key = real_crypto().event_key(credential.secret).channel;
  if (!is_authentic(real_crypto(), channel, certificate))
    return fail("the credential is for another event than the link, or has been altered");
  return credential;
}

}  // namespace mixcast
