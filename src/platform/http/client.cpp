#include "platform/http/client.h"

#include <utility>  // Boost 1.81's awaitable.hpp forgets it.
//
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <future>
#include <optional>
#include <thread>

namespace mixcast::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::use_awaitable;
using Task = asio::awaitable<void>;
using Question = beast::http::request<beast::http::string_body>;
using Reply = beast::http::response_parser<beast::http::string_body>;

constexpr std::size_t kMaxAnswerToPost = 8 << 20;

std::vector<std::string> ask_the_system(const std::string& name) {
  asio::io_context io;
  boost::system::error_code ignored;
  std::vector<std::string> addresses;
  for (const auto& each : asio::ip::tcp::resolver{io}.resolve(name, "", ignored))
    addresses.push_back(each.endpoint().address().to_string());
  return addresses;
}

// A host's last known addresses. It looks them up on a thread that nobody waits for, since a name server that
// has fallen silent takes many seconds to fail.
class HostAddresses {
 public:
  HostAddresses(std::string name, Client::Lookup lookup)
      : name_(std::move(name)), lookup_(std::move(lookup)) {
    boost::system::error_code is_name;
    asio::ip::make_address(name_, is_name);
    is_name ? look_up() : known_.push_back(name_);
  }

  // It waits only if none is known. Each call begins a lookup for the next.
  const std::vector<std::string>& get(Duration patience) {
    if (!answer_.valid() || answer_.wait_for(known_.empty() ? patience : 0s) != std::future_status::ready)
      return known_;
    if (auto found = answer_.get(); !found.empty()) known_ = std::move(found);
    look_up();
    return known_;
  }

 private:
  void look_up() {
    std::packaged_task task{lookup_};
    answer_ = task.get_future();
    std::thread{std::move(task), name_}.detach();
  }

  std::string name_;
  Client::Lookup lookup_;
  std::vector<std::string> known_;
  std::future<std::vector<std::string>> answer_;
};

std::string host_in(const std::string& authority) {
  const std::size_t colon = authority.rfind(':');
  return authority.starts_with('[') ? authority.substr(1, colon - 2) : authority.substr(0, colon);
}

}  // namespace

class Client::Connection {
 public:
  Connection(std::string authority, bool secure, const ClientTls& tls, Lookup lookup)
      : authority_(std::move(authority)),
        addresses_(host_in(authority_), std::move(lookup)),
        secure_(secure) {
    tls_.set_verify_mode(tls.checks_server ? asio::ssl::verify_peer : asio::ssl::verify_none);
    if (secure_ && tls.checks_server && tls.authority.empty()) tls_.set_default_verify_paths();
    if (!tls.authority.empty()) tls_.load_verify_file(tls.authority);
    if (!tls.certificate.empty()) tls_.use_certificate_chain_file(tls.certificate);
    if (!tls.key.empty()) tls_.use_private_key_file(tls.key, asio::ssl::context::pem);
  }

  Result<Answer> exchange(Question request, std::size_t max_bytes, Duration patience,
                          const std::stop_token& stop, Progress progress = {}) {
    progress_ = std::move(progress);
    request.set(beast::http::field::host, authority_);
    request.prepare_payload();
    Reply response;
    response.body_limit(max_bytes);
    std::exception_ptr failure;
    asio::co_spawn(io_, converse(request, response, patience),
                   [&](std::exception_ptr thrown) { failure = thrown; });
    const auto hang_up = [this] {
      if (stream_) stream_->next_layer().close();
    };
    const std::stop_callback on_stop{stop, [&] { asio::post(io_, hang_up); }};
    io_.restart();
    io_.run();
    if (failure || !response.keep_alive()) stream_.reset();
    try {
      if (failure) std::rethrow_exception(failure);
    } catch (const boost::system::system_error& error) {
      return fail("{}", error.code().message());
    }
    return Answer{static_cast<int>(response.get().result_int()), std::move(response.get().body())};
  }

