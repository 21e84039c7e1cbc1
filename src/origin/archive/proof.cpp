#include "origin/archive/proof.h"

#include <algorithm>

#include "media/skew.h"
#include "origin/archive/old_formats.h"

namespace mixcast {
namespace {

using enum Doubt::Kind;

constexpr EventTime kForEver = EventTime::max() - 24h;

// Of clips.
struct Extent {
  std::size_t begin = SIZE_MAX;
  std::size_t end = 0;

  void add(std::size_t clip) { *this = {std::min(begin, clip), clip + 1}; }
  [[nodiscard]] bool empty() const { return begin >= end; }
};

// Whether a lone run knew of that number as a partner's, and did not go on from it.
bool has_only_heard_of(const StoredRun& run, SegmentId number) {
  const SegmentId own = run.known.number < run.first ? run.previous : run.last;
  return run.had_no_partners() && own < number && number <= run.known.number;
}

class Proof {
 public:
  Proof(const Catalog& catalog, const EditList& list)
      : catalog_(catalog),
        notes_(catalog.notes()),
        events_(catalog.events()),
        list_(list),
        of_events_(events_.size()) {
    for (std::size_t at = 0; at < list.clips.size(); ++at) {
      const Clip& clip = list.clips[at];
      const StoredRun* run = catalog.run_below(clip.segment);
      of_runs_[run].add(at);
      if (!catalog.overruns(clip.segment, clip.born)) of_events_[run->event].add(at);
    }
    for (std::size_t at = 0; Extent & extent : of_events_) {
      if (extent.empty()) extent = {at, at};
      at = extent.end;
    }
  }

  std::set<Doubt> find() {
    for (const StoredRun& run : catalog_.runs()) run.is_gone() ? check_gone(run) : check_link(run);
    for (const SegmentId number : notes_.owed()) check_owed(number);
    for (std::size_t event = 0; event < events_.size(); ++event) {
      const auto& end = events_[event].end;
      if (end && !holds(end->last)) add_missing(event, of_events_[event].end, end->last);
    }
    for (const Note& note : notes_.of_terms) {
      using enum NoteKind;
      if (note.kind == kSeen || note.kind == kSeal || (note.kind == kOpen && !follows_end(note)))
        check_witnessed(note);
      if (note.kind == kOpen && !is_sealed(note.term)) check_unsealed(note);
      if (note.kind == kBlank) check_cut_off(note);
    }
    for (const Note& note : notes_.cuts_off()) check_cut_off(note);
    for (const Note& note : notes_.unsettled(NoteKind::kBlind)) check_blind(note);
    return std::move(doubts_);
  }

 private:
  [[nodiscard]] bool holds(SegmentId number) const { return catalog_.holder_of(number) != nullptr; }
  [[nodiscard]] bool lacks(SegmentId number) const { return !holds(number) && !notes_.is_pruned(number); }
  [[nodiscard]] bool follows_end(const Note& open) const { return notes_.ends.contains(open.number - 1); }

  [[nodiscard]] bool is_sealed(Term term) const {
    const auto last = notes_.find(NoteKind::kSeal, term);
    return last && !lacks(*last);
  }

  // A server that is back without its disk publishes no more in its old term.
  [[nodiscard]] EventTime end_of_term(Term term) const {
    const auto over = notes_.find(NoteKind::kOver, term);
    return over ? EventTime{*over * 1ms} : kForEver;
  }

  [[nodiscard]] std::size_t clip_at(std::size_t event, EventTime time) const {
    auto [at, end] = of_events_[event];
    while (at < end && list_.clips[at].born < time) ++at;
    return at;
  }

  [[nodiscard]] std::size_t clip_before(const StoredRun& run) const {
    const auto found = of_runs_.find(&run);
    return found != of_runs_.end() ? found->second.begin : clip_at(run.event, run.began);
  }

  // The place behind what the list has of that run, up to that number.
  [[nodiscard]] std::size_t clip_after(const StoredRun& run, SegmentId number) const {
    const auto found = of_runs_.find(&run);
    for (Extent rest = found != of_runs_.end() ? found->second : Extent{}; !rest.empty(); --rest.end) {
      const SegmentId segment = list_.clips[rest.end - 1].segment;
      if (run.first <= segment && segment <= std::min(number, run.last)) return rest.end;
    }
    return clip_before(run);
  }

