#include "lab/client/https_client.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "lab/client/response_reader.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::lab {

class HttpsClient::Connection {
 public:
  Connection(const Address& host, const Address& server)
      : server_(server), socket_(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    static SSL_CTX* const context = SSL_CTX_new(TLS_client_method());
    const SocketAddress from = to_socket_address({host.ip}, true);
    const SocketAddress to = to_socket_address(server, true);
    const int on = 1;
    setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    closed_ = ::bind(socket_.get(), &from.any, sizeof from.v4) != 0 ||
              (::connect(socket_.get(), &to.any, sizeof to.v4) != 0 && errno != EINPROGRESS);
    ssl_.reset(SSL_new(context), SSL_free);
    SSL_set1_groups_list(ssl_.get(), "X25519:P-256");  // As browsers offer them.
    SSL_set_fd(ssl_.get(), socket_.get());
    SSL_set_read_ahead(ssl_.get(), 1);
    SSL_set_connect_state(ssl_.get());
  }

  [[nodiscard]] bool is_idle_at(const Address& server) const {
    return server == server_ && !asked_ && !closed_;
  }
  [[nodiscard]] bool has_failed() const { return closed_ && !response_.is_whole(); }

  [[nodiscard]] pollfd interest() const {
    return {closed_ ? -1 : socket_.get(),
            static_cast<short>(SSL_want_read(ssl_.get()) && (unsent_.empty() || SSL_in_init(ssl_.get()) != 0)
                                   ? POLLIN
                                   : POLLOUT)};
  }

  void ask(const std::string& target) {
    unsent_ = fmt::format("GET {} HTTP/1.1\r\nHost: {}\r\nAccept-Encoding: gzip\r\n\r\n", target,
                          server_.to_string());
    asked_ = true;
  }

  void forget_response() {
    response_ = {};
    asked_ = false;
  }

  bool turn() {
    if (!closed_) exchange();
    return response_.has_message() || (asked_ && has_failed());
  }

  std::optional<Bytes> read() {
    return has_failed() && !response_.has_message() ? web::message(web::Message::kEnd) : response_.poll();
  }

 private:
  void exchange() {
    int result =
        unsent_.empty() ? 1 : SSL_write(ssl_.get(), unsent_.data(), static_cast<int>(unsent_.size()));
    if (result > 0) unsent_.clear();
    for (std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record; result > 0;) {
      result = SSL_read(ssl_.get(), record.data(), record.size());
      if (result > 0) response_.add(ByteView{record}.first(result));
    }
    const int error = SSL_get_error(ssl_.get(), result);
    closed_ = error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE;
    if (closed_) ERR_clear_error();
  }

  Address server_;
  Fd socket_;
  std::shared_ptr<SSL> ssl_;
  std::string unsent_;
  ResponseReader response_;
  bool asked_ = false;
  bool closed_ = false;
};

HttpsClient::HttpsClient(const Address& host) : host_(host) {}
HttpsClient::~HttpsClient() = default;

bool HttpsClient::turn() {
  bool has_news = false;
  for (const auto& [request, connection] : connections_) has_news = connection->turn() || has_news;
  return has_news;
}

void HttpsClient::add_interest(std::vector<pollfd>& sockets) const {
  for (const auto& [request, connection] : connections_) sockets.push_back(connection->interest());
}

void HttpsClient::preconnect(Instant /*now*/, const Address& server) { open(server); }

HttpsClient::Request HttpsClient::get(Instant /*now*/, const Address& server, std::string target) {
  const auto idle =
      std::ranges::find_if(connections_, [&](const auto& each) { return each.second->is_idle_at(server); });
  const Request request = idle != connections_.end() ? idle->first : open(server);
  connections_.at(request)->ask(target);
  return request;
}

void HttpsClient::keep(Request request) { connections_.at(request)->forget_response(); }

void HttpsClient::close(Request request) { connections_.erase(request); }

std::optional<Bytes> HttpsClient::read(Request request) { return connections_.at(request)->read(); }

bool HttpsClient::has_failed(Request request) const { return connections_.at(request)->has_failed(); }

HttpsClient::Request HttpsClient::open(const Address& server) {
  connections_[++opened_] = std::make_unique<Connection>(host_, server);
  return opened_;
}

}  // namespace mixcast::lab
