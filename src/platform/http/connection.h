// A part of the server. Asio is slow to compile, so nothing outside this folder includes it.
#pragma once

#include <utility>  // Boost 1.81's awaitable.hpp forgets it.
//
#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/units.h"

namespace mixcast::http {

namespace asio = boost::asio;
using asio::ip::tcp;
using Task = asio::awaitable<void>;

Instant steady_now();

// Moves bytes over a socket, plainly or by TLS. Its type hides which, so that all above it is compiled once.
class Transport {
 public:
  using Signature = void(boost::system::error_code, std::size_t);
  using Done = std::function<Signature>;

  virtual ~Transport() = default;
  virtual void handshake(Done done) = 0;
  virtual void read_some(asio::mutable_buffer buffer, Done done) = 0;
  virtual void write_all(asio::const_buffer bytes, Done done) = 0;
  // Puts what must go on the socket for these bytes into `wire`, and returns its size. From the first call
  // on, nothing else may be called.
  virtual std::optional<std::size_t> seal(std::span<const ByteView> parts, ByteSpan wire) = 0;

  // A client may ask for records of 512 bytes, and each takes up to 85 more.
  static constexpr std::size_t room_for(std::size_t bytes) { return bytes + bytes / 5 + 256; }
};

std::unique_ptr<Transport> plain_transport(tcp::socket& socket);

// Asio's handlers can only be moved.
Transport::Done copyable(auto handler) {
  return [shared = std::make_shared<decltype(handler)>(std::move(handler))](
             boost::system::error_code error, std::size_t size) { std::move (*shared)(error, size); };
}

// One client's TCP connection. Any error is thrown, and so is a passed deadline.
class Connection {
 public:
  using MakeTransport = std::function<std::unique_ptr<Transport>(tcp::socket&)>;

  Connection(tcp::socket socket, const Address& caller, const MakeTransport& make_transport);
  Connection(const Connection&) = delete;

  Task handshake();
  asio::awaitable<std::size_t> read_some(asio::mutable_buffer buffer);
  Task write(asio::const_buffer bytes);
  // Until then, or until ring() or close().
  Task sleep_until(Instant time);
  void ring() { bell_.cancel(); }

  // From now on it carries a stream, and so has a viewer behind it.
  void make_lasting();
  void set_deadline(Instant deadline) { deadline_ = deadline; }
  void close();
  // The kernel lets go of unsent bytes too.
  void reset();

  [[nodiscard]] const Address& caller() const { return caller_; }
  [[nodiscard]] Instant deadline() const { return deadline_; }
  [[nodiscard]] bool is_lasting() const { return lasting_; }
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] bool client_has_left();
  [[nodiscard]] tcp::socket& socket() { return socket_; }
  [[nodiscard]] Transport& transport() { return *transport_; }
  [[nodiscard]] asio::any_io_executor executor() { return socket_.get_executor(); }

 private:
  tcp::socket socket_;
  std::unique_ptr<Transport> transport_;
  asio::steady_timer bell_;
  Address caller_;
  Instant deadline_ = kNever;
  bool lasting_ = false;
};

}  // namespace mixcast::http
