#pragma once

#include "origin/failover/completeness.h"

namespace mixcast::standby {

// Writes the notes by which an event proves itself whole (origin/archive/proof.h). A server neither vouches
// for its archive nor stores an end before they are on its disk.
//
// An origin that has been replaced may have published more than anybody else knows of, under etcd's leave or
// the organizer's order. So its successor notes the term as *open*, and only the very disk on which the term
// *began* can *seal* it. An origin that may have been replaced unawares notes that it is *cut off*. Whoever
// hears of a segment that has not come notes it as *seen*. A server that finds etcd empty, and does not hear
// every partner, notes that it is *blind*. A primary notes from when on a partner is *apart*.
class Seals {
 public:
  // One call's arguments.
  struct View {
    Instant now;
    std::optional<EventTime> clock;
    const State& own;
    std::span<const Partner> partners;
    const Registrar& registrar;
    const Completeness& completeness;
    bool ends = false;    // The event is about to.
    Duration disk_age{};  // As in State.
    bool input_is_copied = true;
  };

  // `disk` is as disk_id() gives it.
  Seals(Rank rank, SegmentId disk, Copier& copier) : rank_(rank), disk_(disk), copier_(copier) {
    if (copier.shelf().inside_event()) down_since_ = copier.shelf().stored().born;
  }

  void advance(const View& view);

  // We may stand for a term only once that is noted.
  void prepare(Term term);
  [[nodiscard]] bool is_prepared(Term term) const { return notes().of_terms.contains(began(term)); }
  // For a server that may stand. Its note must be stored before it does.
  void check_sight(const View& view);
  void note_stood_for(Term term) { only_prepared_.erase(term); }

  // For a term that we have replaced, and whose holder has not said where it stopped. `fenced`: it had no
  // leave.
  void open(Term term, Witness known, bool fenced);
  // For a segment that was stored in `term` or before. Its birth and that term may be unknown.
  void note_seen(Witness segment, Term term);

  // Whether a doubt stays for input that a server has read, and has yet to store or send.
  [[nodiscard]] bool awaits_input(Instant now) const;

 private:
  [[nodiscard]] const Notes& notes() const { return copier_.shelf().notes(); }
  [[nodiscard]] Note began(Term term) const { return {NoteKind::kBegan, disk_, term}; }
  Note note_cut_off(EventTime since, EventTime until = {});
  void note_once(const Note& note);
  void seal_ended(const State& state);
  void seal_past_terms(const View& view);
  void note_lacking(const View& view);
  void watch_restart(const View& view);
  void watch_contact(const View& view);
  void watch_disks(const View& view);
  void watch_input(const View& view);
  void watch_copies(const View& view);
  void watch_partners(const View& view);
  void note_forgetting(EventTime since);
  void regain_sight(const View& view);

  // With a partner's disk.
  struct Contact {
    Instant awaited;  // Since when, or never once that is noted.
    Instant copied = kLongAgo;
  };

  Rank rank_;
  SegmentId disk_;
  Copier& copier_;
  // If such a term turns out to have run, it did so on a disk that this one has replaced.
  std::set<Term> only_prepared_;
  std::map<Address, std::pair<SegmentId, Instant>> last_words_;
  std::map<Address, Contact> contacts_;
  EventTime noted_backlog_;
  Instant unwritten_ = kLongAgo;      // When input may last have waited for some server's disk.
  Instant noted_gap_ = kNever;        // Our last input, after which a partner is noted to have had more.
  Instant noted_parting_ = kLongAgo;  // The last word of a partner that was lost together with our input.
  // Of etcd's last answer.
  std::optional<std::int64_t> revision_;
  Instant confirmed_ = kLongAgo;
  std::optional<Note> until_etcd_answers_;
  // Of a process that began in the middle of an event, until a partner or a note answers for that time.
  std::optional<EventTime> down_since_;
};

}  // namespace mixcast::standby
