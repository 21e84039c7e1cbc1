#include "platform/http/chunk_queue.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "platform/http/websocket.h"

namespace mixcast::http {
namespace {

constexpr std::size_t kMaxQueuedChunks = 1024;
constexpr std::size_t kLongWrite = 49'152;
// For a full socket to take more.
constexpr Duration kWriteLimit = 2s;
// A joiner's frames do not wait for so long.
constexpr Duration kJoining = 1s;

// Returns what the socket has not taken.
ByteView send_some(Connection& connection, ByteView bytes) {
  if (bytes.empty()) return bytes;
  const ssize_t sent =
      ::send(connection.socket().native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) connection.close();
  return bytes.subspan(std::max<ssize_t>(sent, 0));
}

// While there is nothing to send, no failed write would tell of it. A WebSocket's client has nothing to say
// but goodbye.
Task close_when_client_leaves(std::shared_ptr<Connection> connection, bool is_websocket) {
  co_await connection->socket().async_wait(tcp::socket::wait_read, asio::use_awaitable);
  asio::steady_timer rest{connection->executor()};
  for (Duration pause = 10ms; !is_websocket && !connection->client_has_left(); pause = 250ms) {
    rest.expires_after(pause);
    co_await rest.async_wait(asio::use_awaitable);
  }
  // Bytes that are left unread would turn the close into a reset.
  std::array<char, 512> goodbye{};
  if (connection->is_open())
    ::recv(connection->socket().native_handle(), goodbye.data(), goodbye.size(), MSG_DONTWAIT);
  connection->close();
}

}  // namespace

ChunkQueue::ChunkQueue(const std::shared_ptr<Connection>& connection, Flusher& flusher,
                       const std::string& head, bool is_websocket)
    : connection_(connection),
      flusher_(flusher),
      is_websocket_(is_websocket),
      chunks_{{std::make_shared<const Bytes>(head.begin(), head.end())}} {}

void ChunkQueue::add(std::shared_ptr<const Bytes> bytes, std::optional<Duration> patience) {
  const Instant now = steady_now();
  const Instant latest = patience ? now + *patience : kNever;
  const std::scoped_lock lock{mutex_};
  if (ended_) return;
  if (chunks_.size() >= kMaxQueuedChunks * (is_websocket_ ? 2 : 1)) bytes = nullptr;
  ended_ = bytes == nullptr;
  if (is_websocket_ && !ended_) chunks_.push_back({websocket::message_head(bytes->size()), latest});
  chunks_.push_back({std::move(bytes), is_websocket_ ? kNever : latest});
  if (due_ != kNever && patience) return;
  const Duration wait = patience && now - opened_ > kJoining ? flusher_.gathering() : 0ms;
  const Instant due = wait > 0ms ? now + wait : kLongAgo;
  if (due < due_) flusher_.add(weak_from_this(), due_ = due);
}

void ChunkQueue::take_turn(Instant due) {
  if (const std::scoped_lock lock{mutex_}; due != due_) return;
  if (const auto connection = connection_.lock(); connection && unsent_.empty()) flush(*connection);
}

bool ChunkQueue::take_chunks(Flusher::Bench& bench) {
  const Instant now = steady_now();
  const std::scoped_lock lock{mutex_};
  for (std::size_t size = 0; !chunks_.empty() && size < kLongWrite; chunks_.pop_front()) {
    finished_ = !chunks_.front().bytes || now > chunks_.front().latest;
    if (finished_) break;
    size += bench.parts.emplace_back(*bench.chunks.emplace_back(std::move(chunks_.front().bytes))).size();
  }
  due_ = chunks_.empty() ? kNever : kLongAgo;
  return !chunks_.empty();
}

// One write. A backlog takes its next turn after the others.
void ChunkQueue::flush(Connection& connection) {
  if (finished_ || !connection.is_open()) return;
  Flusher::Bench& bench = flusher_.bench();
  const bool has_more = take_chunks(bench);
  std::size_t size = 0;
  for (const ByteView part : bench.parts) size += part.size();
  bench.bytes_sent += size;
  bench.wire.resize(std::max(bench.wire.size(), Transport::room_for(size)));
  const std::optional<std::size_t> sealed = connection.transport().seal(bench.parts, bench.wire);
  bench.parts.clear();
  bench.chunks.clear();
  if (!sealed) return connection.close();
  const ByteView rest = send_some(connection, ByteView{bench.wire}.first(*sealed));
  unsent_.assign(rest.begin(), rest.end());
  if (finished_ || !unsent_.empty()) return connection.ring();
  if (has_more) flusher_.add(weak_from_this(), kLongAgo);
}

Task ChunkQueue::serve() {
  const std::shared_ptr<Connection> connection = connection_.lock();
  asio::co_spawn(connection->executor(), close_when_client_leaves(connection, is_websocket_), asio::detached);
  flush(*connection);
  while (connection->is_open() && (!finished_ || !unsent_.empty())) {
    if (unsent_.empty()) {
      co_await connection->sleep_until(kNever);
      continue;
    }
    connection->set_deadline(steady_now() + kWriteLimit);
    co_await connection->socket().async_wait(tcp::socket::wait_write, asio::use_awaitable);
    connection->set_deadline(kNever);
    const ByteView rest = send_some(*connection, unsent_);
    unsent_ = Bytes{rest.begin(), rest.end()};
    if (unsent_.empty()) flush(*connection);
  }
  connection->close();
}

}  // namespace mixcast::http
