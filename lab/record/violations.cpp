#include "lab/record/violations.h"

#include <algorithm>

namespace mixcast::lab {

constexpr std::size_t kKept = 20;

void Violations::List::keep(Violation violation) {
  const auto place = std::ranges::upper_bound(earliest, violation);
  earliest.insert(place, std::move(violation));
  if (earliest.size() > kKept) earliest.pop_back();
}

void Violations::add(Promise promise, Violation violation) {
  List& list = lists_[static_cast<std::size_t>(promise)];
  ++list.count;
  list.keep(std::move(violation));
}

void Violations::merge(const Violations& other) {
  for (std::size_t i = 0; i < lists_.size(); ++i) {
    lists_[i].count += other.lists_[i].count;
    for (const Violation& violation : other.lists_[i].earliest) lists_[i].keep(violation);
  }
}

bool Violations::none() const {
  return std::ranges::all_of(lists_, [](const List& list) { return list.count == 0; });
}

}  // namespace mixcast::lab
