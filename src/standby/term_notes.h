#pragma once

#include "standby/partners.h"
#include "standby/shelf.h"

namespace mixcast::standby {

// Keeps the account of terms. An origin that has been replaced may have published more than anybody else
// knows of, under etcd's leave or the organizer's order. So its successor notes the term as *open*, and only
// the very disk on which it *began* can *close* it. Where an open term may have run, a gap in the stream is a
// hole.
class TermNotes {
 public:
  // `disk` is as disk_id() gives it.
  TermNotes(Rank rank, SegmentId disk) : rank_(rank), disk_(disk) {}

  // Before we stand for it.
  [[nodiscard]] Note began(Term term) const { return {NoteKind::kBegan, disk_, term}; }
  // What this member can say of past terms, and the shelf lacks.
  [[nodiscard]] std::vector<Note> due(const State& own, std::span<const Partner> partners, const Shelf& shelf,
                                      std::optional<EventTime> clock) const;

 private:
  Rank rank_;
  SegmentId disk_;
};

}  // namespace mixcast::standby
