// A part of server.cpp.
#pragma once

#include <utility>  // Boost 1.81's awaitable.hpp forgets it.
//
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <deque>

#include "platform/http/message.h"

namespace mixcast::http {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::use_awaitable;
using asio::ip::tcp;
using Task = asio::awaitable<void>;

// Together they bound how old the video is that a stalled player finds when it wakes.
inline constexpr auto kChunkLimit = 2s;
inline constexpr int kSendBufferBytes = 128 * 1024;
inline constexpr std::size_t kMaxQueuedChunks = 1024;

inline Instant steady_now() {
  return Instant{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

// What waits to be written to one client, as a response's body or as a WebSocket's messages.
class ChunkQueue final : public Stream {
 public:
  explicit ChunkQueue(const asio::any_io_executor& executor) : bell_(executor) {}

  void send(std::shared_ptr<const Bytes> chunk) override { add({std::move(chunk), kNever}); }
  void send_within(Duration patience, std::shared_ptr<const Bytes> chunk) override {
    add({std::move(chunk), steady_now() + patience});
  }
  void end() override {
    ended_ = true;
    bell_.cancel();
  }
  [[nodiscard]] std::size_t size() const { return chunks_.size(); }

  Task write_to(auto& connection) {
    beast::tcp_stream& carrier = beast::get_lowest_layer(connection);
    carrier.socket().set_option(tcp::socket::send_buffer_size{kSendBufferBytes});
    while (!ended_ || !chunks_.empty()) {
      if (chunks_.empty()) {
        co_await wait_for_bell();
        if (hung_up(carrier.socket())) co_return;
        continue;
      }
      if (steady_now() > chunks_.front().latest) co_return;
      carrier.expires_after(kChunkLimit);
      co_await asio::async_write(connection, asio::buffer(*chunks_.front().bytes), use_awaitable);
      chunks_.pop_front();
    }
  }

  Task write_messages_to(auto& socket) {
    while (!ended_) {
      if (chunks_.empty()) {
        co_await wait_for_bell();
        continue;
      }
      co_await socket.async_write(asio::buffer(*chunks_.front().bytes), use_awaitable);
      chunks_.pop_front();
    }
  }

 private:
  struct Chunk {
    std::shared_ptr<const Bytes> bytes;
    Instant latest;
  };

  void add(Chunk chunk) {
    if (ended_) return;
    if (chunks_.size() == kMaxQueuedChunks) return end();
    chunks_.push_back(std::move(chunk));
    bell_.cancel();
  }
  // Wakes now and then without it: while there is no video, no failed write would tell of a client that left.
  Task wait_for_bell() {
    boost::system::error_code rung;
    bell_.expires_after(1s);
    co_await bell_.async_wait(asio::redirect_error(use_awaitable, rung));
  }
  static bool hung_up(tcp::socket& socket) {
    char byte = 0;
    return recv(socket.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) == 0;
  }

  std::deque<Chunk> chunks_;
  asio::steady_timer bell_;
  bool ended_ = false;
};

}  // namespace mixcast::http
