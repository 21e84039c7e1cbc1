#pragma once

#include "base/fair_share.h"
#include "protocol/tracking/clock_bounds.h"
#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// What a tracker knows of the event: the newest beacon, and that run's clock and origin.
class OriginRecord {
 public:
  // What only the origin itself can tell us.
  struct Run {
    Address address;
    std::uint32_t token = 0;
    ClockBounds clock;
    EventTime last_claim;
    Instant adopted;
    Instant heard;
    int offers_left = 0;
    Siblings siblings;
  };

  OriginRecord(Instant now, const Crypto& crypto, const ChannelId& channel, EventTime wall_clock);

  // The claim's cookie, issued at `issued`, has proved its address. False if it is forged, old or a rival's.
  bool accept(const Datagram& datagram, const SignedClaim& held, Instant issued);
  // In place of announcements, for a shard: what its edge has verified.
  void follow(Instant now, const SignedBeacon& beacon, EventTime time);
  // From a viewer at a proven address.
  void hear_retelling(Instant now, const Address& from, const Retelling& retelling);
  void hear_receipt(Instant now, const Address& from, const Receipt& receipt);
  // Counts the origin's spare lanes down until its next announcement. Only if run() is known.
  void note_offered() { run_->offers_left = std::max(run_->offers_left - 1, 0); }
  void set_wall_clock(Instant now, EventTime time) {
    wall_offset_ = time.time_since_epoch() - now.time_since_epoch();
  }
  // An event that has ended stays on_air(), until the next begins.
  void tell_latecomers() { tells_latecomers_ = true; }

  // All but the exchange's own fields and the audience.
  [[nodiscard]] Status status(Instant now, const Address& asker = {}) const;
  // Whether an event is on, or has only just ended. Otherwise a newcomer has come for the next one.
  [[nodiscard]] bool on_air(Instant now) const;
  [[nodiscard]] const std::optional<SignedBeacon>& beacon() const { return beacon_; }
  // The highest from before that beacon's run.
  [[nodiscard]] const std::optional<Receipt>& earlier_receipt() const { return earlier_receipt_; }
  [[nodiscard]] std::optional<ticket::PublicKeys> ticket_keys() const {
    return beacon_ ? beacon_->beacon.tickets : std::nullopt;
  }
  [[nodiscard]] EventTime wall_clock(Instant now) const {
    return EventTime{now.time_since_epoch() + wall_offset_};
  }
  [[nodiscard]] const std::optional<Run>& run() const { return run_; }
  // Only if run() is known.
  [[nodiscard]] Contact contact() const { return {run_->address, beacon_->beacon.origin}; }

 private:
  void adopt(const SignedBeacon& beacon);

  const Crypto& crypto_;
  ChannelId channel_;
  Duration wall_offset_;
  std::optional<SignedBeacon> beacon_;
  std::optional<Run> run_;
  std::optional<SegmentId> published_;
  std::optional<Receipt> receipt_;
  std::optional<Receipt> earlier_receipt_;
  std::optional<Duration> retold_offset_;
  Address rival_;  // An origin of an earlier run that is still announcing.
  Instant rival_heard_ = kLongAgo;
  bool tells_latecomers_ = false;
  FairRate verifications_{1000};  // A twentieth of a core, however many forgeries arrive.
};

}  // namespace mixcast::tracking
