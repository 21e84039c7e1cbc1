#include "protocol/tracking/origin_record.h"

namespace mixcast::tracking {
namespace {

// Eight announcements in a row are not lost by chance.
constexpr Duration kGone = 2s;
// Further than this a retelling is not even passed on. The origin believes less: see kMostHearsay.
constexpr Duration kFurthestRetold = 24h;

}  // namespace

OriginRecord::OriginRecord(Instant now, const Crypto& crypto, const ChannelId& channel, EventTime wall_clock)
    : crypto_(crypto),
      channel_(channel),
      wall_offset_(wall_clock.time_since_epoch() - now.time_since_epoch()) {}

bool OriginRecord::accept(const Datagram& datagram, const SignedClaim& held, Instant issued) {
  const Claim& claim = held.claim;
  const bool familiar = run_ && run_->address == datagram.from;
  if (!(familiar || verifications_.take(datagram.arrived, datagram.from)) ||
      !is_authentic(crypto_, channel_, held))
    return false;

  adopt(claim.beacon);
  if (claim.beacon.beacon.origin != beacon_->beacon.origin) {
    // An origin that died before its successor began cannot hold a later cookie.
    if (!run_ || issued <= run_->adopted) return false;
    rival_ = datagram.from;
    rival_heard_ = datagram.arrived;
    return false;
  }
  if (!run_) run_ = Run{.adopted = datagram.arrived};
  if (claim.time <= run_->last_claim) return false;

  run_->address = datagram.from;
  run_->heard = datagram.arrived;
  run_->token = claim.token;
  run_->siblings = claim.siblings;
  run_->last_claim = claim.time;
  if (claim.published > published_.value_or(0)) published_ = claim.published;
  run_->clock.observe(issued + claim.cookie_held, claim.time, datagram.arrived);
  // One more than it has room for, so that a strong viewer can bid for a place.
  run_->offers_left = std::min(claim.spare_lanes, 1'000'000) + 1;
  return true;
}

void OriginRecord::follow(Instant now, const SignedBeacon& beacon, EventTime time) {
  adopt(beacon);
  if (beacon.beacon.first_segment != beacon_->beacon.first_segment) return;
  run_ = Run{.heard = now};
  run_->clock.observe(now, time, now);
}

void OriginRecord::hear_retelling(Instant now, const Address& from, const Retelling& retelling) {
  const SignedBeacon& told = retelling.beacon;
  if (edition_of(told.beacon) > edition_of(beacon_)) {
    if (!verifications_.take(now, from) || !is_authentic(crypto_, channel_, told)) return;
    adopt(told);
  }
  if (!beacon_ || told.beacon.first_segment != beacon_->beacon.first_segment) return;

  const Duration known =
      std::max<Duration>(now.time_since_epoch() + wall_offset_, proved_by(told.beacon).time_since_epoch());
  if (retelling.latest.time_since_epoch() > known + kFurthestRetold) return;
  const Duration offset = retelling.latest.time_since_epoch() - now.time_since_epoch();
  retold_offset_ = std::max(offset, retold_offset_.value_or(offset));
}

void OriginRecord::hear_receipt(Instant now, const Address& from, const Receipt& receipt) {
  const bool is_earlier = beacon_ && receipt.number < beacon_->beacon.first_segment;
  if (receipt.number <= number_of(is_earlier ? earlier_receipt_ : receipt_) ||
      !verifications_.take(now, from) || !is_authentic(crypto_, channel_, receipt))
    return;
  if (is_earlier) earlier_receipt_ = receipt;
  if (receipt.number > number_of(receipt_)) receipt_ = receipt;
}

Status OriginRecord::status(Instant now, const Address& asker) const {
  Status status{
      .wall_clock = wall_clock(now), .beacon = beacon_, .published = published_, .receipt = receipt_};
  if (now - rival_heard_ < kGone && rival_ != asker) status.rival = rival_;
  if (run_ && now - run_->heard < kGone && run_->address != asker) status.rival = run_->address;
  if (run_) status.running_clock = run_->clock.latest(now);
  if (retold_offset_) status.retold_clock = EventTime{now.time_since_epoch() + *retold_offset_};
  return status;
}

bool OriginRecord::on_air(Instant now) const {
  return run_ && (!beacon_->beacon.end || now - run_->heard < kGone || tells_latecomers_);
}

void OriginRecord::adopt(const SignedBeacon& beacon) {
  if (edition_of(beacon.beacon) <= edition_of(beacon_)) return;
  if (!beacon_ || beacon.beacon.first_segment != beacon_->beacon.first_segment) {
    run_.reset();
    retold_offset_.reset();
    if (number_of(receipt_) < beacon.beacon.first_segment) earlier_receipt_ = receipt_;
  }
  beacon_ = beacon;
}

}  // namespace mixcast::tracking
