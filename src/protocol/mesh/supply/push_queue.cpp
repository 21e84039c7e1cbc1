#include "protocol/mesh/supply/push_queue.h"

#include <algorithm>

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

void PushQueue::add(const Push& push) {
  if (size_ >= (push.send_class == SendClass::kBacklog ? capacity_ / 2 : capacity_)) return;
  Heap& heap = this->heap(push.send_class);
  heap.push_back(push);
  std::ranges::push_heap(heap, leaves_later);
  ++size_;
}

std::optional<Push> PushQueue::take(Instant now, bool repair_first) {
  while (!empty()) {
    Heap& heap = repair_first && presses(now) ? this->heap(SendClass::kRepair)
                                              : *std::ranges::find_if_not(heaps_, &Heap::empty);
    std::ranges::pop_heap(heap, leaves_later);
    const Push push = heap.back();
    heap.pop_back();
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
  const std::size_t remembered = capacity_ / 8;
  sent_.reserve(remembered);
  if (sent_.size() < remembered) sent_.emplace_back();
  sent_[sent_count_++ % remembered] = {push, counter};
}

std::vector<Push> PushQueue::take_lost(NeighborId neighbor, const wire::Missing& missing) {
  std::vector<Push> lost;
  for (Sent& sent : sent_) {
    if (sent.push.neighbor != neighbor || !sent.counter) continue;
    if (static_cast<std::uint16_t>(*sent.counter - missing.first) >= missing.count) continue;
    sent.counter.reset();
    lost.push_back(sent.push);
  }
  return lost;
}

}  // namespace mixcast
