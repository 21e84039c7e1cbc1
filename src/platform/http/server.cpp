// Asio and Beast are slow to compile, so only this file includes them.
#include "platform/http/server.h"

#include <utility>  // Boost 1.81's awaitable.hpp forgets it.
//
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <csignal>
#include <set>
#include <thread>

#include "base/fair_share.h"
#include "platform/http/chunk_queue.h"
#include "platform/http/guard.h"

namespace mixcast::http {
namespace {

constexpr int kMaxConnections = 64;
// Half of the usual limit on open files: strangers must not take those that the archive needs.
constexpr int kMaxPublicConnections = 512;
// Each takes up to a millisecond.
constexpr double kTlsHandshakesPerSecond = 500;
constexpr std::size_t kTlsHandshakeBytes = 5000;  // With a chain of certificates.
constexpr auto kRequestLimit = 5s;
constexpr auto kResponseLimit = 20s;
// A WebSocket that is so far behind is not listened to, so its client cannot pile up answers.
constexpr std::size_t kMaxQueuedAnswers = 128;
constexpr auto kPauseAfterError = 100ms;
constexpr std::size_t kMaxSocketMessage = 2048;
// A few dozen for each of a full server's WebSockets.
constexpr double kSocketMessagesPerSecond = 20'000;
constexpr auto kPauseAfterFlood = 200ms;
constexpr auto kFarewell = 200ms;

using Header = std::pair<const char*, const char*>;

constexpr Header kPrivateHeaders[] = {
    {"Cache-Control", "no-store"},
    {"Content-Security-Policy",
     "default-src 'self'; img-src 'self' data:; media-src blob:; frame-ancestors 'none'"},
    {"Cross-Origin-Resource-Policy", "same-origin"},
    {"Referrer-Policy", "same-origin"},
    {"X-Content-Type-Options", "nosniff"},
};

// The page must be of the same version as the mesh, so it is not cached for long.
constexpr Header kPublicHeaders[] = {
    {"Access-Control-Allow-Origin", "*"},
    {"Cache-Control", "public, max-age=60"},
    {"Content-Security-Policy",
     "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src * ws: wss:; "
     "worker-src 'self' blob:; img-src 'self' data:; media-src * blob:"},
    {"Referrer-Policy", "same-origin"},
    {"X-Content-Type-Options", "nosniff"},
};

// A connection's place in its server's table, for as long as it lives.
class Place {
 public:
  using Table = FairTable<Place*>;

  // Idle connections give way to anyone, since their clients just come again. A WebSocket or a stream has a
  // viewer behind it, and gives way only to a site that holds fewer.
  static bool is_free(const Table& table, const Address& from) {
    return table.has_room_for(from) || !(*table.next_to_go())->lasting;
  }

  Place(Table& table, const Address& caller, beast::tcp_stream& connection)
      : from(caller), carrier(&connection), bell(connection.get_executor()), table_(table) {
    if (const auto evicted = table.add(from, this)) (*evicted)->hang_up();
  }
  Place(const Place&) = delete;
  ~Place() { table_.remove(this); }

  void note_use() { table_.touch(this); }
  void ring() { bell.expires_after(0s); }
  [[nodiscard]] bool is_held() { return table_.contains(this); }

  Address from;
  beast::tcp_stream* carrier;
  asio::steady_timer bell;  // Ends a wait for the uplink, or for a better answer.
  bool lasting = false;

 private:
  // It fails whatever waits on the socket. Without lingering, the kernel lets go of unsent bytes too.
  void hang_up() {
    boost::system::error_code ignored;
    carrier->socket().set_option(tcp::socket::linger{true, 0}, ignored);
    carrier->socket().shutdown(tcp::socket::shutdown_both, ignored);
    ring();
  }

  Table& table_;
};

// Has connections wait for their turns at the uplink, once it has been given a rate.
class Pacer {
 public:
  void set_rate(Rate rate) {
    if (!queue_) queue_.emplace(rate, kPageBytes);
    queue_->set_rate(rate);
  }
  // The most that one turn is for.
  [[nodiscard]] std::size_t slice() const { return queue_ ? kSliceBytes : SIZE_MAX; }

