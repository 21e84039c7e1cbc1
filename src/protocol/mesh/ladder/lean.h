#pragma once

#include "protocol/mesh/swarm.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {

// After a steep fall of its downlink, a page's viewer leaves the backlog of its new rung to the HTTP stream.
// Repairs must guess at sizes and switch points, and bring a full line half of what it could carry
// (journal/rescues.md).
class Lean {
 public:
  // The stream is to begin with the first switch point `from` that birth on, behind the downlink's `queue`.
  // `is_lowest`: it brings the viewer's own rung.
  Lean(Instant now, Instant from, Duration queue, bool is_lowest)
      : from_(from), gives_up_(now + queue + kAnswer), ends_(gives_up_ + kLongest), is_lowest_(is_lowest) {}

  [[nodiscard]] Instant from() const { return from_; }

  // `streams`: the stream flows.
  [[nodiscard]] bool is_over(Instant now, const Store& store, const Playback& playback, bool streams) const {
    const HeldSegment* newest = store.find(store.holdings().newest);
    const bool is_live = newest != nullptr && now - newest->born() < tuning::kStillLive;
    const bool is_done = is_lowest_ ? is_live : &playback.store() == &store;
    return is_done || now > (streams ? ends_ : gives_up_);
  }

  void limit(Instant now, const Swarm& swarm, Situation& situation) const {
    if (is_lowest_) situation.lanes = 0;
    situation.first_wanted = is_lowest_ ? wire::kNoEnd : swarm.first_born_since(now - situation.playout);
  }

 private:
  static constexpr Duration kAnswer = 1500ms;  // Enough for a lost handshake to be repeated.
  static constexpr Duration kLongest = 4s;

  Instant from_;
  Instant gives_up_;
  Instant ends_;
  bool is_lowest_;
};

}  // namespace mixcast
