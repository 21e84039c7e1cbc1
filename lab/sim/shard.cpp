#include "lab/sim/shard.h"

#include <algorithm>
#include <numeric>

namespace mixcast::lab {

Shard::Shard(const World& world, int index, int count, Duration window)
    : index_(index), count_(count), calendar_(-kWarmUp, window) {
  for (HostId host = index; host < std::ssize(world.hosts); host += count)
    machines_.emplace_back(world, host);
  next_due_.resize(machines_.size(), Duration::max());
}

void Shard::schedule(const Step& step) {
  machine(step.host).schedule(step);
  next_due_[slot_of(step.host)] = machine(step.host).next_due();
}

void Shard::run_window(Desk& desk, Duration end) {
  desk.post.collect(index_, [this](Parcel& parcel) { calendar_.file(parcel); });
  group_by_host(calendar_.take_window());
  std::uint32_t begin = 0;
  for (std::size_t slot = 0; slot < machines_.size(); begin = inbox_ends_[slot++]) {
    warm_after(desk, slot);
    const auto inbox = std::span{arrivals_}.subspan(begin, inbox_ends_[slot] - begin);
    if (inbox.empty() && next_due_[slot] >= end) continue;
    run_host(desk, machines_[slot], inbox, end);
    next_due_[slot] = machines_[slot].next_due();
  }
}

void Shard::finish(Desk& desk, Duration now) {
  for (Machine& machine : machines_) machine.finish(desk, now);
}

// Two hosts ahead, a machine; one ahead, what that machine points to.
void Shard::warm_after(const Desk& desk, std::size_t slot) const {
  if (slot + 2 >= machines_.size()) return;
  prefetch(&machines_[slot + 2], sizeof(Machine));
  if (const Machine& next = machines_[slot + 1]; next.process()) {
    constexpr std::size_t kHeadOfProcess = 256;
    prefetch(next.process(), kHeadOfProcess);
    const auto line = desk.world.network.state_of(next.id());
    prefetch(line.data(), line.size());
  }
}

// A counting sort.
void Shard::group_by_host(std::span<Crate> crates) {
  inbox_ends_.assign(machines_.size() + 1, 0);
  for (Crate& crate : crates) {
    crate.warm();
    crate.for_each([this](Parcel& parcel) { ++inbox_ends_[slot_of(parcel.flight.to.host) + 1]; });
  }
  std::partial_sum(inbox_ends_.begin(), inbox_ends_.end(), inbox_ends_.begin());
  arrivals_.resize(std::max<std::size_t>(arrivals_.size(), inbox_ends_.back()));
  for (Crate& crate : crates) {
    crate.for_each([this](Parcel& parcel) {
      const std::uint32_t place = inbox_ends_[slot_of(parcel.flight.to.host)]++;
      arrivals_[place] = {parcel.flight.arrives, parcel.flight.from.host, place, &parcel};
    });
  }
}

void Shard::run_host(Desk& desk, Machine& machine, std::span<Arrival> inbox, Duration end) {
  std::ranges::sort(inbox);
  for (const Arrival& arrival : inbox) {
    Parcel& parcel = *arrival.parcel;
    if (arrival.at >= end) break;  // Only the run's last window is cut short.
    if (!parcel.entered_downlink()) {
      machine.advance(desk, arrival.at);
      const auto delivered = desk.world.network.receive(parcel.flight);
      if (!delivered) continue;
      parcel.downlink_us = static_cast<std::int32_t>((*delivered - arrival.at).count());
    }
    if (parcel.due() >= end) {
      if (end < desk.world.scenario.duration) calendar_.file(parcel);
      continue;
    }
    machine.advance(desk, parcel.due());
    machine.deliver(desk, parcel);
  }
  machine.advance(desk, end - 1us);
}

}  // namespace mixcast::lab
