#pragma once

#include <deque>

#include "origin/failover/copied.h"
#include "origin/failover/io.h"

namespace mixcast::standby {

// Time for every partner to get a segment from its publisher, and to say so.
inline constexpr Duration kFresh = 1s;

// Which segments a member has, of its own or copied. The newest are kept in memory, so that a partner that
// is level costs no reading, and copies wait here for their turn at the disk.
class Shelf {
 public:
  Shelf(Progress stored, Notes notes, Term stored_term = 0);

  void take_stock(const Stock& stock);
  // Once it is durable.
  void add_published(const Segment& segment);
  // False if it is here already.
  bool add_copy(Instant now, const Segment& segment);
  // They are damaged.
  void withdraw(const Numbers& numbers);
  // Once it is durable.
  void add_note(const Note& note);
  // They count as held, so that no partner sends them back.
  void add_pruned(const Numbers& numbers);

  void advance(Instant now);
  [[nodiscard]] std::optional<Write> poll_write();
  // After a failure, all that waited is forgotten.
  void handle_written(Instant now, bool stored);

  [[nodiscard]] bool stocked() const { return stocked_; }
  // On disk.
  [[nodiscard]] const Numbers& held() const { return held_; }
  [[nodiscard]] Progress stored() const { return stored_; }
  // That of the segment with the highest number.
  [[nodiscard]] Term stored_term() const { return stored_term_; }
  // The highest segment of that term that has been on this disk, or none.
  [[nodiscard]] Witness last_of(Term term) const;
  [[nodiscard]] const Notes& notes() const { return notes_; }
  // Rises whenever they change.
  [[nodiscard]] std::uint64_t notes_version() const { return notes_version_; }
  [[nodiscard]] bool inside_event() const { return notes_.inside_event(stored_.number); }
  // On disk or on their way there.
  [[nodiscard]] const Numbers& taken() const { return taken_; }
  [[nodiscard]] bool lacks(SegmentId id) const {
    return stocked_ ? id != 0 && !contains(taken_, id) : id > stored_.number;
  }
  // What it lends: all that it holds but fresh copies, which a third partner gets from their publisher.
  [[nodiscard]] const Numbers& offered() const { return offered_; }
  [[nodiscard]] const Copied& copied() const { return copied_; }
  [[nodiscard]] const Segment* in_memory(SegmentId id) const;
  // Of all that add_published() has been given.
  [[nodiscard]] std::uint64_t published_bytes() const { return published_bytes_; }
  // Since when a copy has waited for the disk, or kNever.
  [[nodiscard]] Instant waiting_since() const {
    return unwritten_.empty() ? kNever : unwritten_.front().first;
  }

 private:
  void hold(const Segment& segment);

  bool stocked_ = false;
  Numbers held_;
  Numbers taken_;
  Numbers offered_;
  Progress stored_;
  Term stored_term_;
  std::map<Term, Witness> last_of_terms_;
  Notes notes_;
  std::uint64_t notes_version_ = 1;
  Copied copied_;
  std::deque<Segment> published_;
  std::uint64_t published_bytes_ = 0;
  std::deque<std::pair<Instant, Segment>> unwritten_;
  std::size_t writing_ = 0;  // The first so many of those.
  std::deque<std::pair<Instant, SegmentId>> fresh_copies_;
};

}  // namespace mixcast::standby
