#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/units.h"

namespace mixcast::lab {

// The earliest due comes first, and among equals the first added.
template <typename T>
class DueQueue {
 public:
  struct Entry {
    Duration due;
    std::uint64_t turn;
    std::unique_ptr<T> item;
  };

  void add(Duration due, std::unique_ptr<T> item) {
    heap_.push_back({due, added_++, std::move(item)});
    std::ranges::push_heap(heap_, kLater);
  }

  std::optional<Entry> take_due(Duration now) {
    if (heap_.empty() || heap_.front().due > now) return std::nullopt;
    std::ranges::pop_heap(heap_, kLater);
    Entry entry = std::move(heap_.back());
    heap_.pop_back();
    return entry;
  }

 private:
  static constexpr auto kLater = [](const Entry& a, const Entry& b) {
    return a.due != b.due ? a.due > b.due : a.turn > b.turn;
  };

  std::vector<Entry> heap_;
  std::uint64_t added_ = 0;
};

}  // namespace mixcast::lab
