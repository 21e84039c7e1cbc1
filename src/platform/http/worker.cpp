#include "platform/http/worker.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <cinttypes>
#include <cstdio>

#include "platform/http/chunk_queue.h"
#include "platform/http/guard.h"
#include "platform/http/tls_transport.h"
#include "platform/http/websocket.h"

namespace mixcast::http {
namespace {

// Longer than a full lobby takes, and than most clients wait.
constexpr Duration kLobbyLimit = 30s;
constexpr std::size_t kTlsHandshakeBytes = 5000;  // With a chain of certificates.
constexpr Duration kRequestLimit = 5s;
constexpr Duration kBodyLimit = 20s;
constexpr Duration kResponseLimit = 20s;
constexpr Duration kSweepPeriod = 100ms;
constexpr Duration kAwaitPeriod = 2ms;

constexpr Header kPrivateHeaders[] = {
    {"Cache-Control", "no-store"},
    {"Content-Security-Policy",
     "default-src 'self'; img-src 'self' data:; media-src blob:; frame-ancestors 'none'"},
    {"Cross-Origin-Resource-Policy", "same-origin"},
    {"Referrer-Policy", "same-origin"},
    {"X-Content-Type-Options", "nosniff"},
};

// The page must be of the same version as the mesh, so it is not cached for long. It narrows what may be
// inline to hashes, by a policy of its own, which holds on any other host too.
constexpr Header kPublicHeaders[] = {
    {"Access-Control-Allow-Origin", "*"},
    {"Cache-Control", "public, max-age=60"},
    {"Content-Security-Policy",
     "default-src 'self'; script-src 'self' 'unsafe-inline' 'wasm-unsafe-eval'; connect-src *; "
     "style-src 'self' 'unsafe-inline'; worker-src 'self' blob:; img-src * data:; media-src * blob:"},
    // For a site that is isolated to embed the page. With require-corp, the page could load no CDN's video.
    {"Cross-Origin-Embedder-Policy", "credentialless"},
    {"Cross-Origin-Resource-Policy", "cross-origin"},
    {"Referrer-Policy", "same-origin"},
    {"X-Content-Type-Options", "nosniff"},
};

Task read_more(Connection& connection, std::string& unread) {
  std::array<char, 2048> piece{};
  const std::size_t size = co_await connection.read_some(asio::buffer(piece));
  unread.append(piece.data(), size);
}

asio::awaitable<bool> read_body(Connection& connection, std::string& unread, BodyReader& body,
                                RequestHead& head) {
  constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
  connection.set_deadline(steady_now() + kBodyLimit);
  if (head.expects_continue) co_await connection.write(asio::buffer(kContinue));
  while (body.take(unread, head.request) && !body.is_done()) co_await read_more(connection, unread);
  co_return body.is_done();
}

// `unread` keeps what has come beyond it.
asio::awaitable<std::optional<RequestHead>> read_request(Connection& connection, std::string& unread,
                                                         std::size_t max_body_bytes) {
  constexpr std::string_view kEnd = "\r\n\r\n";
  connection.set_deadline(steady_now() + kRequestLimit);
  while (unread.find(kEnd) == std::string::npos) {
    if (unread.size() >= kMaxHeadBytes) co_return std::nullopt;
    co_await read_more(connection, unread);
  }
  const std::size_t size = unread.find(kEnd) + kEnd.size();
  auto head = parse_head({unread.data(), size});
  if (!head || (head->has_body && max_body_bytes == 0)) co_return std::nullopt;
  std::optional<BodyReader> body;
  if (head->has_body) body.emplace(std::string_view{unread.data(), size}, max_body_bytes);
  unread.erase(0, size);
  if (body) {
    const bool is_whole = co_await read_body(connection, unread, *body, *head);
    if (!is_whole) co_return std::nullopt;
  }
  connection.set_deadline(kNever);
  head->request.from = client_of(*head, connection.caller());
  head->request.agent = agent_of(*head, connection.caller());
  co_return head;
}

// Returns how many are ready from `offset` on.
asio::awaitable<std::size_t> wait_for_bytes(Connection& connection, const ArrivingBody& body,
                                            std::size_t offset) {
  constexpr Duration kPeriod = 5ms;
  while (body.ready <= offset) {
    if (body.failed || !connection.is_open())
      throw boost::system::system_error{asio::error::connection_aborted};
    co_await connection.sleep_until(steady_now() + kPeriod);
  }
  co_return body.ready - offset;
}

}  // namespace

Worker::Worker(Service& service, int max_connections, int max_waiting)
    : service_(service),
      places_(max_connections),
      waits_without_place_(service.is_secure && max_waiting > 0),
      lobby_(waits_without_place_ ? max_waiting : max_connections) {
  sweep();
}

void Worker::adopt(tcp::socket socket, const Address& caller) {
  const auto forget = [this](Connection* ended) {
    places_.remove(ended);
    connections_.erase(ended);
    delete ended;
  };
  std::shared_ptr<Connection> connection{new Connection{std::move(socket), caller, service_.make_transport},
                                         forget};
  connections_.insert(connection.get());
  if (waits_without_place_ || take_place(*connection))
    asio::co_spawn(context_, converse(std::move(connection)), asio::detached);
}

// Idle connections give way to anyone, since their clients just come again. A stream has a
// viewer behind it, and gives way only to a site that holds fewer.
bool Worker::take_place(Connection& connection) {
  const Address site{connection.caller().ip};
  const bool would_cut_stream = places_.is_full() && (*places_.next_to_go())->is_lasting();
  Connection* idle = would_cut_stream ? idlest(site) : nullptr;
  if (would_cut_stream && idle == nullptr && !places_.has_room_for(site)) return false;
  if (idle != nullptr && places_.remove(idle)) idle->reset();
  if (const auto evicted = places_.add(site, &connection)) (*evicted)->reset();
  return true;
}

// What gives way to that site in place of a stream, or null. While one site hoards places, it must not push
// out the others' requests.
Connection* Worker::idlest(const Address& site) const {
  constexpr std::size_t kHousehold = 4;
  const Address giver = places_.has_room_for(site) ? Address{(*places_.next_to_go())->caller().ip} : site;
  if (const auto own = places_.next_to_go_at(giver, std::not_fn(&Connection::is_lasting))) return *own;
  if (places_.most_held() > kHousehold) return nullptr;
  Connection* found = nullptr;
  for (Connection* each : connections_) {
    if (!each->is_lasting() && (found == nullptr || each->deadline() < found->deadline()) &&
        places_.contains(each))
      found = each;
  }
  return found;
}

void Worker::ask_again() {
  for (Connection* connection : held_) connection->ring();
}

void Worker::sweep() {
  const Instant now = steady_now();
  for (Connection* connection : connections_) {
    if (now >= connection->deadline()) connection->close();
  }
  sweep_timer_.expires_after(kSweepPeriod);
  sweep_timer_.async_wait([this](boost::system::error_code stopped) {
    if (stopped) return;
    measure_cpu();
    sweep();
  });
}

void Worker::measure_cpu() {
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  // Waiting for a core counts too, since other threads share it.
  std::int64_t waited_ns = 0;
  std::FILE* stat = std::fopen("/proc/thread-self/schedstat", "re");
  if (stat == nullptr && (errno == EMFILE || errno == ENFILE)) return;  // The next sample covers this time.
  if (stat != nullptr) {
    if (std::fscanf(stat, "%*s %" SCNd64, &waited_ns) != 1) waited_ns = 0;
    std::fclose(stat);
  }
  const Instant now = steady_now();
  const double elapsed = to_seconds(now - std::exchange(swept_, now));
  const auto since = [](Duration& last, Duration total) {
    return to_seconds(total - std::exchange(last, total));
  };
  const double waited = since(waited_, waited_ns / 1000 * 1us);
  const double used = since(cpu_time_, clock.tv_sec * 1s + clock.tv_nsec / 1000 * 1us) + waited;
  const double served = std::max(used - since(handshake_time_, time_in_handshakes()), 0.0);
  const auto note = [&](std::atomic<double>& share, double seconds) {
    share = share + (seconds - share * elapsed) / std::max(elapsed, 1.0);
  };
  note(busy_, used);
  note(serving_, served);
  note(waiting_, used > 0 ? waited * served / used : 0);
  // A wait for a core is no reason to stop the handshakes, but the work of the thread beside this one is.
  lobby_.set_other_work(std::max(served - waited, 0.0) / elapsed + service_.busy_beside);
}

Task Worker::shake_hands(Connection& connection) {
  connection.set_deadline(steady_now() + kLobbyLimit);
  co_await lobby_.wait_for_turn(connection);
  if (waits_without_place_ && connection.is_open() && !take_place(connection)) connection.close();
  if (!connection.is_open()) co_return;
  connection.set_deadline(kNever);
  co_await pacer_.wait_for_turn(connection, kTlsHandshakeBytes);
  connection.set_deadline(steady_now() + kRequestLimit);
  if (connection.is_open()) co_await connection.handshake();
}

// Any error is thrown, and closes the connection.
Task Worker::converse(std::shared_ptr<Connection> connection) {
  if (service_.is_secure) co_await shake_hands(*connection);
  if (!connection->is_open()) co_return;
  const auto headers = service_.is_public ? std::span<const Header>{kPublicHeaders} : kPrivateHeaders;
  std::string unread;
  while (const auto head = co_await read_request(*connection, unread, service_.max_body_bytes)) {
    const Response response = co_await respond_in_time(*connection, head->request);
    places_.touch(connection.get());
    if (response.stream) connection->make_lasting();
    const bool more = head->keep_alive && !response.stream && !response.closes;
    const bool has_body = head->request.method != "HEAD";
    const std::string_view body = has_body ? body_of(response) : "";
    if (response.stream && has_body) {
      const bool is_websocket = !head->websocket_key.empty();
      std::string text =
          is_websocket ? websocket::acceptance(head->websocket_key) : format_head(response, headers, more);
      co_return co_await serve_stream(connection, response, std::move(text), is_websocket);
    }
    co_await write(*connection, format_head(response, headers, more), body, response);
    if (!more) co_return;
  }
}

asio::awaitable<Response> Worker::respond_in_time(Connection& connection, const Request& request) {
  Response response = respond(request);
  const Instant limit = steady_now() + response.hold;
  const auto note_client = response.note_client;
  while (response.hold > 0ms && connection.is_open() && steady_now() < limit) {
    held_.insert(&connection);
    co_await connection.sleep_until(response.await ? steady_now() + kAwaitPeriod
                                                   : std::min(limit, steady_now() + response.recheck));
    held_.erase(&connection);
    if (note_client) note_client(steady_now() < limit && !connection.client_has_left());
    response = response.await ? poll(response) : respond(request);
  }
  if (note_client) note_client(false);
  co_return response;
}

Response Worker::poll(const Response& awaited) {
  const std::scoped_lock lock{service_.turn};
  return awaited.await().value_or(awaited);
}

Response Worker::respond(Request request) {
  if (!service_.is_public && comes_from_another_site(request, service_.address))
    return {.status = 403, .body = "not for other sites\n"};
  if (request.method == "HEAD") request.method = "GET";
  if (service_.max_body_bytes == 0 && request.method != "GET" && request.method != "POST")
    return {.status = 405};
  const std::scoped_lock lock{service_.turn};
  return service_.handler(request);
}

// The client's time runs only while it is the client that we wait for.
Task Worker::write(Connection& connection, std::string head, std::string_view body,
                   const Response& response) {
  const Pacer& pacer = response.is_bulk ? bulk_pacer_ : pacer_;
  const ArrivingBody* arriving =
      response.shared_body && !body.empty() ? response.shared_body->arriving : nullptr;
  if (body.size() < pacer.slice() && arriving == nullptr) head += std::exchange(body, {});
  Duration left = service_.is_public ? kResponseLimit : kRequestLimit;
  for (std::string_view rest = head; !rest.empty();) {
    std::string_view slice = rest.substr(0, pacer.slice());
    connection.set_deadline(kNever);
    if (arriving != nullptr && body.empty()) {
      const std::size_t ready =
          co_await wait_for_bytes(connection, *arriving, arriving->bytes.size() - rest.size());
      slice = slice.substr(0, ready);
    }
    if (response.is_bulk) {
      co_await wait_for_bulk_turn(connection, slice.size());
    } else {
      co_await pacer_.wait_for_turn(connection, slice.size());
    }
    const Instant began = steady_now();
    connection.set_deadline(began + left);
    co_await connection.write(asio::buffer(slice));
    (response.is_bulk ? bulk_bytes_ : bytes_sent_) += slice.size();
    left -= steady_now() - began;
    places_.touch(&connection);
    rest = slice.size() < rest.size() ? rest.substr(slice.size()) : std::exchange(body, {});
  }
}

// Workers share the rate by how many connections wait at each.
Task Worker::wait_for_bulk_turn(Connection& connection, std::size_t bytes) {
  constexpr Rate kLeastRate = Rate::kbps(100);  // A turn is paid for afterwards, at the rate of that moment.
  const double share = static_cast<double>(++bulk_waiters_) / ++service_.bulk_waiters;
  if (const Rate all = service_.bulk_rate; all > Rate{})
    bulk_pacer_.set_rate(std::max(all * share, kLeastRate));
  co_await bulk_pacer_.wait_for_turn(connection, bytes);
  --bulk_waiters_;
  --service_.bulk_waiters;
}

Task Worker::serve_stream(std::shared_ptr<Connection> connection, const Response& response, std::string head,
                          bool is_websocket) {
  const auto queue = std::make_shared<ChunkQueue>(connection, flusher_, head, is_websocket);
  {
    const std::scoped_lock lock{service_.turn};
    response.stream(queue);
  }
  co_await queue->serve();
}

}  // namespace mixcast::http
