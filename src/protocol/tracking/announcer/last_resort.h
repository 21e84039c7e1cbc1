#pragma once

#include "protocol/tracking/announcer/run_start.h"
#include "protocol/tracking/origin_record.h"
#include "protocol/tracking/outbox.h"

namespace mixcast::tracking {

// What an origin does in the trackers' place while none of them answers. Those whom its last run fed retell
// their beacon and clock to its address, and are told the new ones. The rest of the audience needs neither,
// since the clock goes on and the stream reaches them through these.
//
// No address is proved, so each answer is shorter than its request.
class LastResort {
 public:
  LastResort(Instant now, const Crypto& crypto, const ChannelId& channel, EventTime wall_clock)
      : hearsay_(now, crypto, channel, wall_clock), outbox_(channel) {}

  void set_wall_clock(Instant now, EventTime time) { hearsay_.set_wall_clock(now, time); }
  // Before the new run begins.
  void hear(Instant now, const Address& from, const Retelling& retelling) {
    hearsay_.hear_retelling(now, from, retelling);
  }
  // At any time. Returns the highest number that is proved.
  SegmentId hear(Instant now, const Address& from, const Receipt& receipt) {
    hearsay_.hear_receipt(now, from, receipt);
    return number_of(hearsay_.status(now).receipt);
  }
  // What the viewers have told, if any has. `has_floor`: whether the disk or the mark can refute it.
  [[nodiscard]] std::optional<Testimony> testimony(Instant now, bool has_floor) const;

  // After it has begun. The request holds a retelling.
  void answer(Instant now, const Address& from, const Request& request, const SignedBeacon& beacon,
              EventTime time);
  [[nodiscard]] std::optional<Transmit> poll_transmit(ByteSpan buffer) { return outbox_.poll(buffer); }

 private:
  OriginRecord hearsay_;
  Outbox outbox_;
  FairRate answers_{500, 100ms};  // About 0.7 Mbit/s, however many forged requests arrive.
};

}  // namespace mixcast::tracking
