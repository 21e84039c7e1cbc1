#include "origin/failover/clearance.h"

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
// What is too old to be pushed is still split into its rungs, for its `published` line.
constexpr std::size_t kMostHeldBytes = 64 << 20;

bool has_confirmed(const Partner& partner, SegmentId id, Term term) {
  const Receipt& receipt = partner.state.receipt;
  return receipt.term == term && id <= receipt.last && (id >= receipt.first || receipt.level);
}

}  // namespace

bool could_confirm(const Partner& partner) {
  return partner.state.flaw != Flaw::kNoRoom && partner.state.flaw != Flaw::kBehind;
}

void Clearance::begin_term(const Record& record, const State& own, std::span<const Partner> partners) {
  waiting_.clear();
  leaves_.clear();
  for (const Partner& partner : partners) {
    const Servers server = server_of(partner, partners, own.rank);
    const bool granted = record.term == own.term && (record.without & server) != 0;
    leaves_.push_back({.server = server, .asked = granted, .granted = granted});
  }
  alone_from_ = alone() ? record.alone_from : 0;
}

void Clearance::end_term(SegmentId last) {
  abandoned_ = last;
  waiting_.clear();
  recent_.clear();
  leaves_.clear();
  alone_from_ = due_ = 0;
  withholds_ = false;
}

void Clearance::order_on() {
  for (Leave& leave : leaves_) leave.ordered = leave.ordered || (withholds_ && leave.asked);
}

void Clearance::add(Instant now, Segment segment) {
  if (segment.id <= abandoned_) return;
  recent_.emplace_back(now, segment.id);
  waiting_.push_back({std::move(segment), now});
  for (std::size_t held = 0; Waiting & each : std::views::reverse(waiting_)) {
    if (each.segment.media.empty()) break;
    held += each.segment.media.size();
    if (held > kMostHeldBytes && now - each.stored > kMaxDelay) each.segment.media = Bytes{};
  }
}

void Clearance::advance(Instant now, const State& own, const Record& record,
                        std::span<const Partner> partners) {
  for (; !recent_.empty() && now - recent_.front().first >= kPrompt; recent_.pop_front())
    due_ = recent_.front().second;
  for (std::size_t i = 0; Leave & leave : leaves_) {
    // A rollback changes the revision too, and may bring back a leave that we have given up.
    leave.asked_at = std::min(leave.asked_at, record.revision);
    // A write that gives up an earlier leave may still be on its way, but not once the revision has changed.
    if (leave.asked && record.term == own.term && (record.without & leave.server) != 0 &&
        record.alone_from == alone_from_)
      leave.granted = leave.granted || record.revision != leave.asked_at;
    // We wait for the partner again from this moment, and etcd hears of it afterward.
    leave.kept_up_since =
        keeps_up(now, own.term, partners[i++]) ? std::min(leave.kept_up_since, now) : kNever;
    if (leave.asked && leave.kept_up_since <= now - kProbation) leave = {leave.server};
  }

  for (; !waiting_.empty() && is_cleared(waiting_.front().segment.id, own, partners); waiting_.pop_front())
    cleared_.push_back(std::move(waiting_.front().segment));

  for (std::size_t i = 0; Leave & leave : leaves_) {
    if (is_let_down(now, own.term, partners[i++]) && !leave.asked)
      leave = {.server = leave.server, .asked = true, .asked_at = record.revision};
  }
  if (!std::ranges::all_of(leaves_, &Leave::asked)) {
    alone_from_ = 0;
  } else if (alone_from_ == 0) {
    alone_from_ = waiting_.empty() ? own.stored.number + 1 : waiting_.front().segment.id;
  }
  withholds_ = !waiting_.empty() && now - waiting_.front().stored > kOverdue;
}

std::optional<Segment> Clearance::poll() {
  if (cleared_.empty()) return std::nullopt;
  Segment segment = std::move(cleared_.front());
  cleared_.pop_front();
  return segment;
}

Servers Clearance::without() const {
  Servers all = 0;
  for (const Leave& leave : leaves_) all |= leave.asked ? leave.server : 0;
  return all;
}

bool Clearance::asks_leave() const {
  return std::ranges::any_of(leaves_, [](const Leave& each) { return each.asked && !each.granted; });
}

// One that has been deposed goes only by its successor, since the others confirm no more once they hear of
// that.
bool Clearance::is_cleared(SegmentId id, const State& own, std::span<const Partner> partners) const {
  const auto confirms = [&](const Partner& each) { return has_confirmed(each, id, own.term); };
  if (own.role == Role::kDeposed) {
    return std::ranges::all_of(partners, confirms) || std::ranges::any_of(partners, [&](const Partner& each) {
             return confirms(each) && each.state.term == own.highest_term;
           });
  }
  for (std::size_t i = 0; const Leave& leave : leaves_) {
    if (!confirms(partners[i++]) && !leave.holds()) return false;
  }
  return true;
}

bool Clearance::is_let_down(Instant now, Term term, const Partner& partner) const {
  if (!partner.alive(now) || !could_confirm(partner)) return true;
  const Duration patience = now - partner.answered < kShortPatience ? kLongPatience : kShortPatience;
  return !waiting_.empty() && now - waiting_.front().stored >= patience &&
         !has_confirmed(partner, waiting_.front().segment.id, term);
}

bool Clearance::keeps_up(Instant now, Term term, const Partner& partner) const {
  const Receipt& receipt = partner.state.receipt;
  return partner.alive(now) && could_confirm(partner) && receipt.term == term && receipt.level &&
         receipt.last >= due_;
}

}  // namespace mixcast::standby
