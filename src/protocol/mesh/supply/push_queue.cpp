#include "protocol/mesh/supply/push_queue.h"

#include <algorithm>
#include <utility>

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// A total order, so that no library's heap decides between equals.
bool leaves_later(const Push& a, const Push& b) {
  if (a.turn != b.turn) return a.turn > b.turn;
  const auto key = [](const Push& push) {
    return std::tuple{push.segment, push.neighbor.link, push.lane, int{push.index}};
  };
  return key(a) > key(b);
}

}  // namespace

void PushQueue::Heap::add(const Push& push) {
  if (!run_.empty() && leaves_later(run_.back(), push)) {
    rest_.push_back(push);
    std::ranges::push_heap(rest_, leaves_later);
  } else {
    run_.push_back(push);
  }
}

Push PushQueue::Heap::pop() {
  const Push push = front();
  if (!run_leads()) {
    std::ranges::pop_heap(rest_, leaves_later);
    rest_.pop_back();
  } else if (++taken_ > run_.size() * 7 / 8) {
    run_.erase(run_.begin(), run_.begin() + static_cast<std::ptrdiff_t>(std::exchange(taken_, 0)));
  }
  return push;
}

bool PushQueue::Heap::run_leads() const {
  return rest_.empty() || (!run_.empty() && !leaves_later(run_[taken_], rest_.front()));
}

void PushQueue::add(const Push& push) {
  if (size_ >= (push.send_class == SendClass::kBacklog ? capacity_ / 2 : capacity_)) return;
  heap(push.send_class).add(push);
  ++size_;
}

std::optional<Push> PushQueue::take(Instant now, bool repair_first) {
  while (!empty()) {
    Heap& heap = repair_first && presses(now) ? this->heap(SendClass::kRepair)
                                              : *std::ranges::find_if_not(heaps_, &Heap::empty);
    const Push push = heap.pop();
    --size_;
    if (now - push.queued < tuning::kLiveAge + push.burst) return push;
  }
  return std::nullopt;
}

bool PushQueue::presses(Instant now) const {
  const Heap& repairs = heap(SendClass::kRepair);
  return !repairs.empty() && repairs.front().turn <= now &&
         size(SendClass::kFeed) + size(SendClass::kLive) > 0;
}

Duration PushQueue::lag(Instant now) const {
  const auto lag_of = [now](const Heap& live) { return live.empty() ? 0ms : now - live.front().queued; };
  return std::max(lag_of(heap(SendClass::kFeed)), lag_of(heap(SendClass::kLive)));
}

void PushQueue::note_sent(const Push& push, std::uint16_t counter) {
  while (sent_.size() >= capacity_ || (sent_.size() >= capacity_ / 8 && !sent_.empty() &&
                                       (memory_ == 0ms || push.queued - sent_.front().push.queued > memory_)))
    sent_.pop_front();
  last_sent_.resize(std::max<std::size_t>(last_sent_.size(), push.neighbor.link + 1));
  const std::uint64_t before = std::exchange(last_sent_[push.neighbor.link], ++sent_count_);
  sent_.push_back(
      {push, counter, static_cast<std::uint32_t>(std::min<std::uint64_t>(sent_count_ - before, capacity_))});
}

std::vector<Push> PushQueue::take_lost(NeighborId neighbor, const wire::Missing& missing) {
  std::vector<Push> lost;
  if (neighbor.link >= last_sent_.size()) return lost;
  for (std::uint64_t back = sent_count_ - last_sent_[neighbor.link]; back < sent_.size();) {
    Sent& sent = sent_[sent_.size() - 1 - back];
    back += sent.since_last;
    if (sent.push.neighbor != neighbor || !sent.counter) continue;
    if (static_cast<std::uint16_t>(*sent.counter - missing.first) >= missing.count) continue;
    sent.counter.reset();
    lost.push_back(sent.push);
  }
  std::ranges::reverse(lost);
  return lost;
}

}  // namespace mixcast
