#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

void record(Host& host, TrackerNews news) {
  if (auto* batch = std::get_if<Candidates>(&news)) host.batches.push_back(*batch);
  if (auto* introduction = std::get_if<Introduction>(&news)) host.callers.push_back(introduction->caller);
  if (auto* retry = std::get_if<RetryLater>(&news)) host.retries.push_back(*retry);
  if (auto* verdicts = std::get_if<tracking::Verdicts>(&news)) host.verdicts.push_back(*verdicts);
}

// The three roles are driven alike.
void with_role(Host& host, const auto& action) {
  if (host.tracker) action(*host.tracker);
  if (host.origin) action(*host.origin);
  if (host.viewer) action(*host.viewer);
}

}  // namespace

World::World(int trackers, TrackerConfig limits) : key_(real_crypto().event_key(Seed{7})), limits_(limits) {
  for (int i = 0; i < trackers; ++i) trackers_.push_back(add_host({.delay = 5ms}).contact.address);
  restart_trackers();
}

Host& World::add_host(Line line) {
  const auto id = static_cast<lab::HostId>(hosts_.size());
  Address address = Address::v4(kFirstIp + id, lab::kListenPort);
  address.browser = line.browser;
  return hosts_.emplace_back(Host{.id = id,
                                  .line = line,
                                  .contact = {address, PeerId{random_.next()}},
                                  .clock_zero = random_.between(0s, 100'000s)});
}

Host& World::add_viewer(Line line, std::string ticket) {
  Host& host = add_host(line);
  call(host, [&](Instant now) {
    host.viewer = std::make_unique<TrackerClient>(now, real_crypto(), key_.channel, trackers_,
                                                  host.contact.id, next_seed());
    host.viewer->set_ticket(ticket);
  });
  return host;
}

Host& World::add_browser(int home, Line line, std::string ticket) {
  line.browser = true;
  Host& host = add_host(line);
  std::vector<Address> trackers = trackers_;
  std::swap(trackers.front(), trackers[home]);
  call(host, [&](Instant now) {
    host.viewer = std::make_unique<TrackerClient>(now, real_crypto(), key_.channel, trackers, host.contact.id,
                                                  next_seed());
    host.viewer->set_ticket(ticket);
    host.viewer->keep_to_one_tracker(now);
  });
  return host;
}

std::vector<Host*> World::add_audience(int count, Line line, Presence presence) {
  std::vector<Host*> audience;
  for (int i = 0; i < count; ++i) {
    Host* host = audience.emplace_back(&add_viewer(line));
    agenda_.emplace(now_ + 400ms,
                    [=, this] { call(*host, [&](Instant) { host->viewer->set_presence(presence); }); });
    run_for(20ms);
  }
  run_for(2500ms);
  return audience;
}

Host& World::add_origin(OriginOptions options) {
  Host& host = add_host({.delay = 5ms});
  restart_origin(host, options);
  return host;
}

void World::restart_origin(Host& host, OriginOptions options) {
  host.contact.id = PeerId{random_.next()};
  AnnouncerConfig config{.key = key_,
                         .trackers = trackers_,
                         .delay = 1500ms,
                         .wall_clock = kEpoch + now_ + options.wall_clock_error,
                         .last_stored = options.last_stored,
                         .key_is_new = options.key_is_new,
                         .last_term = options.last_term,
                         .last_number = options.last_number,
                         .own_tickets = options.tickets,
                         .net_cap = options.net_cap,
                         .own_tracker = options.own_tracker,
                         .last_moment = options.last_moment};
  if (options.trackers_are_partners) config.partners_trackers = trackers_;
  config.elected = options.elected;
  config.tracker_credentials = options.tracker_credentials;
  call(host, [&](Instant now) {
    host.origin = std::make_unique<Announcer>(now, real_crypto(), config, host.contact.id, next_seed());
  });
}

Host& World::start_event() {
  Host& origin = add_origin();
  run_for(500ms);
  return origin;
}

void World::restart_tracker(int index, Duration wall_clock_error) {
  TrackerConfig config = limits_;
  config.channel = key_.channel;
  config.wall_clock = kEpoch + now_ + wall_clock_error;
  Host& host = tracker(index);
  call(host, [&](Instant now) {
    host.tracker = std::make_unique<Tracker>(now, real_crypto(), config, next_seed());
  });
}

void World::restart_trackers(Duration wall_clock_error) {
  for (std::size_t i = 0; i < trackers_.size(); ++i) restart_tracker(static_cast<int>(i), wall_clock_error);
}

void World::kill(Host& host) {
  host.tracker.reset();
  host.origin.reset();
  host.viewer.reset();
}

void World::run_for(Duration span) {
  run_until([] { return false; }, span);
}

Duration World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration start = now_;
  while (!done()) {
    if (agenda_.empty() || agenda_.begin()->first > start + limit) {
      now_ = start + limit;
      break;
    }
    const auto next = agenda_.extract(agenda_.begin());
    now_ = next.key();
    next.mapped()();
  }
  return now_ - start;
}

void World::call(Host& host, const std::function<void(Instant)>& action) {
  action(clock_of(host));
  drive(host);
}

std::vector<Contact> World::ask(Host& viewer) {
  viewer.batches.clear();
  call(viewer, [&](Instant now) { viewer.viewer->want_candidates(now); });
  run_until([&] { return !viewer.batches.empty(); });
  return viewer.batches.empty() ? std::vector<Contact>{} : viewer.batches.front().contacts;
}

void World::inject(Packet packet) {
  agenda_.emplace(now_, [this, packet] { deliver(packet); });
}

Instant World::clock_of(const Host& host) const {
  return Instant{host.clock_zero + now_ + from_ms(to_ms(now_) * host.line.drift)};
}

EventTime World::event_time(const Host& host) const {
  return host.origin ? host.origin->event_time(clock_of(host))
                     : host.viewer->event_time(clock_of(host)).value();
}

Seed World::next_seed() {
  Seed seed{};
  Writer{seed}.u64(random_.next());
  return seed;
}

void World::drive(Host& host) {
  const Instant now = clock_of(host);
  with_role(host, [&](auto& role) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto transmit = role.poll_transmit(now, buffer)) send(host, *transmit, buffer);
    if (role.next_wakeup() == kNever) return;
    const Duration wakeup = now_ + std::max(role.next_wakeup() - now, 1us);
    if (wakeup >= host.wakeup) return;
    host.wakeup = wakeup;
    agenda_.emplace(wakeup, [this, &host] {
      if (host.wakeup != now_) return;
      host.wakeup = Duration::max();
      call(host, [&](Instant at) { with_role(host, [&](auto& woken) { woken.handle_wakeup(at); }); });
    });
  });
  if (host.viewer) {
    while (auto news = host.viewer->poll_news()) record(host, *news);
  }
  if (host.origin) {
    while (const auto caller = host.origin->poll_introduction()) host.callers.push_back(*caller);
    if (const auto warning = host.origin->poll_warning()) host.warnings.push_back(*warning);
  }
}

void World::send(Host& host, const Transmit& transmit, ByteView buffer) {
  const Host& receiver = host_at(transmit.to);
  Packet packet{host.contact.address, transmit.to, {buffer.begin(), buffer.begin() + transmit.size}};
  packet.from.port = host.nat.send(now_, {receiver.id, transmit.to.port});
  host.bytes_sent += static_cast<std::int64_t>(transmit.size) + transmit.to.header_bytes();
  if (wiretap) wiretap(packet);
  if (host.line.cut) return;
  const Duration flight = host.line.uplink_queue + host.line.delay + receiver.line.delay;
  agenda_.emplace(now_ + flight, [this, packet] { deliver(packet); });
}

void World::deliver(Packet packet) {
  Host& host = host_at(packet.to);
  if (host.line.cut || !host.nat.admits(now_, {host_at(packet.from).id, packet.from.port}, packet.to.port))
    return;
  if (!host.tracker && !host.origin && !host.viewer) return host.inbox.push_back(packet);
  call(host, [&](Instant now) {
    with_role(host, [&](auto& role) { role.handle_datagram(now, {packet.from, packet.bytes, now}); });
  });
}

}  // namespace mixcast::tracker_test
