#pragma once

#include <vector>

#include "lab/sim/parcel.h"

namespace mixcast::lab {

// Parcels, filed by the round that will see to them. Crates are small and reused, so memory follows the
// number of parcels in flight, and nothing is allocated once that is steady.
class Calendar {
 public:
  Calendar(Duration first, Duration step) : next_(first), step_(step), rounds_(kFirstHorizon) {}

  // That round must still be here.
  void file(Parcel& parcel, Duration round);
  // Removes the next round. Its parcels, in the order of filing, last until the next call.
  [[nodiscard]] std::span<Crate> take_round();

 private:
  static constexpr std::size_t kFirstHorizon = 32;

  Crate empty_crate();
  void look_further();

  Duration next_;
  Duration step_;
  std::vector<std::vector<Crate>> rounds_;  // A ring, a power of two in size.
  std::size_t first_ = 0;
  std::vector<Crate> taken_;
  std::vector<Crate> spare_;
};

}  // namespace mixcast::lab
