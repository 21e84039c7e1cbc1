#include "origin/archive/kept/cut_queue.h"

namespace mixcast {
namespace {

constexpr Duration kLookAgain = 5ms;

Cut pop(std::deque<Cut>& cuts) {
  Cut cut = std::move(cuts.front());
  cuts.pop_front();
  return cut;
}

}  // namespace

CutQueue::CutQueue(KeeperThread& keeper, std::size_t most_bytes) : keeper_(keeper), most_bytes_(most_bytes) {}

void CutQueue::advance(Instant now, bool waits) {
  take_fetched();
  keeper_.hold_from(first_on_disk() - std::ssize(fetched_));
  for (; bytes_ > most_bytes_ / 2 && now - newest_.front().born > kMaxDelay && keeper_.holds(first_newest_);
       ++first_newest_) {
    on_disk_.push_back(pop(newest_));
    on_disk_.back().media = Bytes{};
    bytes_ -= on_disk_.back().size;
  }
  if (!waits && fetched_.empty() && asked_for_ == 0) fetch_more();
}

void CutQueue::add(Cut cut) {
  bytes_ += cut.size;
  newest_.push_back(std::move(cut));
}

std::optional<Cut> CutQueue::poll() {
  while (!fetched_.empty()) {
    Cut cut = pop(fetched_);
    if (cut.media.size() == cut.size) return cut;
    lost_ = std::min(lost_, cut.born);
  }
  if (!on_disk_.empty() || newest_.empty()) return std::nullopt;
  ++first_newest_;
  bytes_ -= newest_.front().size;
  return pop(newest_);
}

Instant CutQueue::next_cut_at(Instant now) const {
  if (empty()) return kNever;
  return fetched_.empty() && !on_disk_.empty() ? now + kLookAgain : kLongAgo;
}

// Retention may have removed some, or the disk spoiled them. The others must not wait for those.
void CutQueue::take_fetched() {
  auto media = asked_for_ > 0 ? keeper_.poll_fetched() : std::nullopt;
  for (; media && asked_for_ > 0; --asked_for_) {
    on_disk_.front().media = std::move((*media)[first_on_disk()]);
    fetched_.push_back(pop(on_disk_));
  }
}

void CutQueue::fetch_more() {
  for (std::size_t bytes = 0; asked_for_ < on_disk_.size() && bytes < most_bytes_ / 2;)
    bytes += on_disk_[asked_for_++].size;
  if (asked_for_ > 0) keeper_.fetch(first_on_disk(), static_cast<SegmentId>(asked_for_));
}

}  // namespace mixcast
