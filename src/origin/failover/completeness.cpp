#include "origin/failover/completeness.h"

#include "media/skew.h"

namespace mixcast::standby {
namespace {

// A standby that is level still lacks what is on its way to it. Every takeover leaves that much for later.
constexpr Duration kInFlight = 1s;

// By then a partner has offered all that it had, and that has been stored.
constexpr Duration kAllOffered = kFresh + 2 * kHoldingsPeriod;

Duration uncovered(EventTime from, EventTime to, Cover cover) {
  return to - from - std::max(std::min(to, cover.to) - std::max(from, cover.from), Duration{});
}

// The record stands still while etcd is away, and an origin with leave or an order does not. Trackers tell
// only how many segments more there are, so each counts for as long as one is gathered.
bool lacks_witnessed(const Record& record, Progress ours, Cover cover, SegmentId witnessed) {
  constexpr Duration kLongestSegment = 100ms;
  Progress known = ours;
  known.add(record.published);
  if (record.ended || witnessed <= std::max(known.number, record.ended_at)) return false;
  const EventTime newest = known.born + std::min(witnessed - known.number, kTermSpan) * kLongestSegment;
  return (cover.to > cover.from ? std::min(newest, cover.from) : newest) - ours.born > kInFlight;
}

// How we stand with all partners together.
struct Survey {
  Progress theirs;
  SegmentId highest_within_reach = 0;
  bool all_alive = true;
  bool has_backlog = false;  // A partner's disk has yet to store segments beyond ours.
  bool level_with_all = true;
  bool level_with_complete_origin = false;
  // The last segments of an earlier term, whose numbers may be below ours.
  bool lacks_a_standbys_tail = false;
  bool lacks_a_dead_origins_tail = false;
};

Survey survey(Instant now, std::span<const Partner> partners, const Copier& copier) {
  Survey all;
  for (std::size_t i = 0; const Partner& partner : partners) {
    const State& state = partner.state;
    const bool level = copier.is_level_with(now, i++) && partner.alive(now);
    const bool have_last = state.stored.number == 0 || contains(copier.shelf().taken(), state.stored.number);
    all.theirs.add(state.stored);
    if (partner.alive(now))
      all.highest_within_reach = std::max(all.highest_within_reach, state.stored.number);
    all.all_alive &= partner.alive(now);
    all.has_backlog |= state.receipt.taken > std::max(state.stored.number, copier.shelf().stored().number);
    all.level_with_all &= level;
    all.level_with_complete_origin |= level && state.role != Role::kStandby && !state.incomplete;
    // Our own input makes good a dead origin's tail, but it may be later than that one's was.
    const bool made_good = copier.shelf().stored().born > state.stored.born + kMostSkew;
    all.lacks_a_dead_origins_tail |= !have_last && state.acts() && !partner.alive(now) && !made_good;
    all.lacks_a_standbys_tail |= !have_last && !state.acts() && !level;
  }
  return all;
}

}  // namespace

void Completeness::advance(Instant now, const Record& record, std::span<const Partner> partners,
                           const Copier& copier, Cover cover, SegmentId witnessed) {
  const Survey all = survey(now, partners, copier);
  const Progress ours = copier.shelf().stored();
  // What no server has any more cannot be waited for. But one that has just thawed may have copies to store.
  all_alive_since_ = all.all_alive ? std::min(all_alive_since_, now) : kNever;
  newest_ = all_alive_since_ <= now - kInFlight && !all.has_backlog
                ? all.theirs.born
                : std::max({newest_, all.theirs.born, record.published.born});
  const bool reaches_newest = uncovered(ours.born, newest_, cover) <= kInFlight;
  // What came before our input is not in flight. While a partner can send it, we wait for all of it.
  caught_up_ = reaches_newest && (ours.born >= cover.from || ours.number >= all.highest_within_reach);

  known_.add(all.theirs);
  known_.add(record.published);
  if (all_alive_since_ > now - kInFlight && lacks_witnessed(record, ours, cover, witnessed))
    caught_up_ = false;
  if (ours.number >= awaited_) {
    awaited_ = known_.number;
    awaited_since_ = now;
  }
  lags_ =
      all.lacks_a_dead_origins_tail || now - awaited_since_ > kInFlight || newest_ - ours.born > kInFlight;

  const bool lacks_any =
      !reaches_newest || now - awaited_since_ > kInFlight || copier.lacks_any() || all.lacks_a_standbys_tail;
  const bool is_level = !lacks_any && (all.level_with_all || all.level_with_complete_origin);
  level_since_ = is_level ? std::min(level_since_, now) : kNever;
  is_level_with_all_ =
      level_since_ <= now - kAllOffered && all.level_with_all && all_alive_since_ <= now - kAllOffered;
  has_hole_ = lacks_any || (has_hole_ && level_since_ > now - kAllOffered);
}

}  // namespace mixcast::standby
