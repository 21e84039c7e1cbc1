#include "lab/failover/stage.h"

#include "lab/stand_in_crypto.h"

namespace mixcast::lab::failover {
namespace {

constexpr Duration kInspectionPeriod = 250ms;
constexpr Duration kEtcdPatience = 600ms;
constexpr double kDatagramLoss = 0.01;
constexpr Duration kRootsPatience = 400ms;
const Address kViewer{address_of(kAudience).ip, 1};

}  // namespace

Stage::Stage(const Setup& setup)
    : setup(setup),
      footage(setup.length, setup.keyframe_interval, setup.step_back),
      checkers(footage, agenda, setup.sabotage == Sabotage::kViewerTakesAll),
      random_(setup.seed),
      machines_(setup.servers),
      pasts_(setup.servers),
      streams_(agenda, paths, setup.latency),
      tracker_(
          kStart, stand_in_crypto(),
          {.channel = event_key().channel, .wall_clock = wall_clock_at(kStart), .max_viewers = kTrackerSeats},
          {}),
      viewer_(kStart, stand_in_crypto(), event_key().channel, setup.trackers(), PeerId{1}, {}) {}

void Stage::run_for(Duration span) {
  for (const Instant until = agenda.now() + span; agenda.now() < until;) step();
}

void Stage::start(Host host) {
  Machine& machine = machines_[host];
  log(fmt::format("server {} starts", host));
  machine.disk.since = std::min(machine.disk.since, agenda.now());
  machine.server = std::make_unique<Server>(agenda.now(), setup, host, machine.disk, random_.next());
  machine.gave_up = false;
  Past& past = pasts_[host];
  past.started = agenda.now();
  past.awaits_keyframe = true;
  past.next_source = {static_cast<TakeId>(1 + host + kMostServers * past.life)};
  past.term = past.ordered_in = 0;
  standby::Stock stock;
  for (const auto& entry : machine.disk.segments) stock.add(entry.second);
  const Duration reading = 10 * setup.disk_time + (stock.held.empty() ? 0s : setup.stock_time);
  answer(host, reading, std::move(stock));
}

void Stage::kill(Host host) {
  log(fmt::format("server {} ends", host));
  machines_[host].server.reset();
  machines_[host].disk.vouched_until = kLongAgo;
  ++pasts_[host].life;
  pasts_[host].disk_work.clear();
  pasts_[host].unkept.clear();
  streams_.close_all(host);
}

void Stage::swap_disk(Host host, Disk disk) {
  std::vector<const Disk*> others;
  for (const Machine& each : machines_) {
    if (&each != &machines_[host]) others.push_back(&each.disk);
  }
  checkers.note_swap(host, machines_[host].disk, disk, others);
  disk.id = ++disks_made_;
  disk.since = kNever;
  machines_[host].disk = std::move(disk);
}

void Stage::restore_etcd(const standby::Record& record) {
  etcd.record = record;
  etcd_forgot_ = true;
}

void Stage::ask(Host host, standby::Request request) {
  if (!machines_[host].server || machines_[host].frozen > 0) return;
  machines_[host].server->partnership().ask(agenda.now(), request);
  if (request != standby::Request::kForce) return;
  pasts_[host].ordered = pasts_[host].lacked_partner = agenda.now();
  pasts_[host].ordered_in = machines_[host].server->state().term;
}

bool Stage::acts(Host host) const {
  return machines_[host].server && machines_[host].server->state().role == standby::Role::kActing;
}

standby::Status Stage::status(Host host) const {
  return machines_[host].server->partnership().member().status(agenda.now());
}

void Stage::log(const std::string& line) {
  diary_.push_back(fmt::format("{:7.2f} {}", to_seconds(agenda.now() - kStart), line));
}

void Stage::step() {
  const std::size_t violations = checkers.violations().size();
  agenda.step();
  streams_.deliver([&](Host host) { return machines_[host].server.get(); });
  turn_audience();
  for (Host host = 0; host < setup.servers; ++host) {
    encode(host);
    for (auto& work = pasts_[host].disk_work; machines_[host].hung == 0 && !work.empty();) {
      const auto action = std::move(work.front());
      work.pop_front();
      action(machines_[host]);
    }
    if (machines_[host].server && machines_[host].frozen == 0) turn(host);
    keep_input(host);
    watch(host);
  }
  check_exports();
  if (checkers.violations().size() > violations) log_disks();
}

// What is due while a server is down is dropped, and a frozen one finds it waiting.
void Stage::encode(Host host) {
  Past& past = pasts_[host];
  const Instant due = kStart + past.next_frame * kFrameTime + setup.input_lag[host];
  if (agenda.now() < due || past.next_frame == footage.size() || !encoding_) return;
  Cut cut = footage.cut(past.next_frame++, due, setup.two_encoders && host == 1);
  if (!machines_[host].server || machines_[host].unfed > 0 || (past.awaits_keyframe && !cut.keyframe)) return;
  past.awaits_keyframe = false;
  cut.source = std::exchange(past.next_source, past.next_source.plus(cut.size));
  past.unkept.push_back({past.next_frame - 1, due, cut.source});
  machines_[host].server->inbox.cuts.push_back(std::move(cut));
}

void Stage::keep_input(Host host) {
  Machine& machine = machines_[host];
  Past& past = pasts_[host];
  if (machine.frozen + machine.hung + machine.full > 0) return;
  for (; !past.unkept.empty() && agenda.now() - past.unkept.front().born >= 1s; past.unkept.pop_front())
    machine.disk.input[past.started].push_back(past.unkept.front());
}

void Stage::turn(Host host) {
  Server& server = *machines_[host].server;
  server.inbox.reaches_viewers = machines_[host].unreached == 0 && paths.udp_both_ways(host, kAudience);
  if ((agenda.now() - kStart) % kInspectionPeriod == 0s)
    server.inbox.inputs.emplace_back(standby::Room{machines_[host].full == 0});

  Server::Outbox outbox = server.turn(agenda.now());
  for (const std::string& news : outbox.news) log(fmt::format("server {}: {}", host, news));
  for (auto& [to, bytes] : outbox.packets) send(address_of(host), to, std::move(bytes));
  for (Segment& segment : outbox.published) {
    segment.media = machines_[host].disk.segments.at(segment.id).media;
    const SegmentId leave = etcd.alone_from[server.state().term];
    checkers.note_published(host, segment, leave != 0 && leave <= segment.id,
                            pasts_[host].ordered_in == server.state().term);
    // A root orders from a new origin only once a tracker has named it.
    const bool unknown = !viewer_.beacon() || is_new_term(viewer_.beacon()->first_segment, segment.id);
    if (!segment.dealing || unknown || !paths.udp(host, kAudience) || machines_[host].unreached > 0) continue;
    const Receipt receipt = checkers.note_pushed(segment);
    // Our viewer stands for all, of which the first to get a run's segments have heard of that run.
    if (receipt.number != 0 && viewer_.beacon()->first_segment == server.first_segment())
      viewer_.keep_receipt(receipt);
    if (on_push) on_push(host, segment);
    viewer_fed_ = agenda.now();
  }
  const auto route = [&](auto& output) {
    if constexpr (requires { streams_.carry_out(host, output); }) {
      streams_.carry_out(host, std::move(output));
    } else {
      carry_out(host, std::move(output));
    }
  };
  for (standby::Output& output : outbox.outputs) std::visit(route, output);
  for (Segment& segment : outbox.to_store) store(host, std::move(segment));
}

void Stage::send(const Address& from, const Address& to, Bytes bytes) {
  if (!paths.udp(host_at(from), host_at(to)) || random_.chance(kDatagramLoss)) return;
  if (standby::is_detour(bytes) && !paths.detours(host_at(from), host_at(to))) return;
  agenda.after(random_.between(setup.latency, 2 * setup.latency),
               [=, this, bytes = std::move(bytes)]() mutable {
                 const Instant now = agenda.now();
                 if (to == kViewer) return viewer_.handle_datagram(now, {from, bytes, now});
                 if (host_at(to) == kAudience) return tracker_.handle_datagram(now, {from, bytes, now});
                 if (const auto& server = machines_[host_at(to)].server)
                   server->inbox.packets.push_back({from, std::move(bytes), now});
               });
}

void Stage::turn_audience() {
  const Instant now = agenda.now();
  const auto turn = [&](auto& node, const Address& address) {
    if (now >= node.next_wakeup()) node.handle_wakeup(now);
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto sent = node.poll_transmit(now, buffer))
      send(address, sent->to, {buffer.data(), buffer.data() + sent->size});
  };
  if (now - viewer_fed_ > kRootsPatience) viewer_.check_origin(now);
  turn(viewer_, kViewer);
  turn(tracker_, address_of(kAudience));
  while (viewer_.poll_news()) continue;
}

