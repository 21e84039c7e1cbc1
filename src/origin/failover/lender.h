#pragma once

#include "origin/failover/shelf.h"

namespace mixcast::standby {

// Both ends of a link say this often which numbers they hold. That is also their sign of life.
inline constexpr Duration kHoldingsPeriod = 250ms;

// The answering end of a link. It sends what its partner lacks, in the order of the numbers.
class Lender {
 public:
  explicit Lender(LinkId link) : link_(link) {}

  void handle_holdings(Instant now, const Numbers& theirs);
  void handle_read(Instant now, WasRead read);
  // `rate` is for catching up, which shares the uplink with the show. It comes on top of the stream's own.
  // With `holds_back`, a new link gets no copies for its first second.
  [[nodiscard]] std::optional<Output> poll(Instant now, const Shelf& shelf, std::optional<Rate> rate,
                                           bool holds_back = false);

  [[nodiscard]] Instant heard() const { return heard_; }

 private:
  [[nodiscard]] bool take_turn(Instant now, const Shelf& shelf, std::optional<Rate> rate);
  [[nodiscard]] Notes untold_notes(const Shelf& shelf);
  [[nodiscard]] std::optional<Read> fetch(const Shelf& shelf);
  [[nodiscard]] bool has_backlog(const Shelf& shelf) const;

  LinkId link_;
  Instant heard_;
  Instant opened_ = kNever;
  Instant next_holdings_ = kLongAgo;
  Numbers theirs_;      // As it last said.
  Numbers dealt_with_;  // They hold them, or will get them.
  bool reading_ = false;
  Numbers unread_;  // The disk has refused them.
  Instant read_again_at_ = kNever;
  std::uint64_t told_version_ = 0;
  std::set<Note> told_;
  std::deque<Segment> queue_;
  Instant next_paced_ = kLongAgo;
  std::uint64_t matched_bytes_ = 0;  // As many bytes as are published go unpaced. This many have.
  std::deque<std::pair<SegmentId, std::size_t>> unconfirmed_;
  std::size_t unconfirmed_bytes_ = 0;
};

}  // namespace mixcast::standby
