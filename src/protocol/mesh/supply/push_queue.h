#pragma once

#include <deque>

#include "base/ids.h"
#include "protocol/mesh/neighbors/neighbor_id.h"
#include "protocol/wire/messages.h"

namespace mixcast {

// In order of priority.
enum class SendClass : std::uint8_t {
  kFeed,     // The same as kLive, for an edge's feeder or roots. A whole audience waits for these.
  kLive,     // What standing orders are owed, and what replaces their losses.
  kRepair,   // What was ordered with a deadline.
  kBacklog,  // The past, for a joiner or a new standing order.
};

// One coded packet that is owed. It is mixed only when it leaves, from all that is held by then.
struct Push {
  Instant turn;  // Orders it within its class.
  Instant queued;
  Duration burst{};  // How long the stream's own unevenness may keep it waiting.
  SegmentId segment = 0;
  NeighborId neighbor;
  std::optional<std::uint8_t> lane;  // None for a repair.
  std::uint8_t index : 6 = 0;        // Among the lane's packets of that segment.
  bool sealed : 1 = false;
  SendClass send_class = SendClass::kLive;
  wire::Holdup holdup = wire::Holdup::kNone;
};

// The pushes that wait for the uplink, and a short memory of those that have left.
//
// Classes have strict priority, but for a repair that presses. Live packets leave in the order in which they
// came: one that is late may be on its way by repair already, and must not make others late too. In the other
// classes the earliest deadline goes first.
class PushQueue {
 public:
  // It remembers the last `capacity` / 8 that have left, and more as far as they were queued within `memory`.
  explicit PushQueue(std::size_t capacity, Duration memory = {}) : capacity_(capacity), memory_(memory) {}

  void add(const Push& push);
  // Skips what has waited so long that its receiver will have turned elsewhere.
  [[nodiscard]] std::optional<Push> take(Instant now, bool repair_first = false);
  // Whether the next repair's turn has come, and live packets are in its way.
  [[nodiscard]] bool presses(Instant now) const;
  // How long the next live push has been waiting.
  [[nodiscard]] Duration lag(Instant now) const;
  [[nodiscard]] int size(SendClass send_class) const { return static_cast<int>(heap(send_class).size()); }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  void note_sent(const Push& push, std::uint16_t counter);
  // The pushes that left in those datagrams. Each is given out once.
  [[nodiscard]] std::vector<Push> take_lost(NeighborId neighbor, const wire::Missing& missing);

 private:
  // Those that come in their order, as all do that a busy edge releases, pass the heap by.
  class Heap {
   public:
    void add(const Push& push);
    [[nodiscard]] const Push& front() const { return run_leads() ? run_[taken_] : rest_.front(); }
    Push pop();
    [[nodiscard]] std::size_t size() const { return run_.size() - taken_ + rest_.size(); }
    [[nodiscard]] bool empty() const { return size() == 0; }

   private:
    [[nodiscard]] bool run_leads() const;

    std::vector<Push> run_;
    std::size_t taken_ = 0;
    std::vector<Push> rest_;
  };
  struct Sent {
    Push push;
    std::optional<std::uint16_t> counter;
    std::uint32_t since_last = 0;  // How many places back the one before it on its link is.
  };

  [[nodiscard]] Heap& heap(SendClass send_class) { return heaps_[static_cast<std::size_t>(send_class)]; }
  [[nodiscard]] const Heap& heap(SendClass send_class) const {
    return heaps_[static_cast<std::size_t>(send_class)];
  }

  std::size_t capacity_;
  Duration memory_;
  std::size_t size_ = 0;
  std::array<Heap, 4> heaps_;
  std::deque<Sent> sent_;
  std::uint64_t sent_count_ = 0;
  std::vector<std::uint64_t> last_sent_;  // By link: that count, just after its last push.
};

}  // namespace mixcast
