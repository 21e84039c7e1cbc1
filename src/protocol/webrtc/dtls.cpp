#include "protocol/webrtc/dtls.h"

#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <utility>

#include "protocol/webrtc/host_identity.h"
#include "protocol/webrtc/network_order.h"

namespace mixcast::rtc {
namespace {

template <auto kFree>
using Freed = decltype([](auto* pointer) { kFree(pointer); });

// What every browser has (RFC 8827).
constexpr const char* kCipher = "ECDHE-ECDSA-AES128-GCM-SHA256";
// The caller chooses, and a larger curve would cost us ten times as much.
constexpr const char* kCurves = "X25519:P-256";
constexpr unsigned kFirstResendUs = 300'000;
// A hello with a post-quantum key share takes a tenth of this.
constexpr long kMaxHandshakeMessage = 16'384;
// Until the handshake ends, OpenSSL keeps whatever it cannot use yet: up to a hundred sealed records, with a
// whole read buffer for each, and ten messages at the length that they announce. This is room for two such
// records and many hellos. An honest caller's only sealed record ends the handshake.
constexpr std::size_t kHandshakeAllowance = 48'000;
constexpr std::size_t kReadBuffer = 17'000;
constexpr std::size_t kRecordHeader = Records::kHeader;

// What OpenSSL reads and writes during one call.
struct Wire {
  ByteView incoming;
  const DatagramSink* send = nullptr;
  std::array<Tag, 2> cookies{};
};

Wire& wire_of(BIO* bio) { return *static_cast<Wire*>(BIO_get_data(bio)); }

int read_datagram(BIO* bio, char* out, int room) {
  const ByteView datagram = std::exchange(wire_of(bio).incoming, {});
  const int size = std::min(room, static_cast<int>(datagram.size()));
  std::copy_n(datagram.begin(), size, out);
  if (size > 0) return size;
  BIO_set_retry_read(bio);
  return -1;
}

int write_datagram(BIO* bio, const char* bytes, int size) {
  (*wire_of(bio).send)({reinterpret_cast<const std::uint8_t*>(bytes), static_cast<std::size_t>(size)});
  return size;
}

const BIO_METHOD* wire_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "datagrams");
    BIO_meth_set_read(made, read_datagram);
    BIO_meth_set_write(made, write_datagram);
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  return method;
}

int make_cookie(SSL* ssl, unsigned char* out, unsigned* size) {
  std::ranges::copy(wire_of(SSL_get_rbio(ssl)).cookies.front(), out);
  *size = sizeof(Tag);
  return 1;
}

int check_cookie(SSL* ssl, const unsigned char* shown, unsigned size) {
  const auto is_shown = [&](const Tag& cookie) { return CRYPTO_memcmp(shown, cookie.data(), size) == 0; };
  return size == sizeof(Tag) && std::ranges::any_of(wire_of(SSL_get_rbio(ssl)).cookies, is_shown);
}

void use_host_identity(SSL_CTX* context) {
  using namespace std::string_literals;
  const std::unique_ptr<BIO, Freed<BIO_free>> pem{
      BIO_new_mem_buf(kHostCertificate.data(), kHostCertificate.size())};
  const std::unique_ptr<X509, Freed<X509_free>> certificate{
      PEM_read_bio_X509(pem.get(), nullptr, nullptr, nullptr)};
  // RFC 5915's ECPrivateKey: a version, the scalar, and the name of the curve.
  const std::string key = "\x30\x31\x02\x01\x01\x04\x20"s + std::string{kHostKey} +
                          "\xa0\x0a\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07";
  MIXCAST_CHECK(SSL_CTX_use_certificate(context, certificate.get()) == 1);
  MIXCAST_CHECK(SSL_CTX_use_PrivateKey_ASN1(EVP_PKEY_EC, context, bytes_of(key).data(), key.size()) == 1);
}

// Whether it consists of whole DTLS 1.2 records, of which the sealed ones have room for their nonce and tag.
// OpenSSL 3.0.20 ends a session on a shorter one, which anyone can forge.
bool is_well_formed(ByteView datagram) {
  constexpr std::size_t kNonceAndTag = 8 + 16;
  while (datagram.size() >= kRecordHeader) {
    const auto u16_at = [&](std::size_t at) -> std::size_t { return datagram[at] << 8 | datagram[at + 1]; };
    const std::size_t version = u16_at(1), epoch = u16_at(3), length = u16_at(11);
    if (version != DTLS1_2_VERSION || length > datagram.size() - kRecordHeader) return false;
    if (epoch > 0 && length < kNonceAndTag) return false;
    datagram = datagram.subspan(kRecordHeader + length);
  }
  return datagram.empty();
}