  // Until so many bytes may be sent, or the connection has given way.
  Task wait_for_turn(Place& place, std::size_t bytes) {
    if (!queue_ || !place.is_held()) co_return;
    place.bell.expires_at(asio::steady_timer::time_point::max());
    queue_->push(place.from, &place,
                 static_cast<std::int64_t>(bytes + kPacketHeaders * (1 + bytes / kPacketBytes)));
    if (!std::exchange(serving_, true)) asio::co_spawn(place.bell.get_executor(), serve(), asio::detached);
    boost::system::error_code rung;
    co_await place.bell.async_wait(asio::redirect_error(use_awaitable, rung));
    queue_->remove(&place);
  }

 private:
  static constexpr std::int64_t kPageBytes = 900'000;  // The watch page with a poster.
  static constexpr std::size_t kSliceBytes = 8192;
  static constexpr std::size_t kPacketBytes = 1400;
  static constexpr std::size_t kPacketHeaders = 72;  // Of IPv6 and TCP.

  Task serve() {
    asio::steady_timer rest{co_await asio::this_coro::executor};
    while (queue_->next_turn() != kNever) {
      if (const auto place = queue_->poll(steady_now())) {
        (*place)->ring();
        continue;
      }
      rest.expires_after(queue_->next_turn() - steady_now());
      co_await rest.async_wait(use_awaitable);
    }
    serving_ = false;
  }

  std::optional<FairQueue<Place*>> queue_;
  bool serving_ = false;
};

using BeastRequest = beast::http::request<beast::http::empty_body>;
using BeastResponse = beast::http::response<beast::http::span_body<const char>>;

// Until the socket fails, closes or gives way: one that has been shut down still yields what it had received.
// A site that has had its share of `messages` is left waiting, so that its flood stays off our thread.
Task read_messages(auto& socket, Receiver& receiver, const ChunkQueue& answers, FairRate& messages,
                   Place& place) {
  for (boost::system::error_code error; !error && place.is_held();) {
    Bytes message;
    auto buffer = asio::dynamic_buffer(message);
    co_await socket.async_read(buffer, asio::redirect_error(use_awaitable, error));
    if (!error && answers.size() < kMaxQueuedAnswers) receiver.receive(std::move(message));
    if (error || !place.is_held() || messages.take(steady_now(), place.from)) continue;
    place.bell.expires_after(kPauseAfterFlood);  // Giving way ends the pause, and so frees the socket.
    co_await place.bell.async_wait(asio::redirect_error(use_awaitable, error));
  }
}

Task serve_socket(auto& connection, const BeastRequest& request, const Response& response, FairRate& messages,
                  Place& place) {
  using namespace asio::experimental::awaitable_operators;
  beast::get_lowest_layer(connection).expires_never();
  beast::get_lowest_layer(connection).socket().set_option(tcp::socket::send_buffer_size{kSendBufferBytes});
  beast::websocket::stream<decltype(connection), false> socket{connection};
  socket.set_option(beast::websocket::stream_base::timeout{kRequestLimit, kResponseLimit, false});
  socket.read_message_max(kMaxSocketMessage);
  socket.binary(true);
  co_await socket.async_accept(request, use_awaitable);
  const auto queue = std::make_shared<ChunkQueue>(connection.get_executor());
  const std::unique_ptr<Receiver> receiver = response.socket(queue);
  co_await (read_messages(socket, *receiver, *queue, messages, place) || queue->write_messages_to(socket));
}

Address to_address(const tcp::endpoint& endpoint) {
  const asio::ip::address& ip = endpoint.address();
  return ip.is_v4() ? Address::v4(ip.to_v4().to_uint(), endpoint.port())
                    : Address{ip.to_v6().to_bytes(), endpoint.port()};
}

std::string query_of(std::string_view target) {
  const std::size_t mark = target.find('?');
  return mark == std::string_view::npos ? "" : std::string{target.substr(mark + 1)};
}

Request from_beast(const BeastRequest& request, const tcp::socket& socket) {
  return {.from = to_address(socket.remote_endpoint()),
          .method = request.method_string(),
          .path = request.target().substr(0, request.target().find('?')),
          .query = query_of(request.target()),
          .host = request["Host"],
          .origin = request["Origin"],
          .fetch_site = request["Sec-Fetch-Site"],
          .fetch_dest = request["Sec-Fetch-Dest"]};
}

// It refers to the body of `response`.
BeastResponse to_beast(const Response& response, std::span<const Header> headers, bool keep_alive) {
  const std::string_view body = response.shared_body ? response.shared_body->bytes : response.body;
  BeastResponse message{beast::http::int_to_status(response.status), 11,
                        beast::span<const char>{body.data(), body.size()}};
  message.set("Content-Type", response.type);
  if (!response.location.empty()) message.set("Location", response.location);
  if (response.gzipped) message.set("Content-Encoding", "gzip");
  for (const auto& [name, value] : headers) message.set(name, value);
  if (!response.cache.empty()) message.set("Cache-Control", response.cache);
  message.keep_alive(keep_alive && !response.stream);
  if (!response.stream) message.prepare_payload();
  return message;
}

tcp::endpoint to_endpoint(const Address& address) {
  if (address.is_v4()) return {asio::ip::address_v4{address.v4_ip()}, address.port};
  return {asio::ip::address_v6{address.ip}, address.port};
}

Result<std::optional<asio::ssl::context>> open_tls(const std::optional<Certificate>& certificate) try {
  if (!certificate) return std::optional<asio::ssl::context>{};
  asio::ssl::context tls{asio::ssl::context::tls_server};
  SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
  tls.use_certificate_chain_file(certificate->chain);
  tls.use_private_key_file(certificate->key, asio::ssl::context::pem);
  return std::optional{std::move(tls)};
} catch (const boost::system::system_error& error) {
  return fail("cannot use the certificate {} with the key {}: {}", certificate->chain, certificate->key,
              error.code().message());
}

}  // namespace

class Server::Worker {
 public:
  // Throws if it cannot listen.
  Worker(const Address& wanted, Handler handler, bool is_public, std::optional<asio::ssl::context> tls)
      : places(is_public ? kMaxPublicConnections : kMaxConnections),
        address(wanted),
        handler_(std::move(handler)),
        is_public_(is_public),
        tls_(std::move(tls)),
        acceptor_(context, to_endpoint(wanted)) {
    address.port = acceptor_.local_endpoint().port();
    asio::co_spawn(context, accept(), asio::detached);
    thread_ = std::jthread{[this] { run(); }};
  }
  ~Worker() {
    asio::post(context, [this] {
      acceptor_.close();
      context.stop();
    });
  }