  void add(Doubt::Kind kind, std::size_t event, std::size_t at, SegmentId number) {
    const auto [begin, end] = of_events_[event];
    doubts_.insert({kind, std::clamp(at, begin, end), slot_of(event), number});
  }

  // Only an event's beginning passes for pruned.
  void add_missing(std::size_t event, std::size_t at, SegmentId number) {
    add(notes_.is_pruned(number) && at <= of_events_[event].begin ? kPruned : kMissing, event, at, number);
  }

  void add_before(Doubt::Kind kind, std::size_t event, SegmentId number) {
    const std::size_t at = event < events_.size() ? of_events_[event].begin : list_.clips.size();
    doubts_.insert({notes_.is_pruned(number) ? kPruned : kind, at, slot_of(event) - 1, number});
  }

  void add_gaps(Doubt::Kind kind, std::size_t event, std::size_t from, EventTime until, SegmentId number) {
    for (const std::size_t at : list_.gaps) {
      if (at < std::max(from, of_events_[event].begin) || at >= of_events_[event].end) continue;
      if (at > from && list_.clips[at - 1].born > until + kMostSkew) return;
      add(kind, event, at, number);
    }
  }

  // The run that came next after a segment which is not here: one that names it, or else one with higher
  // numbers than the run below, and a later birth.
  [[nodiscard]] const StoredRun* run_after(SegmentId number) const {
    const StoredRun* below = catalog_.run_below(number);
    const StoredRun* higher = nullptr;
    for (const StoredRun& run : catalog_.runs()) {
      if (run.previous == number || has_only_heard_of(run, number)) return &run;
      if (higher == nullptr && run.first > number && (below == nullptr || run.began >= below->began))
        higher = &run;
    }
    return higher;
  }

  // Where a segment that is not here may belong. With neither run, it lies before the event `next`.
  struct Place {
    const StoredRun* behind = nullptr;
    const StoredRun* ahead_of = nullptr;
    std::size_t next = 0;
  };

  [[nodiscard]] Place place(SegmentId number, const StoredRun* next) const {
    const StoredRun* behind = catalog_.run_towards(number);
    if (next == nullptr) return {behind, nullptr, events_.size()};
    // A server that has missed a term numbers a show of its own below that term's.
    if (next->first < number || has_only_heard_of(*next, number))
      return {nullptr, is_first(*next) ? nullptr : next, next->event};
    const bool took_over = !next->follows_end() && next->known.number == number &&
                           next->began - next->known.born <= kLongestBreak && !notes_.ends.contains(number);
    const bool is_apart = is_first(*next) && !took_over && catalog_.has_border(number, next->first - 1);
    return {behind, is_apart ? nullptr : next, next->event};
  }

  [[nodiscard]] bool is_first(const StoredRun& run) const { return run.began == events_[run.event].began; }

  void add_missing(SegmentId number, const Place& place) {
    const auto [behind, ahead_of, next] = place;
    if (ahead_of != nullptr) add_missing(next, clip_before(*ahead_of), number);
    if (behind != nullptr && (ahead_of == nullptr || behind->event != next))
      add_missing(behind->event, clip_after(*behind, number), number);
    if (behind != nullptr || ahead_of != nullptr) return;
    add_before(kMissing, next, number);
    // It may be the rest of an event that nobody ended.
    if (next > 0 && lacks(number) && !events_[next - 1].end &&
        !catalog_.has_border(events_[next - 1].highest, events_[next - 1].highest))
      add_missing(next - 1, of_events_[next - 1].end, number);
  }

  void check_owed(SegmentId number) {
    const auto ends_there = [&](const Catalog::Entry& each) { return each.end && each.end->last == number; };
    if (!holds(number) && std::ranges::none_of(events_, ends_there))
      add_missing(number, place(number, run_after(number)));
  }

