#include "lab/network/network.h"

#include <algorithm>

#include "lab/source/distributions.h"

namespace mixcast::lab {
namespace {

constexpr Duration kReorderHold = 10ms;

void add_transfer(std::unique_ptr<Transfers>& transfers, Duration now, DropTailQueue& queue) {
  if (!transfers) transfers = std::make_unique<Transfers>();
  transfers->add(now, queue);
}

}  // namespace

Network::Network(const Scenario& scenario, const std::vector<Host>& hosts)
    : addresses_(hosts),
      sites_(scenario, hosts),
      region_rtt_(scenario.network.region_rtt),
      hiccup_(scenario.network.hiccup),
      hiccup_every_(std::max<Duration>(scenario.network.hiccup_every, 1ms)) {
  lines_.reserve(hosts.size());
  for (const Host& host : hosts) {
    places_.push_back({.region = static_cast<std::uint8_t>(host.region),
                       .access_us = static_cast<std::uint32_t>(host.access.count()),
                       .jitter_ms = static_cast<float>(to_ms(host.jitter)),
                       .reorder = static_cast<float>(host.reorder)});
    lines_.push_back(
        {.download = host.download.value_or(Rate{}),
         .upload = host.upload,
         .uplink{host.upload, host.queue},
         .loss{host.loss, host.loss_burst},
         .random = random_for(scenario, "line", lines_.size()),
         .nat = Nat{host.nat, addresses_.ports_of(static_cast<HostId>(lines_.size()))},
         .hiccups_in_step =
             hiccup_ > 0ms &&
             random_for(scenario, "hiccups", lines_.size()).chance(scenario.network.hiccup_share),
         .jitter = Jitter{scenario.network.jitter},
         .hiccups = Hiccups{host, scenario.duration, random_for(scenario, "link hiccups", lines_.size())}});
    if (host.download) lines_.back().downlink.emplace(*host.download, host.queue);
  }
}

Sent Network::send(Duration now, HostId from, Endpoint to, int ip_bytes) {
  Line& line = lines_[from];
  line.sent.add(now, ip_bytes);
  if (line.cut) return {};
  if (line.hiccups_in_step && now > hiccup_) now += std::max<Duration>(hiccup_ - now % hiccup_every_, 0ms);
  const std::uint16_t port = to.is_private ? kListenPort : line.nat.send(now, to);
  if (line.uploads) line.uploads->run_until(now, line.uplink);
  const auto passage = line.hiccups.push(line.uplink, now, ip_bytes);
  if (!passage) return {};
  if (line.loss.drops(line.random) || to.host < 0 || to.host >= host_count())
    return {.waited = passage->waited};
  const bool stays_inside =
      to.is_private || (to.host != from && addresses_.outside({from}).host == addresses_.outside(to).host);
  if (stays_inside && !sites_.connects(from, to.host, to.is_private)) return {.waited = passage->waited};
  Flight flight{.arrives = disturb(passage->leaves, from, to.host),
                .from{from, port, to.is_private},
                .to = to,
                .ip_bytes = ip_bytes,
                .side = line.side};
  route(flight, stays_inside);
  return {.waited = passage->waited, .flight = flight};
}

void Network::route(Flight& flight, bool stays_inside) const {
  flight.arrives += access(flight.from.host);
  if (stays_inside) {
    flight.arrives += kLanDelay + access(flight.to.host);
  } else if (sites_.holds(flight.from.host)) {
    flight.arrives += kLanDelay;
    flight.leg = Leg::kToSendersRouter;
  } else {
    cross_core(flight);
  }
}

void Network::cross_core(Flight& flight) const {
  flight.arrives += core_delay(flight.from.host, flight.to.host);
  flight.leg = sites_.holds(flight.to.host) ? Leg::kToReceiversRouter : Leg::kToReceiver;
  if (flight.leg == Leg::kToReceiver) flight.arrives += access(flight.to.host);
}

bool Network::cross_shared_line(Flight& flight) {
  const bool leaves_site = flight.leg == Leg::kToSendersRouter;
  const auto crossed = leaves_site ? sites_.carry_out(flight.arrives, flight.from.host, flight.ip_bytes)
                                   : sites_.carry_in(flight.arrives, flight.to.host, flight.ip_bytes);
  if (!crossed) return false;
  flight.arrives = *crossed;
  if (leaves_site) {
    cross_core(flight);
  } else {
    flight.arrives += kLanDelay + access(flight.to.host);
    flight.leg = Leg::kToReceiver;
  }
  return true;
}

std::optional<Duration> Network::receive(const Flight& flight) {
  Line& line = lines_[flight.to.host];
  if (line.cut || line.side != flight.side) return std::nullopt;
  Duration delivered = flight.arrives;
  if (line.downlink) {
    if (line.downloads) line.downloads->run_until(flight.arrives, *line.downlink);
    const auto passage = line.hiccups.push(*line.downlink, flight.arrives, flight.ip_bytes);
    if (!passage) return std::nullopt;
    delivered = passage->leaves;
  }
  if (!flight.to.is_private && !line.nat.admits(flight.arrives, flight.from, flight.to.port))
    return std::nullopt;
  if (flight.from.host == kOriginHost) line.from_origin.add(flight.arrives, flight.ip_bytes);
  return delivered;
}

void Network::apply(const Step& step) {
  Line& line = lines_[step.host];
  switch (step.kind) {
    case Step::kCut:
      line.cut = true;
      break;
    case Step::kPartition:
      line.side = static_cast<std::int16_t>(step.side);
      break;
    case Step::kReconnect:
      line.cut = false;
      line.side = 0;
      break;
    case Step::kThrottle:
      line.uplink.set_rate(line.upload * step.factor);
      break;
    case Step::kUnthrottle:
      line.uplink.set_rate(line.upload);
      break;
    case Step::kNarrow:
      line.downlink->set_rate(std::min(step.downlink, line.download));
      break;
    case Step::kWiden:
      line.downlink->set_rate(line.download);
      break;
    case Step::kUpload:
      add_transfer(line.uploads, step.at, line.uplink);
      break;
    case Step::kDownload:
      add_transfer(line.downloads, step.at, *line.downlink);
      break;
    case Step::kEndTransfers:
      line.uploads.reset();
      line.downloads.reset();
      break;
    default:
      break;
  }
}

Duration Network::least_delay() const {
  Duration least = sites_.empty() ? Duration::max() : kLanDelay;
  for (const auto& row : region_rtt_) least = std::min(least, std::ranges::min(row) / 2);
  return least;
}

std::int64_t Network::recently_sent(Duration now, HostId host) const { return lines_[host].sent.sum(now); }

std::int64_t Network::recently_from_origin(Duration now, HostId host) const {
  return lines_[host].from_origin.sum(now);
}

// The sender draws for both ends of the path, which lets it keep the path's order by itself.
Duration Network::disturb(Duration leaves, HostId from, HostId to) {
  Line& line = lines_[from];
  Duration delayed = line.jitter.delay(leaves, to, line.random);
  for (const float mean_ms : {places_[from].jitter_ms, places_[to].jitter_ms}) {
    if (mean_ms > 0) delayed += from_ms(mean_ms * exponential(line.random));
  }
  if (places_[from].jitter_ms + places_[to].jitter_ms > 0) delayed = line.order.keep(leaves, to, delayed);
  const bool held = places_[to].reorder > 0 && line.random.chance(places_[to].reorder);
  return held ? delayed + kReorderHold : delayed;
}

Duration Network::path_delay(HostId from, HostId to) const {
  return access(from) + core_delay(from, to) + access(to);
}

Duration Network::core_delay(HostId from, HostId to) const {
  return region_rtt_[places_[from].region][places_[to].region] / 2;
}

}  // namespace mixcast::lab
