#include "platform/http/chunk_queue.h"

#include <boost/asio/post.hpp>

namespace mixcast::http {
namespace {

constexpr std::size_t kMaxQueuedChunks = 1024;
constexpr std::size_t kLongWrite = 32'768;

}  // namespace

asio::awaitable<std::shared_ptr<const Bytes>> ChunkQueue::take() {
  const std::shared_ptr<Connection> connection = connection_.lock();
  for (bool left = false; !left; left = connection->client_has_left()) {
    if (const auto chunk = pop()) co_return steady_now() <= chunk->latest ? chunk->bytes : nullptr;
    // While there is nothing to send, no failed write would tell of a client that has left.
    co_await connection->sleep_until(steady_now() + 1s);
  }
  co_return nullptr;
}

void ChunkQueue::add(Chunk chunk) {
  const std::scoped_lock lock{mutex_};
  if (ended_) return;
  if (chunks_.size() == kMaxQueuedChunks) chunk = {};
  ended_ = chunk.bytes == nullptr;
  chunks_.push_back(std::move(chunk));
  if (!std::exchange(taker_sleeps_, false)) return;
  asio::post(executor_, [sleeper = connection_] {
    if (const auto connection = sleeper.lock()) connection->ring();
  });
}

std::optional<ChunkQueue::Chunk> ChunkQueue::pop() {
  const std::scoped_lock lock{mutex_};
  taker_sleeps_ = chunks_.empty();
  if (chunks_.empty()) return std::nullopt;
  Chunk chunk = std::move(chunks_.front());
  chunks_.pop_front();
  // A thread that is behind makes fewer and longer writes, and so catches up.
  std::shared_ptr<Bytes> joined;
  const auto can_follow = [&](const Chunk& next) {
    return chunk.bytes && chunk.bytes->size() < kLongWrite && next.bytes && next.latest >= chunk.latest;
  };
  for (; !chunks_.empty() && can_follow(chunks_.front()); chunks_.pop_front()) {
    if (!joined) chunk.bytes = joined = std::make_shared<Bytes>(*chunk.bytes);
    joined->insert(joined->end(), chunks_.front().bytes->begin(), chunks_.front().bytes->end());
  }
  return chunk;
}

}  // namespace mixcast::http
