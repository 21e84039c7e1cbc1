#include "lab/sim/edge_host.h"

namespace mixcast::lab {

EdgeHost::EdgeHost(Instant now, Node& udp, StreamSite& site, EventTime wall_offset)
    : site_(site),
      wall_offset_(wall_offset),
      gateway_(udp),
      loop_(gateway_, kServerSendTime, kServerHandshakeTime),
      server_(1,
              [this](Instant at, const http::Request& request) {
                return site_.respond(at, wall_offset_ + at.time_since_epoch(), request);
              }),
      next_tick_(now),
      measured_(now) {}

void EdgeHost::handle_datagram(Instant now, const Datagram& datagram) {
  web::is_tcp(datagram.bytes) ? server_.handle_packet(now, datagram) : loop_.handle_datagram(now, datagram);
}

void EdgeHost::handle_wakeup(Instant now) {
  server_.handle_wakeup(now);
  if (now < next_tick_) return;
  next_tick_ = now + StreamSite::kTick;
  site_.tick(now, wall_offset_ + now.time_since_epoch());
}

void EdgeHost::handle_stop(Instant now) {
  loop_.handle_stop(now);
  site_.drain();
}

// The loop's turn may give the streams a segment, and the server must know the time before that.
std::optional<Transmit> EdgeHost::poll_transmit(Instant now, ByteSpan buffer) {
  if (const auto transmit = server_.poll_transmit(now, buffer)) return transmit;
  const auto transmit = loop_.poll_transmit(now, buffer);
  return transmit ? transmit : server_.poll_transmit(now, buffer);
}

Instant EdgeHost::next_wakeup() const {
  return std::min({loop_.next_wakeup(), server_.next_wakeup(), next_tick_});
}

void EdgeHost::measure(Instant now, Coordinator::Survey& survey) {
  const Duration elapsed = now - std::exchange(measured_, now);
  survey.shards.front().busy = udp_load_.note(elapsed, loop_.worked());
  survey.http_viewers = site_.stats(now).viewers;
  survey.http_experience.heads.unmeasured = survey.http_viewers;
  survey.http_booked = site_.stats(now).rate;
  survey.http_bytes = server_.bytes_sent();
  survey.http_busy = web_load_.note(elapsed, server_.worked());
}

double EdgeHost::Load::note(Duration elapsed, Duration total) {
  const double seconds = to_seconds(elapsed);
  busy += (to_seconds(total - std::exchange(worked, total)) - busy * seconds) / std::max(seconds, 1.0);
  return busy;
}

}  // namespace mixcast::lab
