#include "origin/ingest/whip/dtls_srtp.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <srtp2/srtp.h>

#include "base/crypto/hex.h"
#include "origin/ingest/whip/rtcp.h"

namespace mixcast::ingest::whip {
namespace {

constexpr std::string_view kKeyLabel = "EXTRACTOR-dtls_srtp";
constexpr std::size_t kKeyBytes = SRTP_AES_128_KEY_LEN;
constexpr std::size_t kSaltBytes = SRTP_SALT_LEN;
constexpr long kDayS = 86'400;
constexpr int kMtu = 1200;
constexpr int kReplayWindow = 8192;  // A sender without RTX repeats a lost packet under its old number.

std::string fingerprint_of(const X509* certificate) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  return certificate != nullptr && X509_digest(certificate, EVP_sha256(), digest.data(), nullptr) == 1
             ? to_hex(digest)
             : "";
}

void use_fresh_certificate(SSL* dtls) {
  const std::shared_ptr<EVP_PKEY> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free};
  const std::shared_ptr<X509> owner{X509_new(), X509_free};
  X509* certificate = owner.get();
  X509_NAME* name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("mixcast"), -1,
                             -1, 0);
  X509_set_issuer_name(certificate, name);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kDayS);
  X509_gmtime_adj(X509_getm_notAfter(certificate), kDayS);
  MIXCAST_CHECK(X509_set_pubkey(certificate, key.get()) == 1 &&
                X509_sign(certificate, key.get(), EVP_sha256()) > 0);
  MIXCAST_CHECK(SSL_use_cert_and_key(dtls, certificate, key.get(), nullptr, 1) == 1);
}

// `keys` has the client's key, the server's, and then their salts.
std::shared_ptr<srtp_ctx_t> open_srtp(ByteView keys, bool of_server, srtp_ssrc_type_t direction) {
  static const bool kIsReady = srtp_init() == srtp_err_status_ok;
  std::array<std::uint8_t, kKeyBytes + kSaltBytes> secret{};
  copy_bytes(keys.subspan(of_server ? kKeyBytes : 0, kKeyBytes), secret);
  copy_bytes(keys.subspan(2 * kKeyBytes + (of_server ? kSaltBytes : 0), kSaltBytes),
             ByteSpan{secret}.last(kSaltBytes));
  srtp_policy_t policy{.ssrc = {direction}, .key = secret.data(), .window_size = kReplayWindow};
  srtp_crypto_policy_set_rtp_default(&policy.rtp);
  srtp_crypto_policy_set_rtcp_default(&policy.rtcp);
  srtp_t session = nullptr;
  MIXCAST_CHECK(kIsReady && srtp_create(&session, &policy) == srtp_err_status_ok);
  return {session, srtp_dealloc};
}

}  // namespace

DtlsSrtp::DtlsSrtp(const Offer& offer) : expected_fingerprint_(offer.fingerprint) {
  const std::shared_ptr<SSL_CTX> context{SSL_CTX_new(DTLS_method()), SSL_CTX_free};
  dtls_ = {SSL_new(context.get()), SSL_free};
  SSL* dtls = dtls_.get();
  use_fresh_certificate(dtls);
  // The fingerprint in the offer vouches for the certificate: see take_keys().
  SSL_set_verify(dtls, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                 [](int, X509_STORE_CTX*) { return 1; });
  SSL_set_min_proto_version(dtls, DTLS1_2_VERSION);
  SSL_set_tlsext_use_srtp(dtls, "SRTP_AES128_CM_SHA1_80");  // Every sender must have it (RFC 8827).
  SSL_set_options(dtls, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_set_bio(dtls, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_mtu(dtls, kMtu);
  offer.is_passive ? SSL_set_connect_state(dtls) : SSL_set_accept_state(dtls);
}

std::string DtlsSrtp::fingerprint() const { return fingerprint_of(SSL_get_certificate(dtls_.get())); }

Result<Bytes> DtlsSrtp::advance(ByteView datagram) {
  SSL* dtls = dtls_.get();
  ERR_clear_error();
  BIO_reset(SSL_get_rbio(dtls));
  if (!datagram.empty()) BIO_write(SSL_get_rbio(dtls), datagram.data(), static_cast<int>(datagram.size()));
  DTLSv1_handle_timeout(dtls);
  std::array<char, kMtu> unused{};
  if (SSL_get_error(dtls, SSL_read(dtls, unused.data(), kMtu)) == SSL_ERROR_SSL) {
    const char* reason = ERR_reason_error_string(ERR_get_error());
    return fail("DTLS failed: {}", reason != nullptr ? reason : "no reason is known");
  }
  const bool has_new_keys = !is_established() && SSL_is_init_finished(dtls) == 1;
  return (has_new_keys ? take_keys() : Result<>{}).map([&] { return take_output(); });
}

Result<> DtlsSrtp::take_keys() {
  SSL* dtls = dtls_.get();
  if (fingerprint_of(SSL_get0_peer_certificate(dtls)) != expected_fingerprint_)
    return fail("its certificate is not the one that its offer names");
  std::array<std::uint8_t, 2 * (kKeyBytes + kSaltBytes)> keys{};
  if (SSL_get_selected_srtp_profile(dtls) == nullptr ||
      SSL_export_keying_material(dtls, keys.data(), keys.size(), kKeyLabel.data(), kKeyLabel.size(), nullptr,
                                 0, 0) != 1)
    return fail("it lacks the SRTP profile AES128_CM_HMAC_SHA1_80");
  const bool is_server = SSL_is_server(dtls) == 1;
  incoming_ = open_srtp(keys, !is_server, ssrc_any_inbound);
  outgoing_ = open_srtp(keys, is_server, ssrc_any_outbound);
  return {};
}

bool DtlsSrtp::is_closed() const { return (SSL_get_shutdown(dtls_.get()) & SSL_RECEIVED_SHUTDOWN) != 0; }

Bytes DtlsSrtp::close() {
  SSL_shutdown(dtls_.get());
  return take_output();
}

// With so small a certificate, a whole flight fits in one datagram.
Bytes DtlsSrtp::take_output() {
  BIO* output = SSL_get_wbio(dtls_.get());
  Bytes datagram(BIO_ctrl_pending(output));
  if (!datagram.empty()) BIO_read(output, datagram.data(), static_cast<int>(datagram.size()));
  return datagram;
}

bool DtlsSrtp::decrypt(Bytes& packet) {
  int size = static_cast<int>(packet.size());
  const auto unprotect = is_rtcp(packet) ? srtp_unprotect_rtcp : srtp_unprotect;
  if (!incoming_ || unprotect(incoming_.get(), packet.data(), &size) != srtp_err_status_ok) return false;
  packet.resize(size);
  return true;
}

bool DtlsSrtp::encrypt_rtcp(Bytes& packet) {
  int size = static_cast<int>(packet.size());
  packet.resize(packet.size() + SRTP_MAX_TRAILER_LEN + 4);
  if (!outgoing_ || srtp_protect_rtcp(outgoing_.get(), packet.data(), &size) != srtp_err_status_ok)
    return false;
  packet.resize(size);
  return true;
}

}  // namespace mixcast::ingest::whip
