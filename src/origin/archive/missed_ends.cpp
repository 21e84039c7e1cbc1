#include "origin/archive/missed_ends.h"

#include <algorithm>
#include <ranges>

#include "origin/archive/archive_reader.h"
#include "origin/archive/scope.h"
#include "origin/archive/spooled_event.h"

namespace mixcast {
namespace {

// After a longer pause, the input may be another encoder's.
constexpr Duration kLongestPause = 1s;

// Visits the run's segments that were born between those times, and some on either side.
Result<> read_between(const Path& data, const StoredRun& run, EventTime from, EventTime to,
                      const std::function<void(const Segment&)>& visit) {
  return summarize_archive(data).and_then([&](std::vector<ChunkSummary> chunks) {
    std::erase_if(chunks, [&](const ChunkSummary& each) { return each.head.run.first != run.id.first; });
    const SegmentRange range = scope_between(chunks, from, to).numbers;
    const auto pass_on = [&](const Segment& segment) {
      visit(segment);
      return Result<>{};
    };
    return read_intact(data, pass_on, {std::max(range.first, run.first), std::min(range.last, run.last)});
  });
}

// The id differs in more than its number, or the run would pass for one that has taken back an end.
RunId for_event(RunId run, EventNumber event) {
  run.event.random += static_cast<std::uint64_t>(event - number_of(run.event)) << 48;
  run.event = with_number(run.event, event);
  return run;
}

// An event of an earlier version has an order without a time.
std::optional<EventTime> end_of(EventNumber event, const Ledger& ledger) {
  return ledger.is_closed(event) && ledger[event].ordered > EventTime{} ? ledger[event].ordered
                                                                        : std::nullopt;
}

bool is_a_recording(const Catalog::Entry& video, const Ledger& ledger, const Catalog& catalog) {
  const auto has_it = [&](const Ledger::Entry& each) {
    return each.recording == video.id || each.inherited == video.id.ordinal;
  };
  return &*std::ranges::find(catalog.events(), video.id, &Catalog::Entry::id) == &video &&
         std::ranges::any_of(std::views::values(ledger.events()), has_it);
}

// For a run that began when its event was over, and continues no video of that.
std::optional<RunNote> rename_stray(const StoredRun& run, const Ledger& ledger, const Catalog& catalog) {
  const Catalog::Entry& video = catalog.events()[run.event];
  const auto ended = end_of(video.number, ledger);
  if (!ended || video.began <= *ended || is_a_recording(video, ledger, catalog)) return std::nullopt;
  const EventNumber event = ledger.running_at(run.began);
  if (event <= video.number || event > ledger.newest()) return std::nullopt;
  return RunNote{for_event(run.id, event), run.began, run.first};
}

// Finds in a run the keyframe with which the input of a later event begins.
class Opening {
 public:
  Opening(const StoredRun& run, EventNumber event, EventSpan span, EventTime opened)
      : id_(for_event(run.id, event)), span_(span), opened_(opened) {}

  void add(const Segment& segment) {
    if (segment.born > span_.end || (fresh_ && reach_ > opened_)) return;
    const bool resumes = reach_ ? segment.born - *reach_ > kLongestPause : segment.id == id_.first;
    if (resumes && segment.born > span_.after) {
      has_paused_ = true;
      fresh_.reset();
    }
    std::optional<RunNote>& first = has_paused_ ? fresh_ : run_on_;
    if (!first && segment.keyframe && (has_paused_ || segment.born >= opened_))
      first = RunNote{id_, segment.born, segment.id, reach_.value_or(segment.born)};
    reach_ = segment.born;
  }

  // Of input that began after the last End, and was not over before the event was opened.
  [[nodiscard]] std::optional<RunNote> fresh() const { return reach_ > opened_ ? fresh_ : std::nullopt; }
  // Of input that has run on through that End, and well into the event.
  [[nodiscard]] std::optional<RunNote> run_on() const {
    return reach_ > opened_ + kDrained ? run_on_ : std::nullopt;
  }

