#include "protocol/mesh/uplink/prober.h"

namespace mixcast {
namespace {

// Padding is as large as coded packets, so it goes only along a lane, where both ends hold a seat,
// and never into a full downlink.
bool takes_padding(Instant now, const Seats& seats, const Neighbor& neighbor) {
  return (neighbor.served_lanes != 0 || neighbor.supplies()) && !neighbor.offer.full &&
         seats.held_by(now, neighbor.id);
}

}  // namespace

std::optional<Transmit> Prober::poll_ping(Instant now, ByteSpan buffer) {
  while (const auto called = neighbors_.roll_call().poll()) {
    if (const Neighbor* to = neighbors_.find(*called))
      return send(now, *to, {.ping = RollCall::kPing}, buffer);
  }
  if (uplink_.estimator().probe_due(now)) start(now);
  while (const auto ping = uplink_.estimator().poll_ping(now)) {
    const Neighbor* to = neighbors_.find(ping->to);
    if (to == nullptr) continue;
    uplink_.estimator().note_ping_sent(neighbors_.next_counter(*to));
    return send(now, *to, {.ping = ping->id}, buffer);
  }
  return std::nullopt;
}

std::optional<Transmit> Prober::poll_padding(Instant now, ByteSpan buffer) {
  if (!uplink_.estimator().wants_load() || !uplink_.may_send(now)) return std::nullopt;
  for (std::size_t tried = 0; tried < sinks_.size(); ++tried) {
    const Neighbor* to = neighbors_.find(sinks_[padded_++ % sinks_.size()]);
    if (to == nullptr || !takes_padding(now, neighbors_.seats(), *to)) continue;
    return send(now, *to, {}, buffer);
  }
  uplink_.estimator().abandon_probe(now);
  return std::nullopt;
}

void Prober::handle_probe(const Neighbor& from, const wire::Probe& probe) {
  if (probe.ping) neighbors_.post(from, wire::ProbeReport{*probe.ping, *from.path.echo()});
}

void Prober::start(Instant now) {
  sinks_.clear();
  for (const Neighbor* neighbor : neighbors_.all()) {
    if (takes_padding(now, neighbors_.seats(), *neighbor) && sinks_.size() < sinks_.capacity())
      sinks_.push_back(neighbor->id);
  }
  if (sinks_.empty()) return;
  auto witnesses = sinks_;
  Duration jitter{};
  for (const Neighbor* neighbor : neighbors_.all()) {
    jitter = std::max(jitter, neighbor->path.liveness().jitter());
    if (!takes_padding(now, neighbors_.seats(), *neighbor) && witnesses.size() < witnesses.capacity())
      witnesses.push_back(neighbor->id);
  }
  uplink_.estimator().start_probe(now, {witnesses.data(), witnesses.size()},
                                  {static_cast<int>(sinks_.size()), jitter});
}

Transmit Prober::send(Instant now, const Neighbor& to, wire::Probe probe, ByteSpan buffer) {
  Writer out = Neighborhood::begin(now, buffer);
  if (!probe.ping)
    probe.padding = out.room() - wire::kProbeOverhead - (kMaxDatagram - to.traits.largest_datagram);
  wire::write(out, probe);
  return probe.ping ? neighbors_.finish(now, to, buffer, out) : neighbors_.finish_bulk(now, to, buffer, out);
}

}  // namespace mixcast
