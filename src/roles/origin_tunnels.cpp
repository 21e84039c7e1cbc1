#include "roles/origin_tunnels.h"

#include "rtc/signals.h"

namespace mixcast {
namespace {

// Of the uplink. Between the two, an encoder's swings send nobody away.
constexpr double kAdmittedShare = 1.0 / 3;
constexpr double kKeptShare = 1.0 / 2;
constexpr Rate kAssumedStream = Rate::kbps(2500);  // Before the first video.
constexpr Rate kLeastStream = Rate::kbps(500);     // For a still picture, which may begin to move.
// The tracker takes each guest for a site of its own. So all that wait get only what it allows one site.
constexpr double kStrangersPerSecond = 100;
constexpr Duration kWaitWhenFull = 3s;

}  // namespace

void OriginTunnels::set_stream_rate(Rate stream) {
  stream_ = stream;
  while (rate_of(admitted_.size()) > uplink_ * kKeptShare) admitted_.pop_back();
}

bool OriginTunnels::is_full() const { return rate_of(admitted_.size() + 1) > uplink_ * kAdmittedShare; }

void OriginTunnels::handle_request(Instant now, const Datagram& datagram, const tracking::Request& request) {
  const Address& guest = datagram.from;
  if (may_link(guest)) {
    if (request.leaving) handle_close(guest);
    host_.handle_datagram(now, datagram);
  } else if (is_full()) {
    send_reply(guest, {.token = request.token,
                       .sent_us = request.sent_us,
                       .refusal = tracking::Refusal::kBusy,
                       .heartbeat = kWaitWhenFull,
                       .wait = kWaitWhenFull});
  } else if (strangers_.take(now, 1, kStrangersPerSecond)) {
    host_.handle_datagram(now, datagram);
  }
}

// Only a guest whom the tracker has let in takes a place, so nobody without a ticket can fill them.
void OriginTunnels::handle_reply(const Address& guest, tracking::Reply reply) {
  if (reply.beacon) origin_ = reply.beacon->beacon.origin;
  if (reply.refusal == tracking::Refusal::kTicket) handle_close(guest);
  if (reply.proven && reply.refusal == tracking::Refusal::kNone && !may_link(guest)) {
    if (is_full()) return;
    admitted_.push_back(guest);
  }
  if (reply.origin) reply.origin = rtc::tunnel_end();
  if (reply.batch) reply.batch = tracking::Batch{};
  if (reply.batch && may_link(guest)) reply.batch->candidates.push_back({rtc::tunnel_end(), origin_});
  send_reply(guest, reply);
}

bool OriginTunnels::may_link(const Address& guest) const { return std::ranges::count(admitted_, guest) > 0; }

Rate OriginTunnels::rate_of(std::size_t guests) const {
  return (stream_ == Rate{} ? kAssumedStream : std::max(stream_, kLeastStream)) * static_cast<double>(guests);
}

}  // namespace mixcast
