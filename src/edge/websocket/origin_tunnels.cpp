#include "edge/websocket/origin_tunnels.h"

#include "protocol/mesh/tuning.h"
#include "protocol/webrtc/signals.h"

namespace mixcast {
namespace {

// Of the uplink. Between the two, an encoder's swings send nobody away.
constexpr double kAdmittedShare = 1.0 / 3;
constexpr double kKeptShare = 1.0 / 2;
// The same for the guests and one more stream, without which a lane would not reach the mesh at all. With
// their overhead, streams can book about three quarters of an origin's uplink.
constexpr double kAdmittedWithMesh = 0.6;
constexpr double kKeptWithMesh = 0.7;
constexpr Rate kAssumedStream = Rate::kbps(2500);  // Before the first video.
constexpr Rate kLeastStream = Rate::kbps(500);     // For a still picture, which may begin to move.
// The tracker's rates take each guest for a site of its own. So all that wait get only what it allows one
// site.
constexpr double kStrangersPerSecond = 100;
constexpr Duration kWaitWhenFull = 3s;

}  // namespace

OriginTunnels::OriginTunnels(Node& host, const ChannelId& channel, TunnelMail& mail, Rate uplink)
    : Tunnels(host, channel, mail),
      host_(host),
      channel_(channel),
      uplink_(uplink),
      strangers_(kStrangersPerSecond) {}

void OriginTunnels::set_stream_rate(Rate stream) {
  stream_ = stream;
  while (!admitted_.empty() && !keeps(admitted_.size())) {
    free_place(admitted_.back());
    admitted_.pop_back();
  }
}

void OriginTunnels::handle_request(Instant now, const Datagram& datagram, const tracking::Request& request) {
  const Address& guest = datagram.from;
  if (request.leaving) return release(now, guest);
  if (!may_link(guest) && !strangers_.take(now, caller_of(guest))) return;
  if (on_request) on_request(guest, caller_of(guest));
  if (may_link(guest) || has_place(now, guest)) return host_.handle_datagram(now, datagram);
  send_reply(guest, {.token = request.token,
                     .sent_us = request.sent_us,
                     .refusal = tracking::Refusal::kBusy,
                     .heartbeat = kWaitWhenFull,
                     .wait = kWaitWhenFull});
}

// Only a guest whom the tracker has let in takes a place, so nobody without a ticket can fill them.
void OriginTunnels::handle_reply(Instant now, const Address& guest, tracking::Reply reply) {
  if (reply.beacon) origin_ = reply.beacon->beacon.origin;
  if (reply.refusal == tracking::Refusal::kTicket) release(now, guest);
  cookies_[guest] = reply.cookie;
  if (reply.proven && reply.refusal == tracking::Refusal::kNone && !may_link(guest)) {
    if (!has_place(now, guest)) return release(now, guest);
    admit(now, guest);
  }
  if (stands_by && stands_by() && reply.edition != 0 && !has_ended(reply.edition)) send_away(guest);
  if (reply.origin) reply.origin = rtc::tunnel_end();
  if (reply.batch) reply.batch = tracking::Batch{};
  if (reply.batch && may_link(guest)) reply.batch->candidates.push_back({rtc::tunnel_end(), origin_});
  send_reply(guest, reply);
}

void OriginTunnels::handle_close(Instant now, const Address& guest) {
  release(now, guest);
  cookies_.erase(guest);
}

bool OriginTunnels::may_link(const Address& guest) const { return std::ranges::count(admitted_, guest) > 0; }

// It says goodbye in the guest's name. Otherwise one stranger, by coming again and again, could fill the
// tracker's table.
void OriginTunnels::release(Instant now, const Address& guest) {
  if (std::erase(admitted_, guest) > 0) vacated_[guest] = now;
  const auto cookie = cookies_.find(guest);
  if (cookie == cookies_.end()) return;
  Bytes bytes(kMaxDatagram);
  bytes.resize(
      tracking::encode(channel_, tracking::Request{.cookie = cookie->second, .leaving = true}, bytes));
  host_.handle_datagram(now, {guest, bytes, now});
}

// One who has given way is served for a lease more, so only one may do so in that time.
bool OriginTunnels::has_place(Instant now, const Address& guest) {
  std::erase_if(vacated_, [&](const auto& gone) {
    return now - gone.second > tuning::kLease && places_.remove(gone.first);
  });
  return admits(places_.size() + 1) ||
         (places_.most_held() > places_.held_by(caller_of(guest)) + 1 && now - displaced_ > tuning::kLease);
}

void OriginTunnels::admit(Instant now, const Address& guest) {
  if (!admits(places_.size() + 1)) {
    const Address in_the_way = *places_.next_to_go();
    release(now, in_the_way);
    free_place(in_the_way);
    displaced_ = now;
  }
  free_place(guest);  // It may have had one before.
  std::ignore = places_.add(caller_of(guest), guest);
  admitted_.push_back(guest);
}

void OriginTunnels::free_place(const Address& guest) {
  places_.remove(guest);
  vacated_.erase(guest);
}

bool OriginTunnels::admits(std::size_t guests) const {
  return rate_of(guests) <= uplink_ * kAdmittedShare && rate_of(guests + 1) <= uplink_ * kAdmittedWithMesh;
}

bool OriginTunnels::keeps(std::size_t guests) const {
  return rate_of(guests) <= uplink_ * kKeptShare && rate_of(guests + 1) <= uplink_ * kKeptWithMesh;
}

Rate OriginTunnels::rate_of(std::size_t guests) const {
  return (stream_ == Rate{} ? kAssumedStream : std::max(stream_, kLeastStream)) * static_cast<double>(guests);
}

}  // namespace mixcast
