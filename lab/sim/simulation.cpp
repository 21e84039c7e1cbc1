#include "lab/sim/simulation.h"

#include <algorithm>

namespace mixcast::lab {
namespace {

// Several for each thread, so that the work can be evened out; and small enough for a round's parcels to
// stay in the cache while they are sorted.
int shards_for_each(int threads, std::size_t hosts) {
  constexpr int kHostsInShard = 512;
  return std::clamp(static_cast<int>(hosts) / threads / kHostsInShard, threads == 1 ? 1 : 4, 64);
}

}  // namespace

Simulation::Simulation(Scenario scenario, const Options& options, int threads, Launcher launch)
    : world_(std::move(scenario), options, threads),
      launch_(std::move(launch)),
      timeline_(world_.scenario, world_.hosts),
      rota_(world_.network, world_.hosts),
      shards_each_(shards_for_each(threads, world_.hosts.size())),
      post_(threads, threads * shards_each_),
      crew_(threads, shards_each_,
            [this](int thread, int shard) { shards_[shard].run_round(desks_[thread], round_); }) {
  for (int thread = 0; thread < threads; ++thread) {
    desks_.push_back({.world = world_,
                      .launch = launch_,
                      .post = post_,
                      .thread = thread,
                      .least_flight = rota_.least_flight(),
                      .tally = world_.record.tallies[thread]});
  }
  const int count = threads * shards_each_;
  for (int index = 0; index < count; ++index) shards_.emplace_back(world_, rota_, index, count);
}

Result<> Simulation::run_until(Duration until) {
  const Duration end = world_.scenario.duration;
  while (round_ < (std::max(round_, until) < end ? until : end + rota_.longest_window())) {
    round_ += rota_.step();
    while (const auto step = timeline_.poll(now() - 1us, world_.network)) schedule(*step);
    crew_.run_round();
    if (auto closed = close_round(); !closed) return closed;
  }
  return {};
}

void Simulation::inject(Step step) {
  step.at = now();
  timeline_.note_exit(step.host);
  schedule(step);
}

Record& Simulation::finish() {
  for (Shard& shard : shards_) shard.finish(desks_.front(), now());
  world_.record.victims_left_out = timeline_.left_out();
  world_.record.sites = world_.network.sites().traffic();
  return world_.record;
}

std::int64_t Simulation::packets() const {
  std::int64_t total = 0;
  for (const Desk& desk : desks_) total += desk.packets;
  return total;
}

std::optional<ViewerStats> Simulation::viewer_stats(HostId host) {
  Process* process = shard_of(host).machine(host).process();
  return process ? process->viewer_stats() : std::nullopt;
}

void Simulation::schedule(const Step& step) {
  shard_of(step.host).schedule(step);
  if (world_.hosts[step.host].role != Role::kViewer) return;
  if (step.kind == Step::kStart) ++audience_;
  if (step.kind == Step::kStop || step.kind == Step::kKill) --audience_;
}

Result<> Simulation::close_round() {
  if (!world_.network.sites().empty()) {
    for (Desk& desk : desks_) routers_.take(desk.for_routers);
    routers_.run(rota_.settled_after(round_), rota_.least_flight(), world_.network, post_);
  }
  post_.next_round();
  for (const Publication& publication : world_.just_published) world_.record.publications.add(publication);
  world_.just_published.clear();
  std::vector<HostId> exited;
  for (Desk& desk : desks_) {
    if (!desk.failure.empty()) return fail("{}", desk.failure);
    if (!desk.exited.empty()) std::ranges::copy(std::exchange(desk.exited, {}), std::back_inserter(exited));
  }
  std::ranges::sort(exited);
  for (const HostId host : exited) timeline_.note_exit(host);
  return {};
}

}  // namespace mixcast::lab
