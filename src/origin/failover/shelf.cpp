#include "origin/failover/shelf.h"

namespace mixcast::standby {
namespace {

constexpr std::size_t kInMemory = 512;
constexpr std::size_t kMostInWrite = 64;

}  // namespace

Shelf::Shelf(Progress stored, Notes notes, Term stored_term)
    : stored_(stored), stored_term_(stored_term), notes_(std::move(notes)) {
  add_pruned({});
}

void Shelf::take_stock(const Stock& stock) {
  last_of_terms_.insert(stock.last_of_terms.begin(), stock.last_of_terms.end());
  stocked_ = true;
  for (Numbers* numbers : {&held_, &taken_, &offered_}) *numbers += stock.held;
}

void Shelf::add_published(const Segment& segment) {
  hold(segment);
  taken_.add(segment.id);
  offered_.add(segment.id);
  published_.push_back(segment);
  published_bytes_ += segment.media.size();
  if (published_.size() > kInMemory) published_.pop_front();
}

bool Shelf::add_copy(Instant now, const Segment& segment) {
  if (contains(taken_, segment.id)) return false;
  taken_.add(segment.id);
  unwritten_.emplace_back(now, segment);
  copied_.add(segment);
  return true;
}

// A partner that has them then sends them again.
void Shelf::withdraw(const Numbers& numbers) {
  for (Numbers* each : {&held_, &taken_, &offered_}) *each -= numbers;
  add_pruned({});
}

void Shelf::add_note(const Note& note) {
  notes_.add(note);
  ++notes_version_;
  add_pruned({});
}

void Shelf::add_pruned(const Numbers& numbers) {
  if (!contains(notes_.pruned, numbers)) ++notes_version_;
  notes_.pruned += numbers;
  for (Numbers* each : {&held_, &taken_}) *each += notes_.pruned;
  offered_ -= notes_.pruned;
}

void Shelf::advance(Instant now) {
  for (; !fresh_copies_.empty() && now - fresh_copies_.front().first >= kFresh; fresh_copies_.pop_front())
    offered_.add(fresh_copies_.front().second);
}

std::optional<Write> Shelf::poll_write() {
  if (writing_ > 0 || unwritten_.empty()) return std::nullopt;
  Write write;
  for (; writing_ < std::min(unwritten_.size(), kMostInWrite); ++writing_) {
    const Segment& next = unwritten_[writing_].second;
    if (writing_ > 0 && (next.id != write.copies.back().id + 1 || next.run != write.copies.back().run)) break;
    write.copies.push_back(next);
  }
  return write;
}

void Shelf::handle_written(Instant now, bool stored) {
  for (; stored && writing_ > 0; --writing_, unwritten_.pop_front()) {
    hold(unwritten_.front().second);
    fresh_copies_.emplace_back(now, unwritten_.front().second.id);
  }
  if (stored) return;
  writing_ = 0;
  unwritten_.clear();
  taken_ = held_;
}

const Segment* Shelf::in_memory(SegmentId id) const {
  const auto found = std::ranges::lower_bound(published_, id, {}, &Segment::id);
  return found != published_.end() && found->id == id ? &*found : nullptr;
}

Witness Shelf::last_of(Term term) const {
  const auto found = last_of_terms_.find(term);
  return found != last_of_terms_.end() ? found->second : Witness{};
}

void Shelf::hold(const Segment& segment) {
  held_.add(segment.id);
  if (segment.id > stored_.number) stored_term_ = term_of(segment);
  if (Witness& last = last_of_terms_[term_of(segment)]; segment.id > last.number)
    last = {segment.id, segment.born};
  stored_.add({segment.id, segment.born, segment.run.event});
}

}  // namespace mixcast::standby
