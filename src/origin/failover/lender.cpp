#include "origin/failover/lender.h"

namespace mixcast::standby {
namespace {

// Sent, but not yet on the partner's disk. This bounds every queue on the way.
constexpr std::size_t kWindowBytes = 8 << 20;
constexpr SegmentId kMostInRead = 512;
// So few segments are the live stream, which is not paced.
constexpr std::size_t kLive = 64;
constexpr Duration kLongestBurst = 100ms;
constexpr std::uint64_t kMostUnpaced = 2 << 20;  // In one burst.
constexpr Duration kReadAgain = 1s;
constexpr Duration kLongestHold = 1s;  // Ours may be the only copy.
constexpr std::size_t kMostNotes = 10'000;

// Segments go in the order of their numbers. Of spares the latest writer's go first, so that live input does
// not wait for a backlog.
Numbers::interval_type next_of(const Numbers& owed) {
  if (first(owed) < kFirstSpare) return *owed.begin();
  return *std::ranges::max_element(owed, {}, [](const auto& each) { return last(each) % kCutsPerWriter; });
}

}  // namespace

void Lender::handle_holdings(Instant now, const Numbers& theirs) {
  heard_ = now;
  dealt_with_ -= std::exchange(theirs_, theirs) - theirs;  // It has found those damaged.
  dealt_with_ += theirs;
  for (; !unconfirmed_.empty() && contains(theirs, unconfirmed_.front().first); unconfirmed_.pop_front())
    unconfirmed_bytes_ -= unconfirmed_.front().second;
}

void Lender::handle_read(Instant now, WasRead read) {
  reading_ = false;
  if (read.failed) {
    unread_.add(from_to(read.read.first, read.read.last));
    read_again_at_ = std::min(read_again_at_, now + kReadAgain);
  }
  for (Segment& segment : read.segments) {
    unread_.subtract(segment.id);
    queue_.push_back(std::move(segment));
  }
}

std::optional<Output> Lender::poll(Instant now, const Shelf& shelf, std::optional<Rate> rate,
                                   bool holds_back) {
  opened_ = std::min(opened_, now);
  // The first word is what we offer, so that a partner knows that it is behind before it stores anything.
  const bool introduced = next_holdings_ != kLongAgo;
  if (!introduced) matched_bytes_ = shelf.published_bytes();
  if (introduced && told_version_ != shelf.notes_version())
    return LinkMessage{link_, encode(untold_notes(shelf))};
  if (now >= read_again_at_) {
    dealt_with_ -= std::exchange(unread_, {});
    read_again_at_ = kNever;
  }
  if (const auto read = introduced ? fetch(shelf) : std::nullopt) return *read;
  const bool may_lend = !holds_back || now >= opened_ + kLongestHold;
  if (may_lend && !queue_.empty() && unconfirmed_bytes_ < kWindowBytes && take_turn(now, shelf, rate)) {
    Segment segment = std::move(queue_.front());
    queue_.pop_front();
    unconfirmed_.emplace_back(segment.id, segment.size);
    unconfirmed_bytes_ += segment.size;
    return LinkMessage{link_, encode(Copy{std::move(segment)})};
  }
  if (now < next_holdings_) return std::nullopt;
  next_holdings_ = now + kHoldingsPeriod;
  return LinkMessage{link_, encode(shelf.offered())};
}

// Whether the first in the queue may go now.
bool Lender::take_turn(Instant now, const Shelf& shelf, std::optional<Rate> rate) {
  const std::uint64_t published = shelf.published_bytes();
  const std::size_t bytes = queue_.front().media.size();
  matched_bytes_ = published - std::min(published - matched_bytes_, kMostUnpaced);
  if (!rate || !has_backlog(shelf)) {
    matched_bytes_ = published;
  } else if (matched_bytes_ + bytes <= published) {
    matched_bytes_ += bytes;
  } else if (now >= next_paced_) {
    next_paced_ =
        std::max(next_paced_, now - kLongestBurst) + rate->time_for(static_cast<std::int64_t>(bytes));
  } else {
    return false;
  }
  return true;
}

// Those about spares are many, so each is sent once. The others are judged together.
Notes Lender::untold_notes(const Shelf& shelf) {
  Notes notes = shelf.notes();
  std::size_t count = 0;
  std::erase_if(notes.of_terms, [&](const Note& note) {
    return note.kind == NoteKind::kSpare &&
           (told_.contains(note) || ++count > kMostNotes || !told_.insert(note).second);
  });
  if (count <= kMostNotes) told_version_ = shelf.notes_version();
  return notes;
}

// Refills the queue from memory, or else says what to read.
std::optional<Read> Lender::fetch(const Shelf& shelf) {
  if (reading_ || !queue_.empty() || contains(dealt_with_, shelf.offered())) return std::nullopt;
  const auto owed = next_of(shelf.offered() - dealt_with_);
  if (const Segment* segment = shelf.in_memory(first(owed))) {
    queue_.push_back(*segment);
    dealt_with_.add(segment->id);
    return std::nullopt;
  }
  const Read read{link_, first(owed), std::min(last(owed), first(owed) + kMostInRead - 1)};
  dealt_with_.add(from_to(read.first, read.last));
  reading_ = true;
  return read;
}

bool Lender::has_backlog(const Shelf& shelf) const {
  return queue_.size() + cardinality(shelf.offered() - dealt_with_) > kLive;
}

}  // namespace mixcast::standby
