#pragma once

#include "protocol/mesh/poison/alarm.h"
#include "protocol/mesh/poison/disputes.h"

namespace mixcast {

// Turns coded packets into verified segments, and deals with poison.
//
// One bad row spoils every mix that it enters, so an early mix says nothing against the neighbor that sent
// it. While the alarm is on, the viewer is *wary*: it takes only rows that the origin has sealed, or that
// their sender claims to have verified. An honest host never gets one of those wrong, so a wrong one
// convicts. A header that only contradicts another does not: two origins with one key may overlap, and honest
// hosts then pass on both.
class Assembler {
 public:
  struct Arrival {
    Instant born;  // By the packet's header.
    PeerId sender{};
    bool from_origin = false;        // Whose word is as good as its seal.
    std::optional<EventTime> dated;  // `born` on the event clock.
  };
  struct Outcome {
    HeldSegment* segment = nullptr;  // Null if the packet was turned away.
    bool first = false;              // Of its segment.
    bool useful = false;
    bool verified = false;    // By this packet.
    bool purged = false;      // Rows were dropped, and must be ordered again:
    bool start_over = false;  // of all segments under way.
  };

  Assembler(const Channel& channel, Store& store) : channel_(channel), store_(store) {}

  Outcome take(Instant now, const wire::Coded& packet, const Arrival& arrival);
  Outcome take_whole(Instant now, Body body, Instant born);
  void hear_alarm(Instant now, Duration left);
  void tick(Instant now) { disputes_.expire(now, store_); }

  [[nodiscard]] const Alarm& alarm() const { return alarm_; }
  // Whether the peer's claims are not taken for this segment.
  [[nodiscard]] bool suspects(SegmentId segment, PeerId peer) const {
    return disputes_.suspects(segment, peer);
  }
  [[nodiscard]] std::vector<PeerId> take_convicted();
  [[nodiscard]] std::uint64_t poisoned() const { return poisoned_; }

 private:
  using Claims = std::vector<HeldSegment::Claim>;

  Outcome take_sealed(Instant now, const wire::Coded& sealed, const Arrival& arrival);
  // `root` is that of the packet's seal, and authentic.
  Outcome add(Instant now, const wire::Coded& packet, const Arrival& arrival,
              const std::optional<SignedRoot>& root);
  [[nodiscard]] bool takes_mixes(Instant now) const { return !alarm_.on(now) || now < mixes_until_; }
  [[nodiscard]] bool may_open(Instant now, const wire::Coded& packet, PeerId sender, Outcome& outcome);
  [[nodiscard]] bool may_replace(Instant now, HeldSegment& held, const wire::Coded& packet, PeerId sender,
                                 bool proven, Outcome& outcome);
  void check(Instant now, HeldSegment& segment, const Arrival& arrival, Outcome& outcome);
  void settle(Instant now, const HeldSegment& segment, Outcome& outcome);
  void weigh(Instant now, const HeldSegment& truth, const HeldSegment::Claim& claim, Outcome& outcome);
  void handle_failure(Instant now, HeldSegment& segment, Outcome& outcome);
  void convict(PeerId culprit, Outcome& outcome);
  void drop_made_up(Instant now, const HeldSegment& truth, Outcome& outcome);
  void meet_poison(Instant now, Outcome& outcome);

  Channel channel_;
  Store& store_;
  Alarm alarm_;
  Instant mixes_until_ = kLongAgo;  // Those that were on their way when we heard the alarm.
  Disputes disputes_;
  std::vector<PeerId> convicted_;
  std::uint64_t poisoned_ = 0;
};

}  // namespace mixcast
