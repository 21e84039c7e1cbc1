#pragma once

#include <vector>

#include "lab/sim/calendar.h"
#include "lab/sim/machine.h"
#include "lab/sim/rota.h"

namespace mixcast::lab {

// Every `count`th host, with the parcels on their way to them. One thread at a time runs it.
class alignas(64) Shard {
 public:
  Shard(const World& world, const Rota& rota, int index, int count);

  void schedule(const Step& step);
  // Runs those whose turn it is through their windows, one after the other.
  void run_round(Desk& desk, Duration round);
  void finish(Desk& desk, Duration now);

  [[nodiscard]] Machine& machine(HostId host) { return machines_[slot_of(host)]; }

 private:
  // Sorts in an order that does not depend on which thread posted what.
  struct Arrival {
    Duration at;
    HostId from;
    std::uint32_t filed;
    Parcel* parcel;

    auto operator<=>(const Arrival&) const = default;
  };

  [[nodiscard]] std::size_t slot_of(HostId host) const { return static_cast<unsigned>(host) / count_; }
  void file(Parcel& parcel);
  void note_next_due(std::size_t slot);
  void group_by_host(std::span<Crate> crates);
  [[nodiscard]] std::span<Arrival> inbox_of(std::size_t slot);
  [[nodiscard]] Prefetcher warm(std::span<const std::size_t> slots);
  void run_host(Desk& desk, Machine& machine, std::span<Arrival> inbox, Duration end, Prefetcher next);

  int index_;
  unsigned count_;
  Calendar calendar_;
  std::vector<Machine> machines_;
  // Beside the machines, so that an idle one stays out of the cache.
  std::vector<Turns> turns_;
  std::vector<Duration> next_round_;  // In which it has something to do, parcels apart.
  std::vector<std::size_t> busy_;     // The slots that run in this round.
  std::vector<Arrival> arrivals_;
  std::vector<std::uint32_t> inbox_ends_;  // In arrivals_.
};

}  // namespace mixcast::lab
