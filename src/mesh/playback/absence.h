#pragma once

#include "mesh/neighbors/neighbor.h"
#include "mesh/segments/store.h"

namespace mixcast {

// When a viewer came back from a pause, a cut or a partition. It is owed what was born since, and should ask
// for no more: a crowd that fetched older segments first would be too late for both.
class Absence {
 public:
  explicit Absence(Instant now) : heard_(now) {}

  // Whether it is the first after a long fault.
  [[nodiscard]] bool note_datagram(Instant now) {
    const Duration silence = now - std::exchange(heard_, now);
    if (silence > kUnnoticed) back_since_ = now;
    interrupted_ = interrupted_ || silence > tuning::kLease;
    return silence > tuning::kLease;
  }
  // In a partition it hears others all along. That ends with the first link to a host that has the stream.
  void note_holdings(const Neighbor& from, const Store& store) {
    const bool empty = store.from(0).empty();
    const bool news = empty && from.holdings.newest > store.holdings().newest;
    if (news && !had_news_) back_since_ = std::max(back_since_, from.opened - from.round_trip);
    had_news_ = news || (had_news_ && empty);
  }

  // Whether it has been paused or cut off since it started.
  [[nodiscard]] bool interrupted() const { return interrupted_; }
  // How long the last fault may have been over.
  [[nodiscard]] Duration missed(Instant now) const { return now - back_since_ + kUnnoticed; }

 private:
  // A fault may have been over for this long when the first answer comes.
  static constexpr Duration kUnnoticed = 400ms;

  Instant heard_;
  Instant back_since_ = heard_;
  bool interrupted_ = false;
  bool had_news_ = false;
};

}  // namespace mixcast