  // Another version may stand in for a run that a server had while it was apart.
  void check_gone(const StoredRun& run) {
    const std::size_t at = clip_at(run.event, run.began - kDatingDoubt);
    const bool has_stand_in = at < of_events_[run.event].end &&
                              list_.clips[at].born < run.began + kDatingDoubt &&
                              events_[run.event].last_born > run.began;
    if (lacks(run.first) && !has_stand_in) add_missing(run.event, clip_before(run), run.first);
  }

  void check_link(const StoredRun& run) {
    if (run.known.number > run.previous && run.known.number < run.first)
      check_witnessed({.kind = NoteKind::kSeen, .number = run.known.number, .time = run.known.born});
    if (shares_numbers(run)) {
      const StoredRun& other = *catalog_.run_below(run.first - 1);
      add_missing(other.last, {&other, &run, run.event});
    }
    if (run.previous == 0) {
      // An origin that was elected knowing of nothing before it cannot vouch for the gap.
      if (was_blind(run) && clip_before(run) > of_events_[run.event].begin &&
          std::ranges::count(list_.gaps, clip_before(run)) > 0)
        add_missing(run.event, clip_before(run), run.first - 1);
    } else if (holds(run.previous)) {
      return;
    } else if (run.joint == Joint::kBeginsArchive && &run == catalog_.runs().data()) {
      if (!notes_.owed().contains(run.previous)) add(kElsewhere, run.event, 0, run.previous);
    } else if (begins_inside_another(run)) {
      check_witnessed({.kind = NoteKind::kSeen, .number = run.previous, .time = run.began});
    } else {
      add_missing(run.previous, place(run.previous, &run));
    }
  }

  // Of a run that follows no segment. If etcd showed a term before it, that one's notes settle the doubt.
  [[nodiscard]] bool was_blind(const StoredRun& run) const {
    return run.id.term != 0 && std::ranges::none_of(notes_.of_terms, [&](const Note& note) {
             return note.kind == NoteKind::kOpen && note.number == 0 && note.term < run.id.term;
           });
  }

  // Whether a show of another day has used the numbers just before it, so that each hides a part of the
  // other.
  [[nodiscard]] bool shares_numbers(const StoredRun& run) const {
    const StoredRun* other = catalog_.holder_of(run.first - 1);
    if (other == nullptr) return false;
    return run.began < other->last_born - kLongestBreak ||
           (run.began > other->last_born + kLongestBreak && run.previous != other->last && run.id.term != 0);
  }

  // Whether the list changes to it from a version that goes on beside it, or does not use it at all.
  [[nodiscard]] bool begins_inside_another(const StoredRun& run) const {
    const std::size_t at = clip_before(run);
    if (at <= of_events_[run.event].begin) return false;
    if (!of_runs_.contains(&run)) return at < of_events_[run.event].end;
    const SegmentId before = list_.clips[at - 1].segment;
    return before < catalog_.run_below(before)->last || list_.clips[at].segment > run.first;
  }

  // A segment that was stored somewhere costs no moment if our stream is unbroken from where its run may have
  // begun until well after its birth.
  void check_witnessed(const Note& note) {
    if (!lacks(note.number)) return;
    const auto had_it = [&](const Catalog::Entry& event) {
      const EventTime end = event.end ? event.end->time.value_or(event.last_born) : event.last_born;
      if (note.time != EventTime{}) return event.began <= note.time && note.time <= end;
      return note.kind == NoteKind::kOpen && was_numbered_between(note, event.began, end);
    };
    if (const auto event = std::ranges::find_if(events_, had_it); event != events_.end())
      return check_witnessed(note, event - events_.begin());
    const auto [behind, ahead_of, next] = place(note.number, run_after(note.number));
    if (behind != nullptr) check_witnessed(note, behind->event);
    if (ahead_of != nullptr) check_witnessed(note, next);
    if (behind == nullptr && ahead_of == nullptr) add_before(kUncopied, next, note.number);
  }

