// What the checkers are shown of the stage, and when.

#include "lab/failover/stage.h"

namespace mixcast::lab::failover {
namespace {

constexpr Duration kExportPeriod = 2s;
// For news of a full disk, or of a partner's segments, to take effect.
constexpr Duration kNotice = 2s;
constexpr Duration kRecovery = 15s;
// From the organizer's order to acting, if etcd is slow and the candidate is frozen in between.
constexpr Duration kOrderLife = 30s;

EventTime newest_on(const Disk& disk, const auto& counts) {
  EventTime newest;
  for (const auto& [id, segment] : disk.segments) {
    if (counts(segment)) newest = std::max(newest, segment.born);
  }
  return newest;
}

}  // namespace

void Stage::watch(Host host) {
  const Machine& machine = machines_[host];
  Past& past = pasts_[host];
  const auto is_awake = [&](Host each) { return machines_[each].server && machines_[each].frozen == 0; };
  past.notes_may_be_late = past.notes_may_be_late || machine.hung > 0;
  if (machine.full == 0 || !is_awake(host)) past.had_room = agenda.now();
  for (Host other = 0; other < setup.servers; ++other) {
    if (other == host || !is_awake(host) || !is_awake(other) || !paths.udp_both_ways(host, other)) {
      past.in_touch_since[other] = agenda.now();
    } else if (agenda.now() - past.in_touch_since[other] > kNotice) {
      checkers.note_told(host, other, agenda.now() - kNotice);
    }
  }
  watch_order(host);
  if (!acts(host) || past.term == machine.server->state().term) return;
  past.term = machine.server->state().term;
  checkers.note_term(host, past.term, machine.disk);
  if (!setup.even_if_unfit && agenda.now() - past.ordered > kOrderLife) check_fit(host);
}

// An order to go on from one disk is spent once a partner has been back for a while.
void Stage::watch_order(Host host) {
  Past& past = pasts_[host];
  bool aided = false;
  for (Host other = 0; other < setup.servers; ++other) {
    const Machine& partner = machines_[other];
    aided =
        aided || (past.in_touch_since[other] < agenda.now() && paths.tcp(host, other) &&
                  partner.full + partner.hung == 0 && !partner.server->partnership().member().incomplete());
  }
  if (!aided) past.lacked_partner = agenda.now();
  if (agenda.now() - past.lacked_partner > kNotice) past.ordered_in = 0;
}

// Of what was published before it started, it can have nothing but copies.
void Stage::check_fit(Host host) {
  const Past& past = pasts_[host];
  if (agenda.now() - past.had_room > 2 * kNotice)
    checkers.violate(Promise::kOnlyFitActs, fmt::format("server {} took over with a full disk", host));
  const EventTime started = wall_clock_at(past.started);
  // Once segments have gone with their only disk, a newer one no longer shows that older ones exist.
  const EventTime until = checkers.destroyed() == 0 ? EventTime::max() : started;
  // No packet can have told of a backlog that a disk has only just stored.
  const auto counts = [&](const Segment& segment) {
    const auto stored = stored_at_.find(segment.id);
    const bool is_news =
        stored != stored_at_.end() && agenda.now() - stored->second <= 2 * (setup.latency + kStep);
    return segment.born <= until && (!is_news || checkers.was_published(segment.id));
  };
  for (const Machine& other : machines_) {
    const EventTime known = std::min({newest_on(other.disk, counts), etcd.record.published.born, started});
    if (known - newest_on(machines_[host].disk, [](const Segment&) { return true; }) > kNotice)
      checkers.violate(Promise::kOnlyFitActs,
                       fmt::format("server {} took over before it had caught up", host));
  }
}

// Once etcd has forgotten, a server with an empty disk cannot know that the event began before it.
void Stage::check_exports() {
  if ((agenda.now() - kStart) % kExportPeriod != 0s) return;
  for (Host host = 0; host < setup.servers; ++host) {
    checkers.check_export(host, machines_[host].disk, !etcd_forgot_, pasts_[host].notes_may_be_late);
    if (setup.harsh) checkers.check_proof(host, machines_[host].disk);
  }
}

void Stage::log_disks() {
  for (Host host = 0; host < setup.servers; ++host) {
    const Disk& disk = machines_[host].disk;
    for (const Catalog catalog = catalog_of(disk); const StoredRun& run : catalog.runs()) {
      log(fmt::format(
          "server {} has frames {} to {} of term {}, born at {:.2f} s, as {} to {} after {}, joint {}", host,
          footage.frames_in(disk.segments.at(run.first).media).front(),
          footage.frames_in(disk.segments.at(run.last).media).back(), run.id.term,
          to_seconds(run.began - wall_clock_at(kStart)), run.first, run.last, run.previous,
          static_cast<int>(run.joint)));
    }
  }
}

void Stage::conclude() {
  run_for(kRecovery);
  const std::size_t played = checkers.played().size();
  run_for(1s);
  int acting = 0;
  int ready = 0;
  for (Host host = 0; host < setup.servers; ++host) {
    acting += acts(host) ? 1 : 0;
    ready += machines_[host].server && machines_[host].server->state().ready() ? 1 : 0;
  }
  if (acting != 1 || ready != setup.servers - 1 || checkers.played().size() == played) {
    checkers.violate(Promise::kRecovers,
                     fmt::format("{} act, {} are ready, and a viewer plays {} frames a second", acting, ready,
                                 checkers.played().size() - played));
  }

  encoding_ = false;
  run_for(2 * kNotice);
  std::vector<const Disk*> disks;
  for (const Machine& machine : machines_) disks.push_back(&machine.disk);
  if (setup.harsh) checkers.check_input(machines_.front().disk, disks);
  for (Host host = 0; host < setup.servers; ++host) {
    checkers.check_holds_all(host, machines_[host].disk);
    checkers.check_export(host, machines_[host].disk, true);
    checkers.check_no_false_alarm(host, machines_[host].disk);
    if (machines_[host].server && machines_[host].server->partnership().member().incomplete())
      checkers.violate(Promise::kRecovers, fmt::format("server {}'s archive is still incomplete", host));
  }
  if (!checkers.violations().empty()) log_disks();
}

}  // namespace mixcast::lab::failover
