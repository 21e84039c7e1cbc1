#include "lab/run/pauses.h"

namespace mixcast::lab {
namespace {

// The longest delay, and the longest takeover that etcd's own failover could explain.
constexpr Duration kAftermath = 9s;
// A viewer has settled this long after it began or came back.
constexpr Duration kSettled = 3s;

}  // namespace

void Pauses::add_event(HostId viewer, Duration at, const Event& event) {
  const std::string kind = event.value("event", "");
  if (kind != "played" && kind != "skipped") return;
  const std::lock_guard lock{mutex_};
  (kind == "played" ? lives_[viewer].plays : lives_[viewer].skips).push_back(at);
}

void Pauses::add_fault(HostId viewer, Duration at, bool begins) {
  const std::lock_guard lock{mutex_};
  auto& faults = lives_[viewer].faults;
  if (begins) faults.push_back({at, Duration::max()});
  if (!begins && !faults.empty()) faults.back().high = std::min(faults.back().high, at);
}

Pauses::Summary Pauses::after(Duration change) const {
  const Duration until = change + kAftermath;
  std::vector<Duration> pauses;
  int skipping = 0;
  for (const auto& [viewer, life] : lives_) {
    const auto meets = [&](const Range<Duration>& fault) {
      return fault.low < until && fault.high > change - kSettled;
    };
    if (life.plays.empty() || life.plays.front() > change - kSettled ||
        std::ranges::any_of(life.faults, meets))
      continue;
    Duration longest{};
    for (auto play = std::ranges::lower_bound(life.plays, change); play[-1] < until; ++play) {
      longest = std::max(longest, (play == life.plays.end() ? until : *play) - play[-1]);
      if (play == life.plays.end()) break;
    }
    pauses.push_back(longest);
    skipping +=
        std::ranges::any_of(life.skips, [&](Duration at) { return change <= at && at < until; }) ? 1 : 0;
  }
  if (pauses.empty()) return {};
  std::ranges::sort(pauses);
  return {static_cast<int>(pauses.size()), pauses[pauses.size() / 2], pauses.back(), skipping};
}

}  // namespace mixcast::lab
