#include "lab/sim/calendar.h"

#include <algorithm>

#include "base/node.h"

namespace mixcast::lab {

static_assert(Crate::kTypicalBytes >= sizeof(Parcel) + kMaxDatagram);

void Calendar::file(Parcel& parcel) {
  MIXCAST_CHECK(parcel.due() >= start_);
  const std::size_t ahead = (parcel.due() - start_) / window_;
  while (ahead >= windows_.size()) look_further();
  std::vector<Crate>& crates = windows_[(first_ + ahead) & (windows_.size() - 1)];
  if (crates.empty() || !crates.back().fits(parcel)) crates.push_back(empty_crate());
  crates.back().add(parcel, parcel.bytes());
}

std::span<Crate> Calendar::take_window() {
  std::ranges::move(taken_, std::back_inserter(spare_));
  taken_.clear();
  taken_.swap(windows_[first_]);
  first_ = (first_ + 1) & (windows_.size() - 1);
  start_ += window_;
  return taken_;
}

Crate Calendar::empty_crate() {
  if (spare_.empty()) spare_.emplace_back().reserve(Crate::kTypicalBytes);
  Crate crate = std::move(spare_.back());
  spare_.pop_back();
  crate.clear();
  return crate;
}

void Calendar::look_further() {
  std::ranges::rotate(windows_, windows_.begin() + static_cast<std::ptrdiff_t>(first_));
  first_ = 0;
  windows_.resize(2 * windows_.size());
}

}  // namespace mixcast::lab
