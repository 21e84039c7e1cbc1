#include "platform/http/connection.h"

#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

namespace mixcast::http {
namespace {

// It bounds how old the video is that a stalled player finds when it wakes.
constexpr int kSendBufferBytes = 128 * 1024;

class PlainTransport final : public Transport {
 public:
  explicit PlainTransport(tcp::socket& socket) : socket_(socket) {}

  void handshake(Done done) override {
    asio::post(socket_.get_executor(), [done = std::move(done)] { done({}, 0); });
  }
  void read_some(asio::mutable_buffer buffer, Done done) override {
    socket_.async_read_some(buffer, std::move(done));
  }
  void write_all(asio::const_buffer bytes, Done done) override {
    asio::async_write(socket_, bytes, std::move(done));
  }
  std::optional<std::size_t> seal(std::span<const ByteView> parts, ByteSpan wire) override {
    Writer out{wire};
    for (const ByteView part : parts) out.bytes(part);
    return out.size();
  }

 private:
  tcp::socket& socket_;
};

asio::awaitable<std::size_t> awaited(std::function<void(Transport::Done)> begin) {
  return asio::async_initiate<const asio::use_awaitable_t<>&, Transport::Signature>(
      [begin = std::move(begin)](auto handler) { begin(copyable(std::move(handler))); }, asio::use_awaitable);
}

}  // namespace

Instant steady_now() {
  return Instant{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

std::unique_ptr<Transport> plain_transport(tcp::socket& socket) {
  return std::make_unique<PlainTransport>(socket);
}

Connection::Connection(tcp::socket socket, const Address& caller, const MakeTransport& make_transport)
    : socket_(std::move(socket)), transport_(make_transport(socket_)), bell_(executor()), caller_(caller) {
  boost::system::error_code ignored;
  socket_.set_option(tcp::no_delay{true}, ignored);
  // Otherwise the kernel holds megabytes for a client that does not read.
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kSendBufferBytes,
             sizeof kSendBufferBytes);
}

Task Connection::handshake() {
  auto finished = awaited([this](Transport::Done done) { transport_->handshake(std::move(done)); });
  co_await std::move(finished);
}

asio::awaitable<std::size_t> Connection::read_some(asio::mutable_buffer buffer) {
  return awaited([this, buffer](Transport::Done done) { transport_->read_some(buffer, std::move(done)); });
}

Task Connection::write(asio::const_buffer bytes) {
  auto written =
      awaited([this, bytes](Transport::Done done) { transport_->write_all(bytes, std::move(done)); });
  co_await std::move(written);
}

Task Connection::sleep_until(Instant time) {
  if (!is_open()) co_return;
  boost::system::error_code rung;
  bell_.expires_after(std::min<Duration>(time - steady_now(), 24h));
  co_await bell_.async_wait(asio::redirect_error(asio::use_awaitable, rung));
}

void Connection::make_lasting() { lasting_ = true; }

void Connection::close() {
  boost::system::error_code ignored;
  socket_.close(ignored);
  ring();
}

void Connection::reset() {
  boost::system::error_code ignored;
  socket_.set_option(tcp::socket::linger{true, 0}, ignored);
  close();
}

bool Connection::client_has_left() {
  pollfd hang_up{socket_.native_handle(), POLLRDHUP, 0};
  return !is_open() || ::poll(&hang_up, 1, 0) > 0;
}

}  // namespace mixcast::http
