#pragma once

#include "mesh/store.h"

namespace mixcast {

// Turns coded packets into verified segments, and deals with poison.
//
// One bad row spoils every mix that it enters, so a segment that fails its check says nothing against the
// neighbors that sent it. The viewer turns *wary* instead: for a while it takes only rows that the origin has
// sealed, or that their sender claims to have verified. Those are the only rows that can convict anyone.
class Assembler {
 public:
  struct Outcome {
    HeldSegment* segment = nullptr;  // Null if the packet was turned away.
    bool first = false;              // Of its segment.
    bool useful = false;
    bool verified = false;  // By this packet.
    bool purged = false;    // Rows were dropped, and must be ordered again.
  };

  Assembler(const Channel& channel, Store& store) : channel_(channel), store_(store) {}

  // `born` is by the packet's header. The origin's word is as good as its seal.
  Outcome take(Instant now, const wire::Coded& packet, Instant born, PeerId sender, bool from_origin);
  void tick();

  [[nodiscard]] bool wary(Instant now) const { return now < wary_until_; }
  // Whether the peer's rows were in an attempt at this segment that failed.
  [[nodiscard]] bool suspects(SegmentId segment, PeerId peer) const;
  [[nodiscard]] std::vector<PeerId> take_convicted() { return std::exchange(convicted_, {}); }
  [[nodiscard]] std::uint64_t poisoned() const { return poisoned_; }

 private:
  // A segment that has failed and is not verified yet.
  struct Dispute {
    SegmentId segment = 0;
    std::vector<HeldSegment::Claim> claims;  // To be checked against the truth.
    std::vector<PeerId> suspects;
  };

  Outcome resolve_conflict(Instant now, HeldSegment& held, const wire::Coded& packet, Instant born,
                           PeerId sender, bool proven);
  void check(Instant now, HeldSegment& segment, Outcome& outcome);
  void handle_failure(Instant now, HeldSegment& segment);
  void turn_wary(Instant now);
  void file(SegmentId segment, std::vector<HeldSegment::Claim> claims, bool suspect);
  void judge(const HeldSegment& truth);

  Channel channel_;
  Store& store_;
  Instant wary_until_ = kLongAgo;
  Duration wary_for_ = 30s;
  std::vector<Dispute> disputes_;
  std::vector<PeerId> convicted_;
  std::uint64_t poisoned_ = 0;
};

}  // namespace mixcast
