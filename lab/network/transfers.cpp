#include "lab/network/transfers.h"

namespace mixcast::lab {
namespace {

constexpr int kSegmentBytes = 1500;
constexpr Duration kRoundTrip = 60ms;

}  // namespace

void Transfers::add(Duration now, DropTailQueue& queue) {
  run_until(now, queue);
  flows_.emplace_back();
  fill_window(now, flows_.size() - 1, queue);
}

void Transfers::run_until(Duration now, DropTailQueue& queue) {
  while (!fates_.empty() && fates_.begin()->first <= now) {
    const auto [at, fate] = *fates_.begin();
    fates_.erase(fates_.begin());
    Flow& flow = flows_[fate.flow];
    --flow.in_flight;
    if (fate.delivered) {
      flow.window.note_delivery(Instant{at});
    } else {
      flow.window.note_loss(Instant{at}, kRoundTrip + waited_);
    }
    fill_window(at, fate.flow, queue);
  }
}

void Transfers::fill_window(Duration now, std::size_t flow, DropTailQueue& queue) {
  for (Flow& sender = flows_[flow]; sender.window.has_room(sender.in_flight); ++sender.in_flight) {
    const auto passage = queue.push(now, kSegmentBytes);
    if (passage) waited_ = passage->leaves - now;
    fates_.emplace(now + waited_ + kRoundTrip, Fate{.flow = flow, .delivered = passage.has_value()});
  }
}

}  // namespace mixcast::lab
