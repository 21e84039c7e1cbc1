#include "lab/sim/shard.h"

#include <algorithm>
#include <numeric>

namespace mixcast::lab {

constexpr std::size_t kTypicalParcel = 112;

Shard::Shard(const World& world, const Rota& rota, int index, int count)
    : index_(index), count_(count), calendar_(-kWarmUp + rota.step(), rota.step()) {
  for (HostId host = index; host < std::ssize(world.hosts); host += count) {
    machines_.emplace_back(world, host);
    turns_.push_back(rota.turns_of(host));
  }
  next_round_.resize(machines_.size(), Duration::max());
}

void Shard::schedule(const Step& step) {
  machine(step.host).schedule(step);
  note_next_due(slot_of(step.host));
}

void Shard::run_round(Desk& desk, Duration round) {
  desk.post.collect(index_, [this](Parcel& parcel) { file(parcel); });
  group_by_host(calendar_.take_round());
  busy_.clear();
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    if (!inbox_of(slot).empty() || next_round_[slot] == round) busy_.push_back(slot);
  }
  for (std::span<const std::size_t> rest = busy_; !rest.empty(); rest = rest.subspan(1)) {
    const std::size_t slot = rest.front();
    const Duration end = std::min(turns_[slot].end_in(round), desk.world.scenario.duration);
    run_host(desk, machines_[slot], inbox_of(slot), end, warm(rest.subspan(1)));
    note_next_due(slot);
  }
}

void Shard::finish(Desk& desk, Duration now) {
  for (Machine& machine : machines_) machine.finish(desk, now);
}

void Shard::file(Parcel& parcel) {
  calendar_.file(parcel, turns_[slot_of(parcel.flight.to.host)].round_for(parcel.due()));
}

void Shard::note_next_due(std::size_t slot) {
  const Duration due = machines_[slot].next_due();
  next_round_[slot] = due == Duration::max() ? due : turns_[slot].round_for(due);
}

std::span<Shard::Arrival> Shard::inbox_of(std::size_t slot) {
  const std::uint32_t begin = slot == 0 ? 0 : inbox_ends_[slot - 1];
  return std::span{arrivals_}.subspan(begin, inbox_ends_[slot] - begin);
}

// Each step takes what the one before it has fetched: a machine, its list, and what is on that.
Prefetcher Shard::warm(std::span<const std::size_t> slots) {
  if (slots.empty()) return {};
  if (slots.size() > 2) prefetch(&machines_[slots[2]], sizeof(Machine));
  if (slots.size() > 1) {
    const auto list = machines_[slots[1]].hot().pieces();
    prefetch(list.data(), list.size_bytes());
  }
  for (const Arrival& arrival : inbox_of(slots[0])) prefetch(arrival.parcel, kTypicalParcel);
  return Prefetcher{machines_[slots[0]].hot()};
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

void Shard::run_host(Desk& desk, Machine& machine, std::span<Arrival> inbox, Duration end, Prefetcher next) {
  std::ranges::sort(inbox);
  for (std::size_t portions = inbox.size() + 1; const Arrival& arrival : inbox) {
    next.fetch_one_of(portions--);
    Parcel& parcel = *arrival.parcel;
    if (arrival.at >= end) break;  // Only the run's last window is cut short.
    if (!parcel.entered_downlink()) {
      machine.advance(desk, arrival.at);
      const auto delivered = desk.world.network.receive(parcel.flight);
      if (!delivered) continue;
      parcel.downlink_us = static_cast<std::int32_t>((*delivered - arrival.at).count());
    }
    if (parcel.due() >= end) {
      if (end < desk.world.scenario.duration) file(parcel);
      continue;
    }
    machine.advance(desk, parcel.due());
    machine.deliver(desk, parcel);
  }
  next.fetch_one_of(1);
  machine.advance(desk, end - 1us);
  machine.list_hot(desk.world.network);
}

}  // namespace mixcast::lab