  void check_witnessed(const Note& note, std::size_t index) {
    const Catalog::Entry& event = events_[index];
    const bool is_dated = note.time != EventTime{};
    std::size_t from = of_events_[index].begin;
    if (const StoredRun* below = catalog_.run_below(note.number); below != nullptr && below->event == index) {
      if (is_dated && note.time >= below->began) from = clip_before(*below) + 1;
      if (note.term != 0 && note.term == below->id.term) from = clip_after(*below, note.number);
      if (is_new_term(below->last, note.number)) from = std::min(from, oldest_input_of_successor(*below));
    }
    add_gaps(kUncopied, index, from, is_dated ? note.time : end_of_term(note.term), note.number);
    // Our input may be later than that origin's was. At an end, a kAhead note says whether it is.
    const EventTime due = event.end
                              ? std::min(note.time, event.end->time.value_or(kForEver))
                              : note.time + (note.kind == NoteKind::kSeen && note.term != 0 ? kMostSkew : 0s);
    if (note.number > event.highest || due > reach_of(index) + kDatingDoubt)
      add(kUncopied, index, of_events_[index].end, note.number);
  }

  // A later origin of which nothing is here may have begun with any input that it still had.
  [[nodiscard]] std::size_t oldest_input_of_successor(const StoredRun& run) const {
    return std::max(clip_at(run.event, run.began - kLongestKept), of_events_[run.event].begin + 1);
  }

  // The latest birth in the event's stream, with the spares that go on from it.
  [[nodiscard]] EventTime reach_of(std::size_t event) const {
    const Extent extent = of_events_[event];
    EventTime reach = extent.empty() ? events_[event].last_born : list_.clips[extent.end - 1].born;
    for (const Fill& fill : std::ranges::equal_range(list_.fills, extent.end, {}, &Fill::before_clip)) {
      if (fill.clip.born <= reach + kDatingDoubt) reach = std::max(reach, fill.clip.born);
    }
    return reach;
  }

  // Returns the event whose end closes that time, if any does.
  std::optional<std::size_t> add_gaps_until_end(std::size_t first, std::size_t from, EventTime until) {
    for (std::size_t event = first; event < events_.size(); ++event) {
      if (event > first && (events_[event].began > until + kLongestBreak || began_alone(event))) break;
      add_gaps(kUnsealed, event, from, until, 0);
      if (events_[event].end) return event;
    }
    return std::nullopt;
  }

  void check_unsealed(const Note& open) {
    const StoredRun* run = catalog_.run_towards(open.number);
    std::size_t event = run != nullptr ? run->event : 0;
    std::size_t from = run != nullptr ? clip_after(*run, open.number) : 0;
    if (run == nullptr) {
      const Place where =
          place(open.number, open.number == 0 && !events_.empty() ? first_run() : run_after(open.number));
      if (where.ahead_of == nullptr) return;
      event = where.next;
      from = follows_end(open) ? clip_before(*where.ahead_of) : of_events_[event].begin;
    }
    if (open.number != 0 && notes_.is_pruned(open.number)) from = std::max(from, of_events_[event].begin + 1);
    const EventTime over = end_of_term(open.term);
    const auto ended = add_gaps_until_end(event, from, over);
    if (!ended || of_events_[*ended].empty()) return;
    // An origin with leave, or with more input, may also have published from where the stream stops.
    const EventTime until = std::min(over, events_[*ended].end->time.value_or(kForEver));
    if (notes_.find(NoteKind::kAhead, open.term) ||
        (notes_.find(NoteKind::kLeave, open.term) && reach_of(*ended) + kDatingDoubt < until))
      add(kUnsealed, *ended, of_events_[*ended].end, 0);
  }

  [[nodiscard]] bool began_alone(std::size_t event) const {
    return std::ranges::any_of(catalog_.runs(), [&](const StoredRun& run) {
      return run.event == event && is_first(run) && run.had_no_partners();
    });
  }

  // The first that was not over by then.
  [[nodiscard]] std::size_t event_at(EventTime time) const {
    const auto event = std::ranges::find_if(events_, [&](const Catalog::Entry& each) {
      return (each.end ? each.end->time.value_or(each.last_born) : each.last_born + kLongestBreak) >= time;
    });
    return event - events_.begin();
  }

  // Until every partner has answered, one of them may have begun the event.
  void check_blind(const Note& note) {
    const std::size_t event = event_at(EventTime{note.number * 1ms});
    if (event < events_.size() && !began_alone(event)) add(kUnsealed, event, 0, 0);
  }