void Stage::store(Host host, Segment segment) {
  const Term term = segment.run.term = machines_[host].server->state().term;
  on_disk(host, [=, this, segment = std::move(segment)](Machine& machine) {
    if (machine.full > 0) {
      machine.gave_up = true;
      return kill(host);
    }
    checkers.note_stored(host, segment);
    stored_at_.emplace(segment.id, agenda.now());
    machine.disk.segments.emplace(segment.id, segment);
    machine.disk.key_mark.add(segment);
    machine.disk.key_mark.add(HighWater{.term = term});
    machine.server->inbox.stored.push_back(segment);
  });
}

// A call may take effect although its answer is lost, and even after its caller has given up or died.
void Stage::carry_out(Host host, const standby::EtcdCall& call) {
  const standby::EtcdAnswer failure{fail("no answer")};
  if (etcd.down > 0) etcd.unanswered.push_back(call);
  if (etcd.down > 0 || !paths.tcp(host, kEtcd)) return answer(host, kEtcdPatience, failure);
  if (etcd.electing > 0) {
    if (random_.chance(0.5)) agenda.after(random_.between(0s, 2s), [=, this] { etcd.serve(call); });
    return answer(host, kEtcdPatience, failure);
  }
  agenda.after(setup.latency, [=, this, life = pasts_[host].life] {
    const standby::Record record = etcd.serve(call);
    if (pasts_[host].life != life) return;
    paths.tcp(host, kEtcd) ? answer(host, setup.latency, standby::EtcdAnswer{record})
                           : answer(host, kEtcdPatience, failure);
  });
}

