#pragma once

#include <vector>

#include "lab/sim/parcel.h"

namespace mixcast::lab {

// Parcels, filed by the window in which they are due. Crates are small and reused, so memory follows the
// number of parcels in flight, and nothing is allocated once that is steady.
class Calendar {
 public:
  Calendar(Duration start, Duration window) : start_(start), window_(window), windows_(kFirstHorizon) {}

  // It must not be due before the first window that is still here.
  void file(Parcel& parcel);
  // Removes the first window. Its parcels, in the order of filing, last until the next call.
  [[nodiscard]] std::span<Crate> take_window();

 private:
  static constexpr std::size_t kFirstHorizon = 32;

  Crate empty_crate();
  void look_further();

  Duration start_;
  Duration window_;
  std::vector<std::vector<Crate>> windows_;  // A ring, a power of two in size.
  std::size_t first_ = 0;
  std::vector<Crate> taken_;
  std::vector<Crate> spare_;
};

}  // namespace mixcast::lab
