#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace mixcast::lab {

enum class Promise { kExact, kOrder, kSmooth, kStall, kDurable };
inline constexpr std::array<std::string_view, 5> kPromiseNames{"exact", "order", "smooth", "stall",
                                                               "durable"};

struct Violation {
  static constexpr int kOrigin = -1;

  Duration at{};
  int viewer = kOrigin;
  std::string cause;

  auto operator<=>(const Violation&) const = default;
};

// Counts them all, and keeps the earliest few for each promise.
class Violations {
 public:
  void add(Promise promise, Violation violation);
  void merge(const Violations& other);

  [[nodiscard]] std::int64_t count(Promise promise) const { return of(promise).count; }
  [[nodiscard]] const std::vector<Violation>& earliest(Promise promise) const { return of(promise).earliest; }
  [[nodiscard]] bool none() const;

 private:
  struct List {
    std::int64_t count = 0;
    std::vector<Violation> earliest;

    void keep(Violation violation);
  };
  [[nodiscard]] const List& of(Promise promise) const { return lists_[static_cast<std::size_t>(promise)]; }

  std::array<List, kPromiseNames.size()> lists_;
};

}  // namespace mixcast::lab
