#pragma once

#include <map>

#include "origin/failover/lender.h"

namespace mixcast::standby {

// Partners copy each other's segments. Each dials the others and says which numbers it holds. The one that
// answers sends all else that it has, and from then on each segment as it publishes it. So one that returns
// with an old or empty disk needs no procedure of its own.
class Copier {
 public:
  Copier(const std::vector<Address>& partners, Progress stored, Notes notes = {}, Term stored_term = 0,
         Stream stream = Stream::kSegments);

  void handle(Instant now, const LinkMessage& message);
  void handle(Instant now, const HangUp& hang_up);
  void handle(Instant now, WasRead read);
  void handle(Instant now, const WasWritten& written);
  void handle(Instant now, const WasNoted& noted);
  void handle(Instant now, Stock stock);
  void handle(Instant now, const Room& room);
  void note_published(const Segment& segment) { shelf_.add_published(segment); }
  // Stores the event's end, and then copies it to every partner. shelf().notes() shows when it is durable.
  void note_end(SegmentId last, EventTime time = {}, EventId event = {});
  // The same for a note about a term.
  void note_term(const Note& note);
  // Whether a partner has yet to store that our input may have come with a replaced key.
  [[nodiscard]] bool owes_doubt() const;
  // Meanwhile a partner that has just called gets notes, but no copies.
  void hold_back(bool holds) { holds_back_ = holds; }
  [[nodiscard]] bool has_unstored_notes() const { return !unstored_.empty(); }
  [[nodiscard]] bool has_unstored(NoteKind kind) const {
    return std::ranges::count(unstored_, kind, &Note::kind) > 0;
  }
  // Whether such a note waits for a disk that has not refused it.
  [[nodiscard]] bool awaits_note(Instant now) const {
    return !unstored_.empty() && (may_note_ == kNever || may_note_ <= now);
  }
  // One that has come by another way than our links.
  void take(Instant now, Copy copy);
  // For partners that still serve viewers. See Origin::follow().
  void tell(const Dealt& dealt);
  // The highest segment that a partner has said to be pushed, or 0.
  [[nodiscard]] SegmentId last_dealt() const { return last_dealt_; }
  [[nodiscard]] std::vector<Dealt> take_dealt() { return std::exchange(dealt_, {}); }
  [[nodiscard]] std::optional<Output> poll(Instant now, std::optional<Rate> rate);
  // The last of the stock, and then copies as they come, before they are on disk.
  [[nodiscard]] std::vector<Segment> take_arrivals() { return std::exchange(arrivals_, {}); }

  // Partners are counted as they were given to the constructor.
  // Whether all that it has reaches our disk as it gets it.
  [[nodiscard]] bool is_level_with(Instant now, std::size_t partner) const;
  // The highest end that it has on its disk, or 0.
  [[nodiscard]] SegmentId partners_last_end(std::size_t partner) const {
    return sources_[partner].notes.last_end();
  }
  [[nodiscard]] bool partners_have_stored(const Note& note) const {
    return std::ranges::all_of(sources_,
                               [&](const Source& each) { return each.notes.of_terms.contains(note); });
  }
  // Whether a partner, when last heard, had segments that have not come.
  [[nodiscard]] bool lacks_any() const;
  // How many stored segments a read has missed, that no partner has replaced yet.
  [[nodiscard]] std::size_t damaged() const;
  [[nodiscard]] Numbers lacking_from(std::size_t partner) const {
    return sources_[partner].offered - shelf_.taken();
  }
  // Why nothing comes from it, or empty.
  [[nodiscard]] const std::string& trouble(std::size_t partner) const { return sources_[partner].trouble; }
  [[nodiscard]] bool can_store() const { return has_room_ && !disk_fails_; }
  [[nodiscard]] const Shelf& shelf() const { return shelf_; }

 private:
  // The dialing end of a link.
  struct Source {
    Address partner;
    std::optional<LinkId> link;
    bool answered = false;  // On this link.
    Instant heard;
    Instant next_word = kLongAgo;  // To dial, or to say what we hold.
    Numbers offered;
    Notes notes;
    std::string trouble;
  };

  [[nodiscard]] Source* source_on(LinkId link);
  void borrow(Instant now, Source& source, CopyMessage message);
  [[nodiscard]] bool still_counts(const Note& note, const Notes& theirs, const Numbers& offered) const;
  [[nodiscard]] std::optional<Output> poll_source(Instant now, Source& source);
  [[nodiscard]] std::optional<Note> missing_note() const;
  [[nodiscard]] std::optional<Note> missing_floor() const;
  void close(Instant now, LinkId link, std::string why);

  Stream stream_;
  Shelf shelf_;
  std::vector<Source> sources_;
  std::map<LinkId, Lender> lenders_;
  std::uint64_t dialed_ = 0;
  std::deque<Output> outbox_;
  std::vector<Dealt> dealt_;
  SegmentId last_dealt_ = 0;
  std::vector<Segment> arrivals_;
  std::set<Note> unstored_ends_;
  std::set<Note> unstored_;  // About terms.
  Instant may_note_ = kLongAgo;
  bool has_room_ = false;
  bool holds_back_ = false;
  Numbers withdrawn_;
  Numbers refused_;          // By the disk, at the latest read. They still count as held.
  bool disk_fails_ = false;  // The latest write did, and no room has been made since.
};

}  // namespace mixcast::standby
