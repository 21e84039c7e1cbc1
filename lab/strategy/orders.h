#pragma once

#include <map>

#include "lab/strategy/swarm.h"

namespace mixcast::lab {

// Advert, order, packets: a round trip and a half for each hop. It is all of `pull` and `whole`, and the
// repair of `gates`.
//
// A receiver spreads a deficit over the holders so that it ends soonest. A sender serves the newest segment
// and the strongest receiver first, and at once refuses what would have to wait.
class Orders : public Policy {
 public:
  // `stall`: how long a segment must stand still before anything is ordered.
  Orders(Swarm& swarm, bool plain, Duration stall) : swarm_(swarm), plain_(plain), stall_(stall) {}

  void handle_note(Instant now, Mate& from, const Note& note) override;
  void handle_packet(Instant now, Mate& from, const HeldSegment& segment, const Note& tag,
                     bool useful) override;
  void handle_gain(Instant now, const HeldSegment& segment, int gain, const Mate* from) override;
  void tick(Instant now) override;
  void forget(const Mate& mate) override;

 protected:
  Swarm& swarm_;

 private:
  struct Order {
    Mate* from = nullptr;
    std::uint64_t slots = 0;
    Instant deadline;
  };
  struct Want {
    int blocks = 0;  // Zero until known.
    std::uint64_t received = 0;
    Instant moved = kLongAgo;  // When it was first offered, or last came unordered.
    bool offered = false;
    Instant told_stuck = kLongAgo;
    std::vector<Order> orders;
    std::vector<std::pair<Mate*, int>> stuck;  // Neighbors that stand still too, and their ranks.
  };

  struct Option {
    Mate* mate = nullptr;
    int most = 0;
    Duration done{};
    std::uint64_t slots = 0;
  };

  // Null if it is not wanted.
  Want* want(Instant now, SegmentId id);
  std::vector<Option> options(Instant now, SegmentId id, Want& want, int rank);
  void plan(Instant now, SegmentId id, Want& want);
  void accept(Instant now, Mate& from, const Note& order);
  void refuse_what_must_wait(Instant now);

  bool plain_;
  Duration stall_;
  std::map<SegmentId, Want> wants_;
  Instant rescued_until_ = kLongAgo;
};

}  // namespace mixcast::lab