// The most that OpenSSL may keep of a datagram that comes before the handshake's end.
std::size_t bytes_kept_of(ByteView datagram) {
  constexpr std::size_t kBookkeeping = 256;
  const auto read_be24 = [](Reader& in) -> std::size_t {
    const std::size_t high = in.u8();
    return high << 16 | read_be16(in);
  };
  std::size_t kept = 0;
  for (Reader records{datagram}; records.ok() && records.remaining() >= kRecordHeader;) {
    const std::uint8_t type = records.u8();
    records.bytes(2);  // The version.
    const bool sealed = read_be16(records) != 0;
    records.bytes(6);  // The sequence number.
    Reader fragments{records.bytes(read_be16(records))};
    if (sealed) kept += kReadBuffer;
    while (!sealed && type == SSL3_RT_HANDSHAKE && fragments.ok() && fragments.remaining() > 0) {
      fragments.u8();  // The message's type.
      kept += kBookkeeping + read_be24(fragments);
      fragments.bytes(5);  // Its number, and the fragment's offset.
      fragments.bytes(read_be24(fragments));
    }
  }
  return kept;
}

// RFC 5246, section 6.3.
Records::KeyBlock key_block_of(const SSL* ssl) {
  std::array<std::uint8_t, SSL_MAX_MASTER_KEY_LENGTH> master;
  std::array<std::uint8_t, 2 * SSL3_RANDOM_SIZE> randoms;
  SSL_SESSION_get_master_key(SSL_get_session(ssl), master.data(), master.size());
  SSL_get_server_random(ssl, randoms.data(), SSL3_RANDOM_SIZE);
  SSL_get_client_random(ssl, randoms.data() + SSL3_RANDOM_SIZE, SSL3_RANDOM_SIZE);
  const ByteView label = bytes_of("key expansion");

  const std::unique_ptr<EVP_PKEY_CTX, Freed<EVP_PKEY_CTX_free>> prf{
      EVP_PKEY_CTX_new_id(EVP_PKEY_TLS1_PRF, nullptr)};
  Records::KeyBlock keys;
  std::size_t size = keys.size();
  MIXCAST_CHECK(
      EVP_PKEY_derive_init(prf.get()) == 1 && EVP_PKEY_CTX_set_tls1_prf_md(prf.get(), EVP_sha256()) == 1 &&
      EVP_PKEY_CTX_set1_tls1_prf_secret(prf.get(), master.data(), master.size()) == 1 &&
      EVP_PKEY_CTX_add1_tls1_prf_seed(prf.get(), label.data(), static_cast<int>(label.size())) == 1 &&
      EVP_PKEY_CTX_add1_tls1_prf_seed(prf.get(), randoms.data(), randoms.size()) == 1 &&
      EVP_PKEY_derive(prf.get(), keys.data(), &size) == 1);
  if (SSL_is_server(ssl) == 0) {
    std::rotate(keys.begin(), keys.begin() + 16, keys.begin() + 32);
    std::rotate(keys.begin() + 32, keys.begin() + 36, keys.end());
  }
  return keys;
}

}  // namespace

struct DtlsSession::State {
  explicit State(SSL_CTX* context) : ssl(SSL_new(context)) {
    BIO* bio = BIO_new(wire_method());
    MIXCAST_CHECK(ssl != nullptr && bio != nullptr);
    BIO_set_data(bio, &wire);
    SSL_set_bio(ssl.get(), bio, bio);
    SSL_set_mtu(ssl.get(), 1200);
    DTLS_set_timer_cb(ssl.get(),
                      [](SSL*, unsigned last_us) { return std::max(2 * last_us, kFirstResendUs); });
  }

  Wire wire;
  std::unique_ptr<SSL, Freed<SSL_free>> ssl;
  std::size_t allowance = kHandshakeAllowance;
};

DtlsSession DtlsSession::call() {
  static SSL_CTX* const context = SSL_CTX_new(DTLS_client_method());
  auto state = std::make_unique<State>(context);
  SSL_set_options(state->ssl.get(), SSL_OP_NO_QUERY_MTU);
  SSL_set_connect_state(state->ssl.get());
  return DtlsSession{std::move(state)};
}

DtlsSession::DtlsSession(std::unique_ptr<State> state) : state_(std::move(state)) {}
DtlsSession::DtlsSession(DtlsSession&&) noexcept = default;
DtlsSession& DtlsSession::operator=(DtlsSession&&) noexcept = default;
DtlsSession::~DtlsSession() = default;

