#pragma once

#include <vector>

#include "lab/sim/calendar.h"
#include "lab/sim/machine.h"

namespace mixcast::lab {

// Every `count`th host, with the parcels on their way to them. One thread at a time runs it.
class alignas(64) Shard {
 public:
  Shard(const World& world, int index, int count, Duration window);

  void schedule(const Step& step);
  // Runs one host after the other through the next window, which stops short of `end`.
  void run_window(Desk& desk, Duration end);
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
  void group_by_host(std::span<Crate> crates);
  void warm_after(const Desk& desk, std::size_t slot) const;
  void run_host(Desk& desk, Machine& machine, std::span<Arrival> inbox, Duration end);

  int index_;
  unsigned count_;
  Calendar calendar_;
  std::vector<Machine> machines_;
  std::vector<Duration> next_due_;  // Each machine's, so that an idle one stays out of the cache.
  std::vector<Arrival> arrivals_;
  std::vector<std::uint32_t> inbox_ends_;  // In arrivals_.
};

}  // namespace mixcast::lab
