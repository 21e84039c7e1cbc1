#pragma once

#include "origin/failover/partners.h"
#include "origin/failover/shelf.h"

namespace mixcast::standby {

// Keeps the account of terms. An origin that has been replaced may have published more than anybody else
// knows of, under etcd's leave or the organizer's order. So its successor notes the term as *open*, and only
// the very disk on which it *began* can *close* it. Where an open term may have run, a gap in the stream is a
// hole.
class TermNotes {
 public:
  // `disk` is as disk_id() gives it.
  TermNotes(Rank rank, SegmentId disk) : rank_(rank), disk_(disk) {}

  [[nodiscard]] Note began(Term term) const { return {NoteKind::kBegan, disk_, term}; }
  // The note that must be stored before we stand for it.
  [[nodiscard]] Note prepare(Term term, const Shelf& shelf);
  void note_stood_for(Term term) { only_prepared_.erase(term); }
  // What this member can say of past terms, and the shelf lacks.
  [[nodiscard]] std::vector<Note> due(const State& own, std::span<const Partner> partners, const Shelf& shelf,
                                      std::optional<EventTime> clock) const;

 private:
  Rank rank_;
  SegmentId disk_;
  // If such a term turns out to have run, it did so on a disk that this one has replaced.
  std::set<Term> only_prepared_;
};

}  // namespace mixcast::standby
