#pragma once

#include "protocol/mesh/swarm.h"

namespace mixcast {

// A viewer's part in a rung that it passes on without watching it. It owns that rung's swarm.
class Carrier {
 public:
  enum class Load {
    // A lower rung. It decodes, verifies and repairs like any viewer there.
    kWhole,
    // Of a higher rung, only lanes that it passes on. It could never notice poison, so they are sealed.
    kLanes,
    // A rung that it is leaving. Its receivers are asked to move, and evicted only after some seconds.
    kDraining,
  };

  Carrier(Instant now, std::unique_ptr<Swarm> swarm, Load load)
      : swarm_(std::move(swarm)), load_(load), since_(now), supplied_(now) {}

  void set_load(Instant now, Load load);
  // Call it once a tick. False: it has drained.
  [[nodiscard]] bool advance(Instant now);
  // What the swarm orders.
  void limit(Instant now, Situation& situation) const;

  [[nodiscard]] Swarm& swarm() const { return *swarm_; }
  [[nodiscard]] std::unique_ptr<Swarm> release() { return std::move(swarm_); }
  [[nodiscard]] Load load() const { return load_; }
  [[nodiscard]] Instant since() const { return since_; }
  // Whether it has evicted its receivers, and so cannot be used again.
  [[nodiscard]] bool spent(Instant now) const { return now - since_ >= kDrain && load_ == Load::kDraining; }
  // Whether it is about to evict receivers who have not moved.
  [[nodiscard]] bool is_still_needed(Instant now) const { return spent(now + kDrain / 2) && !spent(now); }
  // The part of the uplink and the seats that it may claim against the rung that is watched.
  [[nodiscard]] double claim(Instant now) const;

 private:
  // It can take seconds to find a new supplier, and to connect to it.
  static constexpr Duration kDrain = 5s;

  std::unique_ptr<Swarm> swarm_;
  Load load_;
  Instant since_;
  Instant supplied_;  // When it last had all its lanes, or nobody to ask.
};

}  // namespace mixcast
