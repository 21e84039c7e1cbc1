#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "protocol/mesh/neighbors/neighbor.h"
#include "protocol/wire/codec.h"

namespace mixcast {

// What waits to be said to each neighbor, and who is owed a control datagram.
//
// Many messages draw an answer, so a neighbor could fill our uplink with those. Each therefore has a small
// allowance of control datagrams, and beyond it they all share one budget. The rest waits for a later tick.
class Outbox {
 public:
  explicit Outbox(int max_links) : entries_(max_links) {}

  // False if the neighbor's next datagram is full, and the message is not sent.
  bool post(const Neighbor& to, const wire::Message& message);
  void send_status(const Neighbor& to);
  // Sends an empty datagram, if we have been quiet toward it for as long as a supplier may.
  void keep_alive(Instant now, const Neighbor& to, Duration after = tuning::kKeepalive);
  // Sends a status if its period is over, and whatever has had to wait.
  void tick(Instant now, const Neighbor& to);

  [[nodiscard]] std::optional<NeighborId> poll();
  // Whether the neighbor that poll() has named may have its datagram now.
  [[nodiscard]] bool take_turn(Instant now, const Neighbor& to, Rate uplink);
  // Whether it is so soon that the status should ride along with this datagram.
  [[nodiscard]] bool status_due(Instant now, const Neighbor& to) const;
  // The oldest posted messages that fit in `room`, encoded. The neighbor is queued again for any others.
  [[nodiscard]] Bytes take_notes(const Neighbor& to, std::size_t room);
  void note_status(const Neighbor& to, Instant next) { entries_[to].status_due = next; }
  void note_sent(Instant now, const Neighbor& to) { entries_[to].sent = now; }

 private:
  struct Entry {
    Instant sent = kLongAgo;
    Instant status_due = kLongAgo;
    TokenBucket allowance;
    Bytes notes;
    // With a status and a pass, as many as a parser takes.
    wire::Few<std::uint8_t, wire::kMaxMessages - 2> note_sizes;
    bool queued = false;
  };

  void queue(const Neighbor& to);

  PerNeighbor<Entry> entries_;
  std::deque<NeighborId> queue_;
  TokenBucket budget_;
};

}  // namespace mixcast
