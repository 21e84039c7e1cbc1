#include "standby/clearance.h"

#include <ranges>

namespace mixcast::standby {
namespace {

// How long a segment waits for a partner that has fallen silent, and for one that still answers.
constexpr Duration kShortPatience = 4 * kHeartbeatPeriod;
constexpr Duration kLongPatience = 500ms;
// A partner has to confirm this soon, for this long, before we rely on it again.
constexpr Duration kPrompt = kLongPatience * 2 / 3;
constexpr Duration kProbation = 500ms;
// By then etcd has had time to answer.
constexpr Duration kOverdue = kLongPatience + 500ms;

bool is_confirmed(SegmentId id, Term term, std::span<const Partner> partners) {
  return std::ranges::any_of(partners, [&](const Partner& each) {
    const Receipt& receipt = each.state.receipt;
    return receipt.term == term && id <= receipt.last && (id >= receipt.first || receipt.level);
  });
}

}  // namespace

bool could_confirm(const Partner& partner) {
  return partner.state.flaw != Flaw::kNoRoom && partner.state.flaw != Flaw::kBehind;
}

void Clearance::begin_term(SegmentId alone_from) {
  waiting_.clear();
  alone_from_ = alone_from;
  granted_ = alone_from != 0;
  kept_up_since_ = kNever;
}

void Clearance::end_term(SegmentId last) {
  abandoned_ = last;
  waiting_.clear();
  recent_.clear();
  alone_from_ = due_ = 0;
  granted_ = ordered_ = withholds_ = false;
}

void Clearance::add(Instant now, Segment segment) {
  if (segment.id <= abandoned_) return;
  recent_.emplace_back(now, segment.id);
  waiting_.push_back({std::move(segment), now});
  for (Waiting& each : std::views::reverse(waiting_)) {
    if (each.segment.media.empty()) break;
    if (now - each.stored > kMaxDelay) each.segment.media = Bytes{};
  }
}

void Clearance::advance(Instant now, const State& own, const Record& record,
                        std::span<const Partner> partners) {
  // A write that gives up an earlier leave may still be on its way, but not once the revision has changed.
  if (asks_leave() && record.term == own.term && record.alone_from == alone_from_)
    granted_ = record.revision != asked_at_;
  watch_for_return(now, own.term, partners);

  const bool in_office = own.role != Role::kDeposed;
  for (; !waiting_.empty(); waiting_.pop_front()) {
    Segment& next = waiting_.front().segment;
    if (!(in_office && alone()) && !is_confirmed(next.id, own.term, partners)) break;
    cleared_.push_back(std::move(next));
  }
  if (alone_from_ == 0 && is_let_down(now, partners)) {
    alone_from_ = waiting_.empty() ? own.stored.number + 1 : waiting_.front().segment.id;
    asked_at_ = record.revision;
    kept_up_since_ = kNever;
  }
  withholds_ = !waiting_.empty() && now - waiting_.front().stored > kOverdue;
}

std::optional<Segment> Clearance::poll() {
  if (cleared_.empty()) return std::nullopt;
  Segment segment = std::move(cleared_.front());
  cleared_.pop_front();
  return segment;
}

bool Clearance::is_let_down(Instant now, std::span<const Partner> partners) const {
  if (find_alive(now, partners, could_confirm) == nullptr) return true;
  const auto answers = [&](const Partner& each) {
    return could_confirm(each) && now - each.answered < kShortPatience;
  };
  const Duration patience = std::ranges::any_of(partners, answers) ? kLongPatience : kShortPatience;
  return !waiting_.empty() && now - waiting_.front().stored >= patience;
}

// We wait for the partner again from this moment, and etcd hears of it afterward.
void Clearance::watch_for_return(Instant now, Term term, std::span<const Partner> partners) {
  for (; !recent_.empty() && now - recent_.front().first >= kPrompt; recent_.pop_front())
    due_ = recent_.front().second;
  const auto keeps_up = [&](const Partner& each) {
    const Receipt& receipt = each.state.receipt;
    return could_confirm(each) && receipt.term == term && receipt.level && receipt.last >= due_;
  };
  kept_up_since_ = find_alive(now, partners, keeps_up) != nullptr ? std::min(kept_up_since_, now) : kNever;
  if (kept_up_since_ > now - kProbation) return;
  alone_from_ = 0;
  granted_ = ordered_ = false;
}

}  // namespace mixcast::standby
