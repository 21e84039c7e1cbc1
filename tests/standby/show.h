#pragma once

#include <gmock/gmock.h>

#include "lab/failover/stage.h"

namespace mixcast::lab::failover {

inline constexpr Host kA = 0;
inline constexpr Host kB = 1;

// Those that the next event's first segment tells of.
inline std::set<SegmentId> ends_in_segments(const Disk& disk) {
  std::set<SegmentId> ends;
  for (const Catalog catalog = catalog_of(disk); const StoredRun& run : catalog.runs()) {
    if (run.follows_end()) ends.insert(run.previous);
  }
  return ends;
}

inline bool is_proved(const Disk& disk) { return !has_holes(disk) && !awaits_partner(disk); }
inline bool only_awaits_partner(const Disk& disk) { return !has_holes(disk) && awaits_partner(disk); }

struct Show : Stage {
  explicit Show(const failover::Setup& setup = {}) : Stage(setup) {}

  // A acts, and B stands by.
  void open() {
    start(kA);
    run_for(2s);
    start(kB);
    run_for(10s);
    EXPECT_TRUE(acts(kA) && ready(kB));
  }
  void cut(Host one, std::initializer_list<Host> others, Paths::Protocols protocols = Paths::kBoth) {
    for (const Host other : others) {
      paths.cut(one, other, protocols, 1);
      paths.cut(other, one, protocols, 1);
    }
  }
  void restart(Host host, Disk disk) {
    kill(host);
    swap_disk(host, std::move(disk));
    start(host);
  }
  void stop_encoder() { machine(kA).unfed = machine(kB).unfed = 1; }
  void end_event(Host host) {
    machine(host).server->partnership().end_event(agenda.now(), wall_clock_at(agenda.now()));
  }
  bool ready(Host host) { return machine(host).server->state().ready(); }
  bool holds_every_frame(Host host, int from = 0) {
    std::set<int> frames;
    for (const auto& [id, segment] : machine(host).disk.segments)
      std::ranges::copy(footage.frames_in(segment.media), std::inserter(frames, frames.end()));
    const int count = *frames.rbegin() + 1 - from;
    return count > 0 && std::distance(frames.lower_bound(from), frames.end()) == count;
  }
  // How much of that time a viewer has no picture.
  Duration pause_in(Duration span) {
    const std::size_t before = checkers.played().size();
    run_for(span);
    return span - static_cast<int>(checkers.played().size() - before) * kFrameTime;
  }
  // The other of two servers is started again.
  void expect_proof_with_partner(Host host) {
    start(host == kA ? kB : kA);
    run_for(15s);
    EXPECT_TRUE(is_proved(machine(host).disk));
  }
  void heal_and_check() {
    paths = {};
    for (const Host host : {kA, kB}) {
      if (!machine(host).server) start(host);
    }
    conclude();
    EXPECT_THAT(checkers.violations(), ::testing::IsEmpty());
  }
};

// Ends the event there, as run_origin does. Returns whether its export then has holes.
inline bool doubts_after_end(Show& show, Host host) {
  Partnership& server = show.machine(host).server->partnership();
  server.member().wish_end();
  server.end_input();
  show.machine(host).unfed = 1;
  show.run_for(1s);
  show.end_event(host);
  server.member().copier().note_end(server.member().state().stored.number);
  show.run_for(1s);
  return has_holes(show.machine(host).disk);
}

}  // namespace mixcast::lab::failover
