#include "origin/publish/publisher.h"

namespace mixcast {
namespace {

constexpr std::size_t kMostStoringBytes = 8 << 20;
// A server that has published nothing for this long may be standing by.
constexpr Duration kIdle = 1s;

}  // namespace

Publisher::Publisher(Instant now, const Crypto& crypto, Config config, std::function<Seed()> next_seed,
                     CutSource& input)
    : crypto_(crypto),
      config_(std::move(config)),
      next_seed_(std::move(next_seed)),
      input_(input),
      wall_clock_read_(now),
      origin_(std::in_place, now, crypto, config_.origin, next_seed_()),
      last_numbered_(config_.last_numbered),
      splitter_(config_.origin.rung_names),
      scout_(config_.origin.rung_names) {}

Partnership& Publisher::join_partners(Instant now, const standby::MemberConfig& config,
                                      standby::MemberId self, Node& inner) {
  partnership_ = std::make_unique<Partnership>(now, config, self, inner, *origin_);
  return *partnership_;
}

void Publisher::preview(Instant now, const Cut& cut) {
  if (now - last_published_ < kIdle) return;
  scout_.add(now, {.id = ++previews_, .keyframe = cut.keyframe, .size = cut.size, .media = cut.media});
  while (const auto split = scout_.poll(now)) {
    if (!split->switch_point || scout_.ladder().size() < ladder_.size()) continue;
    splitter_.take_over_from(scout_);
    ladder_ = scout_.ladder();
  }
}

void Publisher::advance(Instant now) {
  rival_guard_.note_answered(
      origin_->announcer().tracker_reached(config_.origin.event.own_tracker.value_or(Address{})));
  rival_guard_.advance(now, origin_->next_number_at() == kNever);
  if (!ended_ && origin_->next_number_at() != kNever &&
      is_at_end_of_range(origin_->last_number(), origin_->announcer().term()))
    origin_->leap(now);
  if (partnership_) {
    feed_partnership(now);
    partnership_->advance(now, gatherer_.next_wakeup() == kNever && is_settled());
    while (auto segment = partnership_->poll_cleared()) publish(now, std::move(*segment));
    if (!ended_ && partnership_->take_renewal(now)) renew_origin(now);
  }
  release(now, now);
}

void Publisher::feed_partnership(Instant now) {
  while (!partnership_->has_cut()) {
    auto cut = input_.poll_cut(now);
    if (!cut) return;
    partnership_->add_cut(now, std::move(*cut));
  }
}

std::optional<Cut> Publisher::poll_cut(Instant now) {
  if (!partnership_) return input_.poll_cut(now);
  feed_partnership(now);
  return partnership_->poll_cut();
}

std::optional<Cut> Publisher::gather(Instant now) {
  while (auto cut = poll_cut(now))
    if (auto gathered = gatherer_.add(now, std::move(*cut))) return gathered;
  return gatherer_.poll(now);
}

Instant Publisher::next_segment_at(Instant now) const {
  if (!partnership_) return std::min(input_.next_cut_at(now), gatherer_.next_wakeup());
  return partnership_->has_cut() ? kLongAgo : gatherer_.next_wakeup();
}

Instant Publisher::next_numbering(Instant now) const {
  if (ended_ || storing_bytes_ >= kMostStoringBytes) return kNever;
  const Instant allowed = origin_->next_number_at();
  return std::max(config_.may_have_rival ? rival_guard_.put_off(allowed) : allowed, next_segment_at(now));
}

std::optional<Segment> Publisher::poll_numbered(Instant now) {
  auto cut = now >= next_numbering(now) ? gather(now) : std::nullopt;
  if (!cut) return std::nullopt;
  // A number that is never stored leaves a hole in the archive, for an export to name.
  if (input_.take_loss(cut->born)) last_numbered_ = origin_->number({.born = cut->born}).id;
  Segment segment = origin_->number(std::move(*cut));
  segment.previous = std::exchange(last_numbered_, segment.id);
  if (partnership_) partnership_->note_numbered(segment);
  storing_bytes_ += segment.size;
  return segment;
}

void Publisher::note_stored(Instant now, Stored stored) {
  Segment segment = std::exchange(stored.segment, {});
  storing_bytes_ -= segment.size;
  waiting_.emplace(segment.id, std::move(stored));
  partnership_ ? partnership_->note_stored(now, std::move(segment)) : publish(now, std::move(segment));
}

void Publisher::publish(Instant now, Segment segment) {
  last_published_ = now;
  ++splitting_;
  splitter_.add(now, std::move(segment));
  release(now, now);
}

void Publisher::release(Instant now, Instant until) {
  if (!ladder_.empty()) origin_->set_ladder(now, ladder_);
  while (auto split = splitter_.poll(until)) {
    --splitting_;
    if (split->ladder) origin_->set_ladder(now, ladder_ = std::move(*split->ladder));
    // What a deposed origin could not get confirmed is never published.
    waiting_.erase(waiting_.begin(), waiting_.lower_bound(split->segment.id));
    Stored& out = published_.emplace_back(std::move(waiting_.at(split->segment.id)));
    out.segment = std::move(split->segment);
    if (!ladder_.empty()) {
      out.segment.keyframe = split->switch_point;
      if (!out.segment.media.empty())
        out.versions = std::move(split->versions);  // Or it has waited too long.
    }
    origin_->tell_trackers(out.segment.id);
    out.segment.dealing = origin_->publish(now, out.segment, out.versions);
    if (partnership_ && out.segment.dealing) partnership_->note_pushed(out.segment.id, *out.segment.dealing);
  }
  for (Bytes& note : origin_->take_piece_notes()) {
    if (partnership_) partnership_->note_piece(std::move(note));
  }
}

std::optional<Publisher::Stored> Publisher::poll_published() {
  if (published_.empty()) return std::nullopt;
  Stored stored = std::move(published_.front());
  published_.pop_front();
  return stored;
}

void Publisher::renew_origin(Instant now) {
  flush(now);
  earlier_ = stats();
  gatherer_ = {};  // What a disk that hangs has left in it is the successor's to publish.
  config_.origin.event.wall_clock += now - std::exchange(wall_clock_read_, now);
  origin_.emplace(now, crypto_, config_.origin, next_seed_());
}

void Publisher::end_event(Instant now, EventTime time) {
  ended_ = true;
  if (partnership_) partnership_->end_event(now, time);
  origin_->end_event(now);
}

void Publisher::set_wall_clock(Instant now, EventTime time) {
  wall_clock_read_ = now;
  config_.origin.event.wall_clock = time;
  origin_->set_wall_clock(now, time);
}

std::optional<std::string> Publisher::poll_warning() {
  if (auto warning = origin_->poll_warning()) return warning;
  return splitter_.poll_warning();
}

OriginStats Publisher::stats() const {
  OriginStats all = origin_->stats();
  for (const auto count :
       {&OriginStats::published, &OriginStats::coded_sent, &OriginStats::bytes_sent, &OriginStats::dropped})
    all.*count += earlier_.*count;
  return all;
}

}  // namespace mixcast
