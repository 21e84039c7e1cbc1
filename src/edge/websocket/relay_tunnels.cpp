#include "edge/websocket/relay_tunnels.h"

#include "platform/os/system.h"
#include "protocol/webrtc/signals.h"

namespace mixcast {
namespace {

constexpr int kMaxGuests = 20'000;

}  // namespace

RelayTunnels::RelayTunnels(Viewer& viewer, const ChannelId& channel, TunnelMail& mail)
    : Tunnels(viewer, channel, mail),
      viewer_(viewer),
      cookies_(real_crypto(), fresh_seed()),
      desk_(real_crypto(), channel, fresh_seed(), kMaxGuests) {}

void RelayTunnels::handle_request(Instant now, const Datagram& datagram, const tracking::Request& request) {
  if (request.leaving) return desk_.release(datagram.from);
  tracking::Reply reply = viewer_.trackers().stand_in(now, request, rtc::tunnel_end());
  if (reply.refusal == tracking::Refusal::kNone && viewer_.trackers().beacon()->tickets)
    check_ticket(now, datagram.from, request, reply);
  send_reply(datagram.from, reply);
}

// TCP has proved the address. The cookie is only there to tie a sealed ticket to it.
void RelayTunnels::check_ticket(Instant now, const Address& from, const tracking::Request& request,
                                tracking::Reply& reply) {
  const TrackerClient& trackers = viewer_.trackers();
  reply.cookie = cookies_.issue(now, from);
  reply.proven = cookies_.check(now, from, request.cookie).has_value();
  if (!reply.proven) return;
  if (const auto* secrets = trackers.wallet().secrets()) desk_.set_secrets(*secrets);
  desk_.sweep(now, 0);
  tracking::TicketDesk::Event event{trackers.beacon()->tickets, reply.time, wall_clock()};
  if (const auto* own = trackers.wallet().pass()) event.latest_issue = ticket::read_pass(*own).issued;
  reply.refusal = desk_.admit(now, event, from, request, reply);
}

}  // namespace mixcast