  [[nodiscard]] const StoredRun* first_run() const {
    return &*std::ranges::min_element(catalog_.runs(), {}, &StoredRun::began);
  }

  // A new disk is usual at an event's beginning, so a kBlank note doubts only later gaps. But a partner that
  // knew nothing of the event may have published any input that it still had.
  void check_cut_off(const Note& note) {
    const EventTime since{note.number * 1ms};
    const EventTime until = note.time != EventTime{} ? note.time : kForEver;
    const std::size_t index = event_at(since);
    if (index == events_.size() || events_[index].began > until + kMostSkew) return;
    if (note.time == EventTime{} || note.kind == NoteKind::kBlank) check_tail(index, note);
    if (notes_.of_terms.contains({NoteKind::kBlind, note.number})) {
      add_gaps_until_end(index, clip_at(index, since - kLongestKept - kMostSkew), until);
      return;
    }
    const std::size_t earliest =
        of_events_[index].begin + (since > events_[index].began || note.kind == NoteKind::kBlank ? 1 : 0);
    add_gaps_until_end(index, std::max(earliest, clip_at(index, since - kMostSkew)), until);
  }

  // Until etcd had this server as the holder again, another may have gone on from where our stream stops.
  // A partner that has lost its disk will never tell. Then, as with a replaced origin, only a stream that
  // stopped together with the contact is taken to have stopped early.
  void check_tail(std::size_t event, const Note& doubt) {
    if (of_events_[event].empty()) return;
    const Duration apart = std::chrono::abs(reach_of(event) - EventTime{doubt.number * 1ms});
    if (doubt.kind == NoteKind::kBlank && apart > 2 * kDatingDoubt) return;
    EventTime until = doubt.time != EventTime{} ? doubt.time : kForEver;
    for (const Note& each : notes_.of_terms) {
      if (each.kind == NoteKind::kMet && each.number == doubt.number && each.time != EventTime{})
        until = std::min(until, each.time);
    }
    const auto& end = events_[event].end;
    const EventTime over = end                      ? end->time.value_or(EventTime{})
                           : began_alone(event + 1) ? kForEver
                                                    : EventTime{};
    if (reach_of(event) + kDatingDoubt < std::min(over, until))
      add(kUnsealed, event, of_events_[event].end, 0);
  }

  const Catalog& catalog_;
  const Notes& notes_;
  const std::vector<Catalog::Entry>& events_;
  const EditList& list_;
  std::vector<Extent> of_events_;
  std::map<const StoredRun*, Extent> of_runs_;
  std::set<Doubt> doubts_;
};

}  // namespace

std::set<Doubt> find_doubts(const Catalog& catalog, const EditList& list) {
  return Proof{catalog, list}.find();
}

std::optional<EventTime> unheard_since(const Notes& notes) {
  std::set<EventTime> times;
  for (const NoteKind kind : {NoteKind::kApart, NoteKind::kBlind}) {
    for (const Note& note : notes.unsettled(kind)) times.emplace(note.number * 1ms);
  }
  return times.empty() ? std::nullopt : std::optional{*times.begin()};
}

bool end_is_in_doubt(const Catalog& catalog, const Evidence& evidence) {
  using Company = Evidence::Company;
  if (evidence.vouched || (!catalog.events().empty() && catalog.events().back().end)) return false;
  if (evidence.company == Company::kPartners || catalog.events().empty())
    return evidence.company == Company::kPartners;
  // A start without partners changes nothing about the runs before it.
  const StoredRun& run = *std::ranges::max_element(catalog.runs(), {}, &StoredRun::began);
  const bool says_so = run.first == run.id.first || evidence.company == Company::kUnsaid;
  const auto is_of_event = [&](const Note& note) {
    return EventTime{(note.number + 1) * 1ms} > catalog.events().back().began;
  };
  return (says_so && run.id.term != 0 && !run.is_gone() && !run.had_no_partners()) ||
         std::ranges::any_of(catalog.notes().cuts_off(), is_of_event);
}

}  // namespace mixcast
