#include "platform/http/websocket.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/websocket/stream.hpp>

namespace mixcast::http {
namespace {

namespace beast = boost::beast;
using asio::use_awaitable;

constexpr Duration kHandshakeLimit = 5s;
constexpr Duration kIdleLimit = 20s;
constexpr std::size_t kMaxMessage = 2048;

// A connection in the shape that Beast wants.
struct Carrier {
  using executor_type = asio::any_io_executor;  // NOLINT(readability-identifier-naming)

  Connection& connection;

  executor_type get_executor() { return connection.executor(); }
  void async_read_some(const auto& buffers, auto&& handler) {
    connection.transport().read_some(beast::buffers_front(buffers),
                                     copyable(std::forward<decltype(handler)>(handler)));
  }
  // A frame's head and payload leave together.
  void async_write_some(const auto& buffers, auto&& handler) {
    const auto bytes = std::make_shared<std::string>(beast::buffers_to_string(buffers));
    const Transport::Done done = copyable(std::forward<decltype(handler)>(handler));
    connection.transport().write_all(asio::buffer(*bytes),
                                     [bytes, done](auto error, std::size_t size) { done(error, size); });
  }
};

void beast_close_socket(Carrier& carrier) { carrier.connection.close(); }

template <typename Handler>
void async_teardown(beast::role_type /*role*/, Carrier& carrier, Handler&& handler) {
  carrier.connection.close();
  asio::post(carrier.get_executor(),
             beast::bind_front_handler(std::forward<Handler>(handler), beast::error_code{}));
}

using Socket = beast::websocket::stream<Carrier, false>;

Task read_messages(Socket& socket, asio::steady_timer& rest, const WebSocketHooks& hooks) {
  Connection& connection = socket.next_layer().connection;
  while (connection.is_open()) {
    Bytes message;
    auto buffer = asio::dynamic_buffer(message);
    beast::error_code error;
    connection.set_deadline(steady_now() + kIdleLimit);
    co_await socket.async_read(buffer, asio::redirect_error(use_awaitable, error));
    if (error) co_return;
    const Duration pause = hooks.received(std::move(message));
    if (pause == 0ms) continue;
    rest.expires_after(pause);
    co_await rest.async_wait(asio::redirect_error(use_awaitable, error));
  }
}

Task write_messages(Socket& socket, ChunkQueue& outgoing) {
  while (const auto message = co_await outgoing.take())
    co_await socket.async_write(asio::buffer(*message), use_awaitable);
}

}  // namespace

// Whichever direction ends first closes the connection, and that ends the other.
Task serve_websocket(Connection& connection, const RequestHead& head, ChunkQueue& outgoing,
                     const WebSocketHooks& hooks) {
  beast::websocket::request_type request;
  request.method_string(head.request.method);
  for (const auto& [name, value] : head.fields) request.insert(name, value);
  Socket socket{Carrier{connection}};
  socket.read_message_max(kMaxMessage);
  socket.binary(true);
  connection.set_deadline(steady_now() + kHandshakeLimit);
  co_await socket.async_accept(request, use_awaitable);
  hooks.opened();

  asio::steady_timer rest{connection.executor()};
  bool writing = true;
  asio::co_spawn(connection.executor(), write_messages(socket, outgoing), [&](const std::exception_ptr&) {
    writing = false;
    connection.close();
    rest.cancel();
  });
  co_await read_messages(socket, rest, hooks);
  connection.close();
  if (!writing) co_return;
  beast::error_code cancelled;
  rest.expires_at(asio::steady_timer::time_point::max());
  co_await rest.async_wait(asio::redirect_error(use_awaitable, cancelled));
}

}  // namespace mixcast::http
