#include "lab/sim/calendar.h"

#include <algorithm>

#include "base/node.h"

namespace mixcast::lab {

static_assert(Crate::kTypicalBytes >= sizeof(Parcel) + kMaxDatagram);

void Calendar::file(Parcel& parcel, Duration round) {
  MIXCAST_CHECK(round >= next_);
  const std::size_t ahead = (round - next_) / step_;
  while (ahead >= rounds_.size()) look_further();
  std::vector<Crate>& crates = rounds_[(first_ + ahead) & (rounds_.size() - 1)];
  if (crates.empty() || !crates.back().fits(parcel)) crates.push_back(empty_crate());
  crates.back().add(parcel, parcel.bytes());
}

std::span<Crate> Calendar::take_round() {
  std::ranges::move(taken_, std::back_inserter(spare_));
  taken_.clear();
  taken_.swap(rounds_[first_]);
  first_ = (first_ + 1) & (rounds_.size() - 1);
  next_ += step_;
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
  std::ranges::rotate(rounds_, rounds_.begin() + static_cast<std::ptrdiff_t>(first_));
  first_ = 0;
  rounds_.resize(2 * rounds_.size());
}

}  // namespace mixcast::lab
