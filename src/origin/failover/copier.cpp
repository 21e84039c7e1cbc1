#include "origin/failover/copier.h"

namespace mixcast::standby {
namespace {

// After that, a new connection is quicker than TCP's back-off.
constexpr Duration kLinkSilence = 8 * kHoldingsPeriod;
constexpr Duration kRedial = 100ms;
constexpr Duration kRetryDisk = 1s;
// A disk that keeps a copy waiting for this long would hold up the show.
constexpr Duration kSlowDisk = 1s;

}  // namespace

Copier::Copier(const std::vector<Address>& partners, Progress stored, Notes notes, Term stored_term,
               Stream stream)
    : stream_(stream), shelf_(stored, std::move(notes), stored_term) {
  for (const Address& partner : partners) sources_.push_back({partner});
}

void Copier::handle(Instant now, const LinkMessage& message) {
  auto decoded = decode_copy_message(message.bytes, stream_);
  if (!decoded) return close(now, message.link, "it runs another version, or has sent a number out of range");
  if (Source* source = source_on(message.link)) return borrow(now, *source, std::move(*decoded));
  const Numbers* theirs = std::get_if<Numbers>(&*decoded);
  if (theirs != nullptr && !is_dialed(message.link))
    lenders_.try_emplace(message.link, message.link).first->second.handle_holdings(now, *theirs);
}

void Copier::handle(Instant now, const HangUp& hang_up) {
  lenders_.erase(hang_up.link);
  Source* source = source_on(hang_up.link);
  if (source == nullptr) return;
  source->link.reset();
  source->answered = false;
  source->next_word = now + (disk_fails_ ? kRetryDisk : kRedial);
  source->trouble = hang_up.why;
}

void Copier::handle(Instant now, WasRead read) {
  Numbers missing{from_to(read.read.first, read.read.last)};
  for (const Segment& segment : read.segments) missing.subtract(segment.id);
  shelf_.add_pruned(read.pruned);
  for (const SegmentId last : read.breaks) shelf_.add_note({NoteKind::kBreak, last});
  refused_ -= from_to(read.read.first, read.read.last);
  (read.failed ? refused_ : withdrawn_) += missing & shelf_.held();
  if (!read.failed) shelf_.withdraw(missing);
  if (const auto lender = lenders_.find(read.read.link); lender != lenders_.end())
    lender->second.handle_read(now, std::move(read));
}

void Copier::handle(Instant now, const WasNoted& noted) {
  may_note_ = noted.outcome ? now : now + kRetryDisk;
  if (!noted.outcome) return;
  shelf_.add_note(noted.note);
  unstored_.erase(noted.note);
  unstored_ends_.erase(noted.note);
}

std::size_t Copier::damaged() const {
  Numbers lost = withdrawn_;
  lost -= shelf_.held();
  lost += refused_;
  lost -= shelf_.notes().pruned;
  return cardinality(lost);
}

void Copier::note_end(SegmentId last, EventTime time, EventId event) {
  if (last == 0) return;
  if (time != EventTime{}) return note_term(end_note(last, time, event));
  if (!shelf_.notes().ends.contains(last)) unstored_ends_.insert({NoteKind::kEnd, last});
}

void Copier::note_term(const Note& note) {
  if (!shelf_.notes().of_terms.contains(note))
    (note.kind == NoteKind::kEnd ? unstored_ends_ : unstored_).insert(note);
}

bool Copier::owes_doubt() const {
  return has_unstored(NoteKind::kOldKey) ||
         !std::ranges::all_of(shelf_.notes().unsettled(NoteKind::kOldKey),
                              std::bind_front(&Copier::partners_have_stored, this));
}

// After a failure, new links bring again what was not stored.
void Copier::handle(Instant now, const WasWritten& written) {
  disk_fails_ = !written.outcome;
  shelf_.handle_written(now, !disk_fails_);
  for (const Source& source : sources_) {
    if (disk_fails_ && source.link) close(now, *source.link, written.outcome.error());
  }
}

void Copier::handle(Instant /*now*/, Stock stock) {
  shelf_.take_stock(stock);
  std::ranges::move(stock.last, std::back_inserter(arrivals_));
}

void Copier::handle(Instant /*now*/, const Room& room) {
  if (!std::exchange(has_room_, room.enough) && room.enough) disk_fails_ = false;
}

std::optional<Output> Copier::poll(Instant now, std::optional<Rate> rate) {
  shelf_.advance(now);
  // A crash between two writes must not leave a disk that passes for level.
  const bool notes_first = now >= may_note_ && has_unstored(NoteKind::kSeen);
  if (auto write = notes_first ? std::nullopt : shelf_.poll_write()) return std::move(*write);
  if (const auto note = now >= may_note_ ? missing_note() : std::nullopt) {
    may_note_ = kNever;
    return *note;
  }
  for (auto& [link, lender] : lenders_) {
    if (now - lender.heard() > kLinkSilence) {
      close(now, link, "no answer");
      break;
    }
    if (auto output = shelf_.stocked() ? lender.poll(now, shelf_, rate, holds_back_) : std::nullopt)
      return output;
  }
  for (Source& source : sources_) {
    if (auto output = shelf_.stocked() ? poll_source(now, source) : std::nullopt) return output;
  }
  if (outbox_.empty()) return std::nullopt;
  Output output = std::move(outbox_.front());
  outbox_.pop_front();
  return output;
}

void Copier::take(Instant now, Copy copy) {
  if (!shelf_.add_copy(now, copy.segment)) return;
  arrivals_.push_back(std::move(copy.segment));
}

void Copier::tell(const Dealt& dealt) {
  for (const auto& each : lenders_) outbox_.push_back(LinkMessage{each.first, encode(dealt)});
}

bool Copier::is_level_with(Instant now, std::size_t partner) const {
  const Source& source = sources_[partner];
  return source.answered && now - source.heard < 3 * kHoldingsPeriod &&
         contains(shelf_.taken(), source.offered) && shelf_.waiting_since() > now - kSlowDisk;
}

bool Copier::lacks_any() const {
  return std::ranges::any_of(sources_,
                             [&](const Source& each) { return !contains(shelf_.taken(), each.offered); });
}

Copier::Source* Copier::source_on(LinkId link) {
  const auto found = std::ranges::find(sources_, std::optional{link}, &Source::link);
  return found == sources_.end() ? nullptr : &*found;
}

void Copier::borrow(Instant now, Source& source, CopyMessage message) {
  source.heard = now;
  source.answered = true;
  source.trouble.clear();
  if (auto* offered = std::get_if<Numbers>(&message)) {
    source.offered = std::move(*offered);
    return;
  }
  if (auto* notes = std::get_if<Notes>(&message)) {
    for (const SegmentId last : notes->ends) {
      if (notes->find_end(last) == nullptr) note_end(last);
    }
    for (const Note& note : notes->of_terms) {
      if (still_counts(note, *notes, source.offered)) note_term(note);
    }
    source.notes = std::move(*notes);
    return;
  }
  if (const auto* dealt = std::get_if<Dealt>(&message)) {
    last_dealt_ = std::max(last_dealt_, dealt->id);
    return dealt_.push_back(*dealt);
  }
  Copy& copy = std::get<Copy>(message);
  source.offered.add(copy.segment.id);  // It may come before its offer, and then fail to be stored.
  take(now, std::move(copy));
}

// A doubt that the partner has settled would only cost a sync here.
bool Copier::still_counts(const Note& note, const Notes& theirs, const Numbers& offered) const {
  using enum NoteKind;
  if (note.kind == kSpare) return shelf_.lacks(note.number) || note.term != 0;
  if (note.kind == kSeen) return shelf_.lacks(note.number) && !contains(offered, note.number);
  if (note.kind == kCutOff || note.kind == kApart || note.kind == kOldKey)
    return !theirs.of_terms.contains({kMet, note.number});
  const auto is_kept = [&](const Note& each) { return each.kind == kBlank && each.number == note.number; };
  if (note.kind == kBlind)
    return !theirs.of_terms.contains({kMet, note.number}) || std::ranges::any_of(theirs.of_terms, is_kept);
  const auto is_voided = [&](const Note& each) {
    return (each.kind == kCutOff || each.kind == kBlind || each.kind == kApart || each.kind == kOldKey) &&
           each.number == note.number;
  };
  return note.kind != kMet || std::ranges::any_of(theirs.of_terms, is_kept) ||
         std::ranges::any_of(shelf_.notes().of_terms, is_voided) || std::ranges::any_of(unstored_, is_voided);
}

std::optional<Output> Copier::poll_source(Instant now, Source& source) {
  if (source.link && now - source.heard > kLinkSilence) close(now, *source.link, "no answer");
  if (now < source.next_word) return std::nullopt;
  if (!source.link) {
    source.link = LinkId{2 * dialed_++ + 1};
    source.heard = now;
    return Dial{*source.link, source.partner};
  }
  source.next_word = now + kHoldingsPeriod;
  return LinkMessage{*source.link, encode(shelf_.held())};
}

// What is lacking is noted first, and an end after the notes that it is judged by.
std::optional<Note> Copier::missing_note() const {
  if (has_unstored(NoteKind::kSeen)) return *std::ranges::find(unstored_, NoteKind::kSeen, &Note::kind);
  if (!unstored_.empty()) return *unstored_.begin();
  if (!unstored_ends_.empty()) return *unstored_ends_.begin();
  for (const Source& source : sources_) {
    for (const SegmentId last : source.notes.breaks) {
      if (!shelf_.notes().breaks.contains(last)) return Note{NoteKind::kBreak, last};
    }
  }
  return missing_floor();
}

// What every partner has pruned is pruned here too, if we have none of it, and nothing lower that they have
// let go. A floor never removes anything.
std::optional<Note> Copier::missing_floor() const {
  if (sources_.empty() || !shelf_.stocked()) return std::nullopt;
  Numbers theirs = sources_.front().notes.pruned - shelf_.notes().pruned;
  for (const Source& source : sources_) theirs -= theirs - source.notes.pruned;
  if (theirs.empty()) return std::nullopt;
  const Note floor{NoteKind::kFloor, last(*theirs.begin()), 0, first(*theirs.begin())};
  const Numbers ours = shelf_.taken() - shelf_.notes().pruned - from_to(floor.number + 1, INT64_MAX - 1);
  const auto has_kept_ours = [&](const Source& each) { return (ours - (each.offered - theirs)).empty(); };
  return std::ranges::all_of(sources_, has_kept_ours) ? std::optional{floor} : std::nullopt;
}

void Copier::close(Instant now, LinkId link, std::string why) {
  const HangUp hang_up{link, std::move(why)};
  outbox_.push_back(hang_up);
  handle(now, hang_up);
}

}  // namespace mixcast::standby