void Stage::carry_out(Host host, const standby::Read& read) {
  standby::WasRead outcome{read};
  const auto& segments = machines_[host].disk.segments;
  for (auto each = segments.lower_bound(read.first); each != segments.upper_bound(read.last); ++each)
    outcome.segments.push_back(each->second);
  answer(host, setup.disk_time, std::move(outcome));
}

void Stage::carry_out(Host host, standby::Write write) {
  on_disk(host, [=, this, write = std::move(write)](Machine& machine) mutable {
    for (Segment& copy : write.copies) {
      copy.dealing.reset();
      const bool dropped = setup.sabotage == Sabotage::kDiskDropsCopies && random_.chance(0.01);
      if (machine.full > 0 || dropped) continue;
      checkers.note_stored(host, copy);
      machine.disk.segments.emplace(copy.id, std::move(copy));
    }
    machine.server->inbox.inputs.emplace_back(
        standby::WasWritten{machine.full > 0 ? fail("disk full") : Result<>{}});
  });
}

void Stage::carry_out(Host host, const Note& note) {
  on_disk(host, [=, this](Machine& machine) {
    log(fmt::format("server {} notes {}", host, name_of(note)));
    if (setup.sabotage != Sabotage::kDiskDropsNotes) machine.disk.notes.add(note);
    machine.server->inbox.inputs.emplace_back(standby::WasNoted{note});
  });
}

void Stage::carry_out(Host host, const standby::Vouch& vouch) {
  if (machines_[host].hung > 0) return;
  machines_[host].disk.vouched_until = vouch.until;
  if (vouch.until > agenda.now()) pasts_[host].notes_may_be_late = false;
}

void Stage::for_process(Host host, Duration delay, std::function<void(Machine&)> action) {
  agenda.after(delay, [=, this, life = pasts_[host].life, action = std::move(action)] {
    if (pasts_[host].life == life) action(machines_[host]);
  });
}

void Stage::on_disk(Host host, std::function<void(Machine&)> action) {
  for_process(host, setup.disk_time, [=, this](Machine& machine) {
    if (machine.hung == 0 && pasts_[host].disk_work.empty()) return action(machine);
    pasts_[host].disk_work.push_back(action);
  });
}

void Stage::answer(Host host, Duration delay, standby::Input input) {
  for_process(host, delay, [input = std::move(input)](Machine& machine) mutable {
    machine.server->inbox.inputs.push_back(std::move(input));
  });
}

}  // namespace mixcast::lab::failover
