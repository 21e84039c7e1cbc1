#pragma once

#include "platform/http/flusher.h"
#include "platform/http/message.h"

namespace mixcast::http {

// What waits to be written to one client, as a response's body. Any of the server's threads may fill it. The
// Flusher writes all that has gathered at once, and the connection's own task wakes only if the socket is
// full.
class ChunkQueue final : public Stream, public std::enable_shared_from_this<ChunkQueue> {
 public:
  // Nothing is written before serve().
  ChunkQueue(const std::shared_ptr<Connection>& connection, Flusher& flusher, const std::string& head,
             bool is_websocket);

  void send(std::shared_ptr<const Bytes> chunk) override { add(std::move(chunk), std::nullopt); }
  void send_within(Duration patience, std::shared_ptr<const Bytes> chunk) override {
    add(std::move(chunk), patience);
  }
  void end() override { add(nullptr, std::nullopt); }

  // These two are for the connection's own thread. The turn that was due then may have been overtaken.
  void take_turn(Instant due);
  // Until the last has been written, or the client has left or is too late.
  Task serve();

 private:
  struct Chunk {
    std::shared_ptr<const Bytes> bytes;  // Null is the end.
    Instant latest = kNever;
  };

  void add(std::shared_ptr<const Bytes> bytes, std::optional<Duration> patience);
  // Returns whether more is waiting.
  bool take_chunks(Flusher::Bench& bench);
  void flush(Connection& connection);

  std::weak_ptr<Connection> connection_;
  Flusher& flusher_;
  std::shared_ptr<const void> ticket_ = flusher_.ticket();
  bool is_websocket_;
  Instant opened_ = steady_now();

  std::mutex mutex_;
  std::deque<Chunk> chunks_;
  Instant due_ = kLongAgo;  // Of its next flush. kNever while none is planned.
  bool ended_ = false;

  Bytes unsent_;  // Sealed already.
  bool finished_ = false;
};

}  // namespace mixcast::http
