#pragma once

#include "origin/archive/kept/cut_queue.h"
#include "origin/ingest.h"
#include "origin/publish/cut_source.h"

namespace mixcast {

// Where the program's cuts wait for the Publisher. A lone origin may wait for a number for hours, so its cuts
// go through a queue that spills to disk. With partners they stay in the Ingest.
class OriginInput final : public CutSource {
 public:
  // `ingest` and `keeper` must outlive it.
  OriginInput(Ingest& ingest, KeeperThread& keeper, bool is_alone)
      : ingest_(ingest), queue_(keeper), is_alone_(is_alone) {}

  // After every sleep. `waits`: the origin may not number.
  void advance(Instant now, bool waits) {
    if (!is_alone_) return;
    queue_.advance(now, waits);
    while (queue_.has_room() && ingest_.has_cut()) queue_.add(*ingest_.poll_cut());
  }
  [[nodiscard]] bool has_queued() const { return !queue_.empty(); }

  [[nodiscard]] std::optional<Cut> poll_cut(Instant /*now*/) override {
    return is_alone_ ? queue_.poll() : ingest_.poll_cut();
  }
  [[nodiscard]] Instant next_cut_at(Instant now) const override {
    return queue_.has_room() && ingest_.has_cut() ? kLongAgo : queue_.next_cut_at(now);
  }
  [[nodiscard]] bool take_loss(Instant born) override { return queue_.take_loss(born); }

 private:
  Ingest& ingest_;
  CutQueue queue_;
  bool is_alone_;
};

}  // namespace mixcast
