#pragma once

#include <mutex>
#include <optional>

#include "platform/os/system.h"

namespace mixcast::api {

struct Encoder {
  std::string id;  // Of this connection.
  std::string description;
  bool has_connection = false;
};

// Gives orders to whichever mixcast-ingest runs now: see origin/ingest/orders.h. Any thread may call it.
class IngestRemote {
 public:
  // Who publishes after an order. It fails if mixcast-ingest does not answer in time, as when it is paused.
  // The order is then carried out once it wakes.
  using Answer = Result<std::optional<Encoder>>;

  // The stdin of a mixcast-ingest that is about to start. Read the stream key after this, so that no change
  // falls between. It does not block.
  [[nodiscard]] Fd connect();

  Answer publisher() { return ask("who"); }
  // It drops a publisher that came after `checked_at`, when the old key was last known to hold.
  Answer set_key(const std::string& key, Instant checked_at) {
    return ask(fmt::format("key {} {}", key, checked_at.time_since_epoch().count()));
  }
  Answer drop(const std::string& id) { return ask("drop " + id); }
  // It drops a publisher that was on by then.
  Answer note_end(Instant at) { return ask(fmt::format("ended at {}", at.time_since_epoch().count())); }

 private:
  Answer ask(const std::string& order);

  std::mutex socket_mutex_;
  std::shared_ptr<const Fd> socket_ = std::make_shared<Fd>();
  std::mutex turn_;
  std::uint64_t serial_ = 0;
};

}  // namespace mixcast::api
