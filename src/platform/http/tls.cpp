#include "platform/http/tls.h"

#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

namespace mixcast::http {
namespace {

class TlsTransport final : public Transport {
 public:
  TlsTransport(tcp::socket& socket, asio::ssl::context& context) : stream_(socket, context) {}

  void handshake(Done done) override {
    stream_.async_handshake(asio::ssl::stream_base::server,
                            [done = std::move(done)](boost::system::error_code error) { done(error, 0); });
  }
  void read_some(asio::mutable_buffer buffer, Done done) override {
    stream_.async_read_some(buffer, std::move(done));
  }
  void write_all(asio::const_buffer bytes, Done done) override {
    asio::async_write(stream_, bytes, std::move(done));
  }

 private:
  asio::ssl::stream<tcp::socket&> stream_;
};

}  // namespace

Result<Connection::MakeTransport> transport_for(const std::optional<Certificate>& certificate) try {
  if (!certificate) return Connection::MakeTransport{plain_transport};
  const auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->use_certificate_chain_file(certificate->chain);
  context->use_private_key_file(certificate->key, asio::ssl::context::pem);
  return Connection::MakeTransport{
      [context](tcp::socket& socket) { return std::make_unique<TlsTransport>(socket, *context); }};
} catch (const boost::system::system_error& error) {
  return fail("cannot use the certificate {} with the key {}: {}", certificate->chain, certificate->key,
              error.code().message());
}

Result<> check_certificate(const std::optional<Certificate>& certificate) {
  return transport_for(certificate).map([](const auto&) {});
}

}  // namespace mixcast::http