 private:
  Task converse(const Question& request, Reply& response, Duration patience) {
    const bool fresh = !stream_;
    if (fresh) stream_.emplace(io_, tls_);
    stream_->next_layer().expires_after(patience);
    if (fresh) co_await connect(patience);
    if (secure_) {
      co_await ask(*stream_, request, response, patience);
    } else {
      co_await ask(stream_->next_layer(), request, response, patience);
    }
  }

  Task ask(auto& stream, const Question& request, Reply& response, Duration patience) {
    beast::flat_buffer buffer;
    buffer.reserve(65'536);  // Otherwise it reads 512 bytes at a time.
    co_await beast::http::async_write(stream, request, use_awaitable);
    while (!response.is_done()) {
      co_await beast::http::async_read_some(stream, buffer, response, use_awaitable);
      if (!progress_ || response.get().result_int() != 200 || !response.content_length()) continue;
      stream_->next_layer().expires_after(patience);
      progress_(response.get().body(), *response.content_length());
    }
  }

  Task connect(Duration patience) {
    const std::string host = host_in(authority_);
    const auto port = static_cast<std::uint16_t>(std::atoi(&authority_[authority_.rfind(':') + 1]));
    std::vector<asio::ip::tcp::endpoint> found;
    for (const std::string& each : addresses_.get(patience / 2))
      found.emplace_back(asio::ip::make_address(each), port);
    if (found.empty()) throw boost::system::system_error{asio::error::host_not_found};
    co_await stream_->next_layer().async_connect(found, use_awaitable);
    stream_->next_layer().socket().set_option(asio::ip::tcp::no_delay{true});
    if (!secure_) co_return;
    SSL_set_tlsext_host_name(stream_->native_handle(), host.c_str());
    stream_->set_verify_callback(asio::ssl::host_name_verification{host});
    co_await stream_->async_handshake(asio::ssl::stream_base::client, use_awaitable);
  }

  std::string authority_;
  HostAddresses addresses_;
  bool secure_;
  Progress progress_;
  asio::io_context io_;
  asio::ssl::context tls_{asio::ssl::context::tls_client};
  std::optional<beast::ssl_stream<beast::tcp_stream>> stream_;
};

Result<Client> Client::open(const std::string& url, const ClientTls& tls, Lookup lookup) {
  const bool secure = url.starts_with("https://");
  const std::string authority = secure || url.starts_with("http://") ? url.substr(url.find("//") + 2) : "";
  if (authority.find(':') == std::string::npos || authority.find('/') != std::string::npos)
    return fail("'{}' is not like http://HOST:PORT or https://HOST:PORT", url);
  try {
    return Client{
        std::make_unique<Connection>(authority, secure, tls, lookup ? std::move(lookup) : ask_the_system)};
  } catch (const boost::system::system_error& error) {
    return fail("cannot load the certificates for {}: {}", url, error.code().message());
  }
}

Client::Client(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {}
Client::Client(Client&&) noexcept = default;
Client::~Client() = default;

Result<Client::Answer> Client::post(const std::string& path, const std::string& body,
                                    const std::string& authorization, Duration patience) {
  return post_with(authorization.empty() ? Fields{} : Fields{{"Authorization", authorization}}, path, body,
                   patience);
}

Result<Client::Answer> Client::post_with(const Fields& fields, const std::string& path,
                                         const std::string& body, Duration patience,
                                         const std::stop_token& stop) {
  Question request{beast::http::verb::post, path, 11, body};
  for (const auto& [name, value] : fields) request.set(name, value);
  return connection_->exchange(std::move(request), kMaxAnswerToPost, patience, stop);
}

Result<Client::Answer> Client::get(const std::string& path, std::size_t max_bytes, Duration patience,
                                   const std::stop_token& stop, Progress progress) {
  return connection_->exchange({beast::http::verb::get, path, 11}, max_bytes, patience, stop,
                               std::move(progress));
}

}  // namespace mixcast::http
