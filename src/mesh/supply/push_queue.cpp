#include "mesh/supply/push_queue.h"

namespace mixcast {
namespace {

constexpr Duration kStale = 800ms;

// A total order, so that no library's heap decides between equals.
bool leaves_later(const Push& a, const Push& b) {
  if (a.backlog != b.backlog) return a.backlog;
  if (a.turn != b.turn) return a.turn > b.turn;
  const auto key = [](const Push& push) {
    return std::tuple{push.segment, push.neighbor.link, push.lane, int{push.index}};
  };
  return key(a) > key(b);
}

}  // namespace

void PushQueue::add(const Push& push) {
  if (heap_.size() >= (push.backlog ? capacity_ / 2 : capacity_)) return;
  heap_.push_back(push);
  std::ranges::push_heap(heap_, leaves_later);
}

std::optional<Push> PushQueue::take(Instant now) {
  while (!heap_.empty()) {
    std::ranges::pop_heap(heap_, leaves_later);
    const Push push = heap_.back();
    heap_.pop_back();
    if (now - push.turn < kStale) return push;
  }
  return std::nullopt;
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

void PushQueue::list_hot(HotMemory& hot) const {
  constexpr std::size_t kNext = 8;  // About as many as come and go before the cache is cold again.
  hot.add_all(std::span{heap_.data(), std::min(heap_.size() + kNext, heap_.capacity())});
  const auto ring = std::span{sent_}.subspan(sent_.empty() ? 0 : sent_count_ % sent_.size());
  hot.add_all(ring.first(std::min(ring.size(), kNext)));
}

}  // namespace mixcast