  Place::Table places;  // These outlast the connections, which end with `context`.
  Pacer pacer;
  Address address;
  std::set<Place*> held;  // Their requests wait for a better answer.
  asio::io_context context;

 private:
  void run() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);  // Signals are for the main loop.
    context.run();
    context.restart();
    context.run_for(kFarewell);
  }

  Task accept() {
    while (acceptor_.is_open()) {
      boost::system::error_code error;
      tcp::endpoint caller;
      tcp::socket socket =
          co_await acceptor_.async_accept(caller, asio::redirect_error(use_awaitable, error));
      if (error && acceptor_.is_open()) co_await pause();
      if (error) continue;
      asio::co_spawn(context, greet(beast::tcp_stream{std::move(socket)}, {to_address(caller).ip}),
                     asio::detached);
    }
  }

  // An error such as "too many open files" lasts, and the client that it keeps out is still waiting.
  Task pause() {
    asio::steady_timer timer{context, kPauseAfterError};
    co_await timer.async_wait(use_awaitable);
  }

  // Any error is thrown, and closes the connection.
  Task greet(beast::tcp_stream connection, Address from) {
    if (!Place::is_free(places, from) || (tls_ && !tls_handshakes_.take(steady_now(), from))) co_return;
    Place place{places, from, connection};
    connection.socket().set_option(tcp::no_delay{true});
    // Otherwise the kernel holds megabytes for a client that does not read.
    setsockopt(connection.socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kSendBufferBytes,
               sizeof kSendBufferBytes);
    if (!tls_) co_return co_await converse(connection, place);
    co_await pacer.wait_for_turn(place, kTlsHandshakeBytes);
    connection.expires_after(kRequestLimit);
    // Not Beast's ssl_stream, whose teardown clang finds ambiguous in Boost 1.81.
    asio::ssl::stream<beast::tcp_stream> secured{std::move(connection), *tls_};
    place.carrier = &secured.next_layer();
    co_await secured.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    co_await converse(secured, place);
  }

  Task converse(auto& connection, Place& place) {
    beast::flat_buffer buffer;
    for (bool more = true; more;) {
      BeastRequest request;
      beast::get_lowest_layer(connection).expires_after(kRequestLimit);
      co_await beast::http::async_read(connection, buffer, request, use_awaitable);
      const Request asked = from_beast(request, beast::get_lowest_layer(connection).socket());
      const Response response = co_await respond_in_time(asked, place);
      place.note_use();
      place.lasting = response.socket || response.stream;
      if (response.socket) co_return co_await serve_socket(connection, request, response, messages_, place);
      BeastResponse message = to_beast(response, headers(), request.keep_alive());
      co_await write(connection, place, message);
      more = message.keep_alive();
      if (!response.stream) continue;
      const auto queue = std::make_shared<ChunkQueue>(context.get_executor());
      response.stream(queue);
      co_await queue->write_to(connection);
    }
  }

  // The client's time runs only while it is the client that we wait for.
  Task write(auto& connection, Place& place, const BeastResponse& message) {
    beast::http::response_serializer<BeastResponse::body_type> slices{message};
    slices.limit(pacer.slice());
    for (Duration left = is_public_ ? kResponseLimit : kRequestLimit; !slices.is_done();) {
      std::size_t size = 0;
      beast::error_code error;
      slices.next(error, [&](beast::error_code&, const auto& slice) { size = asio::buffer_size(slice); });
      co_await pacer.wait_for_turn(place, size);
      const Instant began = steady_now();
      beast::get_lowest_layer(connection).expires_after(left);
      co_await beast::http::async_write_some(connection, slices, use_awaitable);
      left -= steady_now() - began;
      place.note_use();
    }
  }

  // One that has given way waits no longer, or it would keep its socket beyond the table's bound.
  asio::awaitable<Response> respond_in_time(const Request& request, Place& place) {
    Response response = respond(request);
    const Instant limit = steady_now() + response.hold;
    while (response.hold > 0ms && place.is_held() && steady_now() < limit) {
      boost::system::error_code rung;
      place.bell.expires_after(limit - steady_now());
      held.insert(&place);
      co_await place.bell.async_wait(asio::redirect_error(use_awaitable, rung));
      held.erase(&place);
      response = respond(request);
    }
    co_return response;
  }

  Response respond(const Request& request) {
    if (!is_public_ && comes_from_another_site(request, address))
      return {.status = 403, .body = "not for other sites\n"};
    if (request.method != "GET" && request.method != "POST") return {.status = 405};
    return handler_(request);
  }

  [[nodiscard]] std::span<const Header> headers() const {
    if (is_public_) return kPublicHeaders;
    return kPrivateHeaders;
  }

  Handler handler_;
  bool is_public_;
  std::optional<asio::ssl::context> tls_;
  tcp::acceptor acceptor_;
  FairRate tls_handshakes_{kTlsHandshakesPerSecond};
  FairRate messages_{kSocketMessagesPerSecond, 100ms};
  std::jthread thread_;
};

Result<> check_certificate(const std::optional<Certificate>& certificate) {
  return open_tls(certificate).map([](const auto&) {});
}

Result<Server> Server::start(const Address& address, Handler handler, const ServerOptions& options) {
  auto tls = open_tls(options.certificate);
  if (!tls) return fail("{}", tls.error());
  try {
    return Server{std::make_unique<Worker>(address, std::move(handler), options.is_public, std::move(*tls))};
  } catch (const boost::system::system_error& error) {
    return fail("cannot serve HTTP on {}: {}", address.to_string(), error.code().message());
  }
}

Server::Server(std::unique_ptr<Worker> worker) : worker_(std::move(worker)) {}
Server::Server(Server&&) noexcept = default;
Server::~Server() = default;

void Server::post(std::function<void()> task) { asio::post(worker_->context, std::move(task)); }

void Server::limit_rate(Rate rate) {
  post([worker = worker_.get(), rate] { worker->pacer.set_rate(rate); });
}

void Server::ask_again() {
  post([worker = worker_.get()] {
    for (Place* place : worker->held) place->ring();
  });
}

Address Server::address() const { return worker_->address; }

}  // namespace mixcast::http
