#include "platform/http/tls_transport.h"

#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "platform/http/tls_records.h"

namespace mixcast::http {
namespace {

struct HandshakeClock {
  Instant entered = kNever;
  Duration total{};
};

HandshakeClock& handshake_clock() {
  thread_local HandshakeClock clock;
  return clock;
}

// OpenSSL tells of each step of a handshake, and of each return from it.
void time_handshake(const SSL* /*connection*/, int where, int /*outcome*/) {
  if ((where & (SSL_CB_HANDSHAKE_START | SSL_ST_ACCEPT)) == 0) return;
  HandshakeClock& clock = handshake_clock();
  const Instant now = steady_now();
  clock.entered = std::min(clock.entered, now);
  if ((where & SSL_CB_EXIT) != 0) clock.total += now - std::exchange(clock.entered, kNever);
}

// Where OpenSSL's writing stands, as far as its callbacks tell.
struct Writing {
  Bytes secret;  // Empty unless it is TLS 1.3's first for application data.
  std::uint64_t records = 0;

  static int index() {
    static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
    return index;
  }

  static void note_secret(const SSL* tls, const char* text) {
    auto* own = static_cast<Writing*>(SSL_get_ex_data(tls, index()));
    const std::string_view line = text;
    if (own == nullptr || !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    std::size_t size = 0;
    own->secret.resize(EVP_MAX_MD_SIZE);
    OPENSSL_hexstr2buf_ex(own->secret.data(), own->secret.size(), &size, text + line.rfind(' ') + 1, '\0');
    own->secret.resize(size);
    own->records = 0;
  }

  static void note_message(int writes, int /*version*/, int type, const void* bytes, std::size_t size,
                           SSL* /*tls*/, void* writing) {
    auto& own = *static_cast<Writing*>(writing);
    if (writes != 0 && type == SSL3_RT_HEADER) ++own.records;
    if (type == SSL3_RT_HANDSHAKE && size > 0 &&
        *static_cast<const std::uint8_t*>(bytes) == SSL3_MT_KEY_UPDATE)
      own.secret.clear();
  }
};

class TlsTransport final : public Transport {
 public:
  TlsTransport(tcp::socket& socket, std::shared_ptr<asio::ssl::context> context)
      : socket_(socket), context_(std::move(context)) {}

  // Until then a caller has no buffers.
  void handshake(Done done) override {
    SSL* tls = stream_.emplace(socket_, *context_).native_handle();
    SSL_set_ex_data(tls, Writing::index(), &writing_);
    SSL_set_msg_callback(tls, Writing::note_message);
    SSL_set_msg_callback_arg(tls, &writing_);
    stream_->async_handshake(asio::ssl::stream_base::server,
                             [done = std::move(done)](boost::system::error_code error) { done(error, 0); });
  }
  void read_some(asio::mutable_buffer buffer, Done done) override {
    stream_->async_read_some(buffer, std::move(done));
  }
  void write_all(asio::const_buffer bytes, Done done) override {
    asio::async_write(*stream_, bytes, std::move(done));
  }

  std::optional<std::size_t> seal(std::span<const ByteView> parts, ByteSpan wire) override {
    if (!std::exchange(only_seals_, true)) take_over();
    return records_ ? records_->seal(parts, wire) : seal_by_openssl(parts, wire);
  }

 private:
  void take_over() {
    SSL* tls = stream_->native_handle();
    if (!writing_.secret.empty() &&
        SSL_SESSION_get_max_fragment_length(SSL_get_session(tls)) == TLSEXT_max_fragment_length_DISABLED) {
      records_ = TlsRecords::resume(SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(tls)), writing_.secret,
                                    writing_.records);
    }
    // With OpenSSL's state gone, no nonce can be used twice.
    records_ ? stream_.reset() : SSL_set0_wbio(tls, BIO_new(BIO_s_mem()));
  }

  std::optional<std::size_t> seal_by_openssl(std::span<const ByteView> parts, ByteSpan wire) {
    SSL* tls = stream_->native_handle();
    std::uint8_t* end = wire.data();
    for (const ByteView part : parts) end = std::ranges::copy(part, end).out;
    std::size_t done = 0;
    for (ByteView rest{wire.data(), end}; !rest.empty(); rest = rest.subspan(done)) {
      if (SSL_write_ex(tls, rest.data(), rest.size(), &done) != 1) return ERR_clear_error(), std::nullopt;
    }
    return BIO_read_ex(SSL_get_wbio(tls), wire.data(), wire.size(), &done) == 1 ? done : 0;
  }

  tcp::socket& socket_;
  std::shared_ptr<asio::ssl::context> context_;
  Writing writing_;
  std::optional<asio::ssl::stream<tcp::socket&>> stream_;
  std::optional<TlsRecords> records_;
  bool only_seals_ = false;
};

}  // namespace

std::shared_ptr<asio::ssl::context> new_context() {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX* own = context->native_handle();
  SSL_CTX_set_min_proto_version(own, TLS1_2_VERSION);
  // Otherwise a client could choose one that costs ten times as much.
  SSL_CTX_set1_groups_list(own, "X25519:P-256");
  SSL_CTX_set_num_tickets(own, 1);
  SSL_CTX_set_info_callback(own, time_handshake);
  SSL_CTX_set_keylog_callback(own, Writing::note_secret);
  return context;
}

std::unique_ptr<Transport> tls_transport(tcp::socket& socket, std::shared_ptr<asio::ssl::context> context) {
  return std::make_unique<TlsTransport>(socket, std::move(context));
}

Duration time_in_handshakes() { return handshake_clock().total; }

}  // namespace mixcast::http
