#pragma once

#include "mesh/neighbors/neighbor.h"

namespace mixcast {

// One coded packet that is owed. It is mixed only when it leaves, from all that is held by then.
struct Push {
  Instant turn;  // Pushes leave in this order, as fast as the uplink allows.
  SegmentId segment = 0;
  NeighborId neighbor;
  std::optional<std::uint8_t> lane;  // None for a repair.
  std::uint8_t index : 6 = 0;        // Among the lane's packets of that segment.
  bool sealed : 1 = false;
  bool backlog : 1 = false;  // It leaves only when nothing else waits.
  wire::Holdup holdup = wire::Holdup::kNone;
};

// The pushes that wait for the uplink, and a short memory of those that have left.
class PushQueue {
 public:
  explicit PushQueue(std::size_t capacity) : capacity_(capacity) {}

  void add(const Push& push);
  // Skips what has waited so long that its receiver will have turned elsewhere.
  [[nodiscard]] std::optional<Push> take(Instant now);
  // How long the next live push has been waiting past its turn.
  [[nodiscard]] Duration lag(Instant now) const {
    return empty() || heap_.front().backlog ? 0ms : now - heap_.front().turn;
  }
  [[nodiscard]] bool empty() const { return heap_.empty(); }

  void note_sent(const Push& push, std::uint16_t counter);
  // The pushes that left in those datagrams. Each is given out once.
  [[nodiscard]] std::vector<Push> take_lost(NeighborId neighbor, const wire::Missing& missing);
  void list_hot(HotMemory& hot) const;

 private:
  struct Sent {
    Push push;
    std::optional<std::uint16_t> counter;
  };

  std::size_t capacity_;
  std::vector<Push> heap_;
  std::vector<Sent> sent_;  // A ring.
  std::size_t sent_count_ = 0;
};

}  // namespace mixcast