void DtlsSession::receive(ByteView datagram, const DatagramSink& send,
                          const std::function<void(ByteSpan)>& deliver) {
  if (ended_ || (established() && !is_well_formed(datagram))) return;
  if (!established()) return advance_handshake(datagram, send);
  std::array<std::uint8_t, kMaxDatagram> buffer;
  for (ByteView rest = datagram; !rest.empty() && !ended_;) {
    const ByteView record = rest.first(kRecordHeader + (rest[11] << 8 | rest[12]));
    rest = rest.subspan(record.size());
    const auto plaintext = records_->open(record, buffer);
    if (!plaintext) continue;
    // OpenSSL sees nothing else: a second handshake could make it keep all that the allowance has kept out.
    if (record[0] == SSL3_RT_HANDSHAKE && !plaintext->empty() && plaintext->front() == SSL3_MT_FINISHED) {
      if (state_) advance_handshake(record, send);
      continue;
    }
    state_.reset();
    ended_ = record[0] != Records::kApplicationData;  // A browser sends an alert only to close.
    if (!ended_) deliver(*plaintext);
  }
}

// Once the handshake has ended, it only repeats our last flight for a caller that repeats its Finished.
void DtlsSession::advance_handshake(ByteView datagram, const DatagramSink& send) {
  const std::size_t kept = established() ? 0 : bytes_kept_of(datagram);
  if (kept > state_->allowance) return;
  state_->allowance -= kept;
  SSL* const ssl = state_->ssl.get();
  state_->wire.incoming = datagram;
  state_->wire.send = &send;
  std::uint8_t early_data = 0;  // No honest caller sends any before it has our last flight.
  ended_ = SSL_get_error(ssl, SSL_read(ssl, &early_data, 1)) != SSL_ERROR_WANT_READ;
  state_->wire.incoming = {};
  if (!established() && SSL_is_init_finished(ssl) != 0) records_.emplace(key_block_of(ssl));
  // What is left in the thread's queue would be taken for the next session's failure.
  if (ERR_peek_error() != 0) ERR_clear_error();
}

bool DtlsSession::may_come_next(ByteView datagram) const {
  return records_ && records_->is_just_ahead(datagram);
}

bool DtlsSession::is_authentic(ByteView datagram) const {
  if (!records_ || !is_well_formed(datagram)) return false;
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const ByteView record = datagram.first(kRecordHeader + (datagram[11] << 8 | datagram[12]));
  return Records{*records_}.open(record, buffer).has_value();
}

void DtlsSession::write(ByteView plaintext, const DatagramSink& send) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  if (const std::size_t size = seal(plaintext, buffer); size > 0) send(ByteView{buffer}.first(size));
}

std::size_t DtlsSession::seal(ByteView plaintext, ByteSpan buffer) {
  return !ended_ && established() ? records_->seal(plaintext, buffer).size() : 0;
}

void DtlsSession::resend(const DatagramSink& send) {
  if (established()) return;
  state_->wire.send = &send;
  ended_ = ended_ || DTLSv1_handle_timeout(state_->ssl.get()) < 0;
  ERR_clear_error();
}

struct DtlsListener::Context {
  std::unique_ptr<SSL_CTX, Freed<SSL_CTX_free>> ssl{SSL_CTX_new(DTLS_server_method())};
  std::unique_ptr<BIO_ADDR, Freed<BIO_ADDR_free>> unused_address{BIO_ADDR_new()};
};

DtlsListener::DtlsListener() : context_(std::make_unique<Context>()) {
  SSL_CTX* context = context_->ssl.get();
  MIXCAST_CHECK(context != nullptr && SSL_CTX_set_cipher_list(context, kCipher) == 1);
  MIXCAST_CHECK(SSL_CTX_set1_groups_list(context, kCurves) == 1);
  SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_max_cert_list(context, kMaxHandshakeMessage);
  SSL_CTX_set_max_send_fragment(context, kMaxDatagram);  // It sizes each session's buffer.
  SSL_CTX_set_cookie_generate_cb(context, make_cookie);
  SSL_CTX_set_cookie_verify_cb(context, check_cookie);
  use_host_identity(context);
}

DtlsListener::~DtlsListener() = default;

std::optional<DtlsSession> DtlsListener::listen(ByteView hello, const std::array<Tag, 2>& cookies,
                                                const DatagramSink& send) {
  if (!waiting_) waiting_ = std::make_unique<DtlsSession::State>(context_->ssl.get());
  waiting_->wire = {.incoming = hello, .send = &send, .cookies = cookies};
  const int outcome = DTLSv1_listen(waiting_->ssl.get(), context_->unused_address.get());
  ERR_clear_error();
  if (outcome < 0) waiting_.reset();
  if (outcome <= 0) return std::nullopt;
  return DtlsSession{std::move(waiting_)};
}

}  // namespace mixcast::rtc
