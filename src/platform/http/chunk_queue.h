#pragma once

#include <deque>
#include <mutex>

#include "platform/http/connection.h"
#include "platform/http/message.h"

namespace mixcast::http {

// What waits to be written to one client, as a response's body. Any of the
// server's threads may fill it.
class ChunkQueue final : public Stream {
 public:
  explicit ChunkQueue(const std::shared_ptr<Connection>& connection)
      : connection_(connection), executor_(connection->executor()) {}

  void send(std::shared_ptr<const Bytes> chunk) override { add({std::move(chunk), kNever}); }
  void send_within(Duration patience, std::shared_ptr<const Bytes> chunk) override {
    add({std::move(chunk), steady_now() + patience});
  }
  void end() override { add({}); }

  // For the connection's own thread. Null after the last, or if the client has left or is too late.
  asio::awaitable<std::shared_ptr<const Bytes>> take();

 private:
  struct Chunk {
    std::shared_ptr<const Bytes> bytes;  // Null is the end.
    Instant latest = kNever;
  };

  void add(Chunk chunk);
  std::optional<Chunk> pop();

  std::weak_ptr<Connection> connection_;
  asio::any_io_executor executor_;
  std::mutex mutex_;
  std::deque<Chunk> chunks_;
  bool taker_sleeps_ = false;
  bool ended_ = false;
};

}  // namespace mixcast::http