 private:
  RunId id_;
  EventSpan span_;
  EventTime opened_;
  std::optional<EventTime> reach_;
  bool has_paused_ = false;
  std::optional<RunNote> fresh_;
  std::optional<RunNote> run_on_;
};

}  // namespace

bool lacks_ordered_end(const Catalog::Entry& video, const Ledger& ledger, const Catalog& catalog) {
  const auto ended = end_of(video.number, ledger);
  if (!ended || ledger.find_video(video.number, catalog) != &video) return false;
  if (!video.end && (video.is_moved || ledger[video.number].recording->ordinal == 0)) return true;
  // Any end that it has may be that of a later event.
  const EventTime reach =
      video.end ? std::min(video.last_born, video.end->time.value_or(EventTime{})) : video.last_born;
  const auto opened = catalog.opened_after(*ended);
  return opened && std::max(*opened, *ended + kDatingDoubt) < reach &&
         catalog.ended_between(video.began, *opened);
}

Result<bool> MissedEnds::store_next(const Ledger& ledger, const Catalog& catalog, bool is_level) {
  for (const StoredRun& run : catalog.runs()) {
    if (run.is_gone() || number_of(run.id.event) == 0 || run.id.term == 0 || run.had_no_partners()) continue;
    if (const auto note = rename_stray(run, ledger, catalog))
      return write_run_note(data_, *note).map([] { return true; });
    if (Result<bool> stored = is_level ? split(run, ledger, catalog) : false; !stored || *stored)
      return stored;
  }
  for (const Catalog::Entry& video : catalog.events()) {
    if (!is_level || !lacks_ordered_end(video, ledger, catalog)) continue;
    if (Result<bool> stored = end(video, *ledger[video.number].ordered, catalog); !stored || *stored)
      return stored;
  }
  return false;
}

Result<bool> MissedEnds::split(const StoredRun& run, const Ledger& ledger, const Catalog& catalog) {
  const Catalog::Entry& video = catalog.events()[run.event];
  const bool lacks_end = lacks_ordered_end(video, ledger, catalog);
  if (!lacks_end && !catalog.overruns(run.last, run.last_born)) return false;
  EventTime after = lacks_end ? video.began : *video.end->time;
  for (const auto& [event, facts] : ledger.events()) {
    const auto last_ended = end_of(event - 1, ledger);
    if (event <= video.number || !last_ended) continue;
    after = std::max(after, *last_ended);
    const auto opened = catalog.opened_after(after);
    if (!opened || *opened >= run.last_born) break;
    // What has only run on is better than no recording. Beside another one, it is not worth a long read.
    const bool has_no_other = facts.recording && facts.recording->ordinal == 0;
    const EventTime until = std::min(facts.ordered.value_or(run.last_born),
                                     has_no_other ? run.last_born : *opened + kLongestKept);
    const std::tuple search{run.last, *opened, has_no_other};
    if (until <= *opened || fruitless_.contains(search)) continue;
    Opening opening{run, event, {after, until}, *opened};
    const Result<> read = read_between(data_, run, after, until, std::bind_front(&Opening::add, &opening));
    if (!read) return fail("{}", read.error());
    if (const auto note = opening.fresh() || !has_no_other ? opening.fresh() : opening.run_on())
      return write_run_note(data_, *note).map([] { return true; });
    fruitless_.insert(search);
  }
  return false;
}

Result<bool> MissedEnds::end(const Catalog::Entry& video, EventTime ordered, const Catalog& catalog) {
  SegmentId last = 0;
  for (const StoredRun& run : catalog.runs()) {
    if (&catalog.events()[run.event] != &video || run.began > ordered) continue;
    const bool runs_on = run.last_born > ordered + kDatingDoubt;
    last = runs_on ? run.first : std::max(run.first, run.last);
    const auto note = [&](const Segment& segment) { last = segment.born <= ordered ? segment.id : last; };
    if (const Result<> read = runs_on ? read_between(data_, run, ordered, ordered, note) : Result<>{}; !read)
      return fail("{}", read.error());
  }
  const Note note = end_note(last, ordered, video.id);
  if (last == 0 || catalog.notes().of_terms.contains(note)) return false;
  return write_note(data_, note).map([] { return true; });
}

}  // namespace mixcast
