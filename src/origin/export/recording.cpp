#include "origin/export/recording.h"

#include "media/cargo.h"
#include "media/lead_in.h"
#include "media/skew.h"
#include "origin/archive/old_formats.h"
#include "origin/archive/retention.h"
#include "origin/export/hot_copy_words.h"
#include "origin/export/ledger_words.h"
#include "origin/export/recording_name.h"
#include "origin/export/spare_losses.h"
#include "origin/export/switch_points.h"

namespace mixcast {
namespace {

std::string describe(const Doubt& doubt, std::span<const Clip> clips) {
  const std::size_t at = doubt.before_clip;
  const std::string where = at == 0 ? "before this begins" : "after " + to_local_time(clips[at - 1].born);
  switch (doubt.kind) {
    case Doubt::Kind::kUnsealed:
      return fmt::format(
          "another server may have published more {}, and its disk has not been heard of since", where);
    case Doubt::Kind::kUncopied:
      return fmt::format("this server has not copied all that was published {}, as far as segment {}", where,
                         doubt.number);
    case Doubt::Kind::kPruned:
      return fmt::format("segments up to {} were pruned", doubt.number);
    case Doubt::Kind::kElsewhere:
      return fmt::format("the origin started on an empty folder; segments up to {} are not in it",
                         doubt.number);
    case Doubt::Kind::kMissing:
      break;
  }
  if (at == 0) return fmt::format("its beginning is missing, as far as segment {}", doubt.number);
  if (at == clips.size())
    return fmt::format("its end is missing {}, as far as segment {}", where, doubt.number);
  return fmt::format("up to {:.2f} s are missing {}, as far as segment {}",
                     to_seconds(std::chrono::abs(clips[at].born - clips[at - 1].born)), where, doubt.number);
}

// Whether it lies among those numbers. What is missing reaches down to the next segment that is here.
bool concerns(const Doubt& doubt, SegmentRange numbers, const Catalog& catalog, std::size_t clips) {
  if (numbers == SegmentRange{}) return true;
  if (doubt.number == 0) return 0 < doubt.before_clip && doubt.before_clip < clips;
  const StoredRun* below = catalog.run_below(doubt.number);
  return numbers.first <= doubt.number &&
         (below == nullptr || std::max(below->first, below->last + 1) <= numbers.last);
}

// What is read of an archive. The catalog has all runs, from the index where their segments were not read.
struct Reading {
  Catalog catalog;
  EditList list;
  Result<> outcome;
};

enum class Wanted { kAll, kOneEvent };

Result<Reading> read_runs(const Path& folder, std::span<const ChunkSummary> chunks, SegmentRange numbers,
                          Wanted wanted, Notes notes, Editor& editor, const SegmentVisitor& visit) {
  const auto run_notes = read_run_notes(folder);
  StoredRuns runs;
  for (ChunkSummary chunk : chunks) {
    chunk.last = std::min(chunk.last, numbers.first - 1);
    if (chunk.head.id < numbers.first) runs.add(chunk);
  }
  const auto add = [&](const Segment& segment) {
    editor.add(segment);
    runs.add(segment);
    return visit(segment);
  };
  Result<> outcome = read_archive(folder, add, numbers);
  for (ChunkSummary chunk : chunks) {
    if (chunk.last <= numbers.last) continue;
    if (chunk.head.id <= numbers.last)
      chunk.head = {
          .id = numbers.last + 1, .born = chunk.last_born, .previous = numbers.last, .run = chunk.head.run};
    runs.add(chunk);
  }
  // Retention may have gone on meanwhile.
  const auto later = read_notes(folder);
  if (!later) return fail("{}", later.error());
  notes.pruned += later->pruned;
  return make_catalog(folder, std::move(runs), std::move(notes), run_notes).map([&](Catalog catalog) {
    const joiner::Borders borders{
        catalog.times_of_ends(), [&](const Clip& clip) { return catalog.overruns(clip.segment, clip.born); }};
    EditList list = editor.finish(wanted == Wanted::kOneEvent ? borders : joiner::Borders{});
    return Reading{std::move(catalog), std::move(list), std::move(outcome)};
  });
}

void drop_spares_of_lost_beginning(EditList& list, const std::map<std::size_t, Held::Edge>& first_cuts,
                                   const Catalog& catalog) {
  std::erase_if(list.fills, [&](const Fill& fill) {
    return fill.before_clip == 0 && goes_with_lost_beginning(first_cuts.at(fill.clip.stretch), list, catalog);
  });
}

// A seam that an End parts from the export is no part of it.
std::map<std::string, Guess> name_guesses(const EditList& list, std::span<const Clip> clips,
                                          std::span<const Clip> playlist, const Catalog& catalog) {
  std::map<std::string, Guess> named;
  const EventTime last_born = playlist.back().born;
  for (const auto [from, to] : list.guesses) {
    const bool follows_end = from >= last_born - 2 * kUsualSkew && to > last_born &&
                             catalog.ended_between(std::min(from, last_born) - kUsualSkew, to);
    if (follows_end || catalog.ended_between(to, playlist.front().born) ||
        to + kMostSkew < clips.front().born || from - kMostSkew > clips.back().born)
      continue;
    named.emplace(
        fmt::format("from {} to {} only the servers' clocks join two versions, so frames may be missing, "
                    "repeated or out of order",
                    to_local_time(from), to_local_time(to)),
        Guess{from, to});
  }
  return named;
}

// An End between the two shows that the first was a rehearsal. So does a night between two events.
std::set<std::string> name_repeats(const EditList& list, std::span<const Clip> playlist,
                                   std::span<const Event> events, const Catalog& catalog) {
  const auto plays = [&](EventTime born, std::size_t stretch) {
    return std::ranges::any_of(
        playlist, [&](const Clip& clip) { return clip.born == born && clip.stretch == stretch; });
  };
  std::set<std::string> named;
  for (const auto& [born, stretch, twin_born] : list.repeats) {
    const auto [first, second] = std::minmax(born, twin_born);
    const bool is_another_day =
        second - first >= kMostClockError &&
        std::ranges::any_of(events, [span = std::minmax(born, twin_born)](const Event& each) {
          return span.first < each.began() && each.began() <= span.second;
        });
    if (!is_another_day && plays(born, stretch) && plays(twin_born, 0) &&
        !catalog.ended_between(first, second))
      named.insert(
          fmt::format("the video from {} comes again at {}: it was sent twice, or a server's clock was wrong",
                      to_local_time(first), to_local_time(second)));
  }
  return named;
}

bool had_partners(const Event& event, const Catalog& catalog, const Evidence& evidence) {
  if (!event.published()) return evidence.company == Evidence::Company::kPartners;
  return std::ranges::any_of(catalog.runs(), [&](const StoredRun& run) {
    return slot_of(run.event) == event.first_slot && run.id.term != 0 && !run.had_no_partners();
  });
}

// No later input belongs to it.
EventTime over_at(const Event& event, const Catalog& catalog) {
  if (!event.published()) {
    const auto end = catalog.times_of_ends().upper_bound(event.began());
    return end != catalog.times_of_ends().end() ? *end : EventTime::max();
  }
  const std::size_t index = event.first_slot / 2;
  if (const auto& end = catalog.events()[index].end) return end->time.value_or(event.last_born);
  return index + 1 < catalog.events().size() ? event.last_born + kLongestBreak : EventTime::max();
}

Result<> ignore(const Segment& /*segment*/) { return {}; }

}  // namespace

Result<Recording> Recording::open(const Path& folder, const Excerpt& excerpt, const std::stop_token& stop) {
  Recording recording{folder};
  // Before the segments: an archive that catches up meanwhile is complete only after we have passed.
  const auto evidence = read_evidence(folder);
  if (!evidence) return fail("{}", evidence.error());
  const bool by_numbers = excerpt.segments != SegmentRange{};
  const auto chunks =
      by_numbers || !excerpt.event.empty() ? summarize_archive(folder) : std::vector<ChunkSummary>{};
  if (!chunks) return fail("{}", chunks.error());
  const auto sought = RecordingName::read(folder, excerpt.event);
  if (!sought) return fail("{}", sought.error());
  const Scope scope = by_numbers ? Scope{excerpt.segments} : sought->scope(*chunks);

  Editor editor;
  // Before the segments too: kept input is removed only once it is among them.
  const auto first_cuts = by_numbers ? std::map<std::size_t, Held::Edge>{}
                                     : recording.read_spares(scope, excerpt.is_verbatim, editor, stop);
  const auto go_on = [&](const Segment&) {
    return stop.stop_requested() ? fail("the read was stopped") : Result<>{};
  };
  const Wanted wanted = excerpt.event.empty() ? Wanted::kAll : Wanted::kOneEvent;
  auto reading = read_runs(folder, *chunks, scope.numbers, wanted, evidence->notes, editor, go_on);
  if (!reading) return fail("{}", reading.error());
  auto& [catalog, list, read] = *reading;
  if (!read && (list.clips.empty() || stop.stop_requested())) return fail("{}", read.error());
  if (list.clips.empty() && by_numbers) return fail("--segments: none of those is in the archive");

  drop_spares_of_lost_beginning(list, first_cuts, catalog);
  recording.events_ = list_events(list, catalog);
  Catalog asked = catalog;
  if (excerpt.is_by_clock()) asked.include_overruns();
  const auto name = sought->among(recording.events_);
  if (!name) return fail("{}", name.error());
  Excerpt named = excerpt;
  named.event = *name;
  const auto range = find_at_switch_points(named, list_events(list, asked), list, recording.reader_);
  if (!range) return fail("{}", range.error());

  recording.choose(list, *range);
  recording.reader_.hold(recording.playlist_);
  excerpt.event.empty() ? recording.name_overrun(catalog)
                        : recording.name_input_beside(excerpt, list, *range, catalog);
  if (!by_numbers) recording.judge_partners(*range, catalog, *evidence);
  recording.judge_end(excerpt, list, *range, catalog, *evidence);
  // The ledger says that it was ended with nothing published, so no segment's end will ever come.
  if (sought->is_closed_unpublished() && catalog.events().empty()) recording.open_end_.reset();
  if (!read) recording.note_damage_in(*range, list, catalog, scope.numbers);
  return recording.judge(excerpt, list, *range, asked).map([&] { return std::move(recording); });
}

std::map<std::size_t, Held::Edge> Recording::read_spares(const Scope& scope, bool is_verbatim, Editor& editor,
                                                         const std::stop_token& stop) {
  std::map<std::size_t, Held::Edge> first_cuts;
  bool follows_left_out = false;
  const auto add = [&](const Path& file, std::span<const Segment> cuts, bool continues) {
    for (; is_verbatim && !cuts.empty() && LeadIn::is_marked(cuts.front().media); cuts = cuts.subspan(1)) {
      if (remarks_.empty())
        remarks_.emplace_back("only --out has the audio from before stdin's first keyframe");
      follows_left_out = true;
    }
    if (cuts.empty()) return;
    if (std::exchange(follows_left_out, false)) continues = false;
    const std::size_t stretch = editor.add_kept(cuts, continues);
    reader_.add_spare(stretch, file, cuts.front().id);
    first_cuts.emplace(stretch, Held::Edge::of(cuts.front()));
  };
  const auto losses = read_kept(folder_, add, scope, stop);
  losses ? void(spare_losses_ = *losses) : void(holes_.insert(losses.error()));
  return first_cuts;
}

void Recording::note_damage_in(const ClipRange& range, const EditList& list, const Catalog& catalog,
                               SegmentRange read) {
  if (!clips_.empty()) {
    const auto [lowest, highest] = std::ranges::minmax_element(clips_, {}, &Clip::segment);
    note_damage({lowest->segment, highest->segment});
  }
  const SegmentId first = list.clips.front().segment;
  const SegmentId last = list.clips.back().segment;
  const auto& end = catalog.events()[catalog.run_below(last)->event].end;
  const SegmentId before = catalog.run_below(first)->previous;
  if (range.asked.edge == 0 && (range.asked.first_slot == 0 || !catalog.has_border(before, before)))
    note_damage({read.first, first});
  const bool asks_beyond = range.asked.far_edge >= list.clips.size() &&
                           (range.asked.last_slot == SIZE_MAX || !end || end->last > last);
  if (range.later || asks_beyond) note_damage({last, read.last});
}

// Of kept input that is in no published event.
void Recording::name_input_beside(const Excerpt& excerpt, const EditList& list, const ClipRange& range,
                                  const Catalog& catalog) {
  for (const Event& event : events_) {
    const Place at = event.keyframes.front().at;
    if (event.published() || (at.clip != range.begin.clip && at.clip != range.end.clip)) continue;
    remarks_.push_back(fmt::format("event {}, from {}, was kept and never published", event.name,
                                   to_local_time(event.began())));
  }
  const auto after = std::span{list.fills}.subspan(range.end.fill);
  const bool kept_runs_on =
      !after.empty() && after.front().before_clip == range.end.clip && after.front().goes_on;
  const bool stored_runs_on =
      range.end.clip < list.clips.size() &&
      catalog.overruns(list.clips[range.end.clip].segment, list.clips[range.end.clip].born);
  if (excerpt.to.empty() && (kept_runs_on || stored_runs_on))
    remarks_.emplace_back("the input ran on after the event's end; only an export without --event has that");
}

void Recording::judge_partners(const ClipRange& range, const Catalog& catalog, const Evidence& evidence) {
  const std::optional<EventTime> since = unheard_since(catalog.notes());
  if (!since || playlist_.empty()) return;
  const auto is_concerned = [&](const Event& event) {
    const Place begin = event.keyframes.front().at;
    if (range.end <= begin || event.end <= range.begin || !had_partners(event, catalog, evidence))
      return false;
    return *since <= (range.end < event.end ? playlist_.back().born : over_at(event, catalog));
  };
  const bool asks_for_later = range.later || (range.is_open_ended && !range.began);
  if (std::ranges::any_of(events_, is_concerned) ||
      (asks_for_later && evidence.company == Evidence::Company::kPartners &&
       has_unseen_event(folder_, catalog)))
    unheard_ = fmt::format("a partner has not been heard since {}, and may have video that is not here",
                           to_local_time(*since));
}

void Recording::name_overrun(const Catalog& catalog) {
  for (std::set<std::size_t> named; const Clip& clip : clips_) {
    const std::size_t event = catalog.run_below(clip.segment)->event;
    if (!catalog.overruns(clip.segment, clip.born) || !named.insert(event).second) continue;
    remarks_.push_back(fmt::format(
        "this has what a server that was cut off stored after the end at {}; --event leaves that out",
        to_local_time(*catalog.events()[event].end->time)));
  }
}

Result<> Recording::judge(const Excerpt& excerpt, const EditList& list, const ClipRange& range,
                          const Catalog& catalog) {
  const std::set<Doubt> doubts = find_doubts(catalog, list);
  for (const Doubt& doubt : doubts) {
    if (!range.has(doubt) || !concerns(doubt, excerpt.segments, catalog, list.clips.size())) continue;
    const std::string words = describe(doubt, list.clips);
    if (!doubt.is_excused()) {
      holes_.insert(words);
    } else if (std::ranges::count(remarks_, words) == 0) {
      remarks_.push_back(words);
    }
  }
  for (const Clip& clip : clips_) {
    const StoredRun& run = *catalog.run_below(clip.segment);
    if (run.first == clip.segment && run.joint == Joint::kRestarts && run.known.number == 0 &&
        !catalog.notes().stops.contains(run.previous))
      remarks_.push_back(
          fmt::format("the origin came back from a crash at {}, and no tracker could confirm that its disk "
                      "was the latest",
                      to_local_time(clip.born)));
  }
  if (!clips_.empty()) guesses_ = name_guesses(list, clips_, playlist_, catalog);
  for (const auto& [words, guess] : guesses_) holes_.insert(words);
  if (!clips_.empty() && !excerpt.event.empty())
    std::ranges::copy(name_other_parts(clips_.front().segment, catalog), std::back_inserter(remarks_));
  if (!clips_.empty() && !excerpt.event.empty())
    holes_.merge(name_missed_end(folder_, clips_.front().segment, catalog));
  holes_.merge(name_old_keys(folder_, playlist_, catalog));
  holes_.merge(name_hot_copies(folder_, playlist_, catalog));
  holes_.merge(name_repeats(list, playlist_, events_, catalog));
  holes_.merge(name_losses(spare_losses_, list, range, catalog));
  return range.opening ? judge_opening(doubts, *range.opening, list, catalog) : Result<>{};
}

// For an excerpt whose times count from the event's beginning.
Result<> Recording::judge_opening(const std::set<Doubt>& doubts, const Claim& opening, const EditList& list,
                                  const Catalog& catalog) {
  for (const Event& event : events_) {
    if (event.edge == opening.edge && event.first_slot == opening.first_slot &&
        may_have_opened(spare_losses_, event, list, catalog))
      return fail(
          "the kept input that the event may have begun with is lost, so no time can count from it; give "
          "local times");
  }
  for (const Doubt& doubt : doubts) {
    if (!opening.has(doubt)) continue;
    if (doubt.kind != Doubt::Kind::kElsewhere)
      return fail(
          "the event's beginning is pruned or missing, so no time can count from it; give local times, as in "
          "'{}'",
          to_local_time(clips_.empty() ? events_.back().began() : clips_.front().born));
    remarks_.push_back(
        fmt::format("times count from {}, where this folder begins; the event may have begun in another",
                    to_local_time(events_.front().began())));
  }
  return {};
}

void Recording::judge_end(const Excerpt& excerpt, const EditList& list, const ClipRange& range,
                          const Catalog& catalog, const Evidence& evidence) {
  using Company = Evidence::Company;
  const std::vector<Catalog::Entry>& all = catalog.events();
  const bool reaches_end =
      all.empty() || (range.has({.before_clip = list.clips.size(), .slot = slot_of(all.size() - 1)}) &&
                      excerpt.segments.last >= all.back().highest);
  if (reaches_end && end_is_in_doubt(catalog, evidence)) {
    open_end_ = fmt::format("a partner may have published more after {}, since the event's end is not here",
                            clips_.empty() ? "this" : to_local_time(clips_.back().born));
  }
  if (reaches_end && !evidence.newest_was_read &&
      (all.empty() || !all.back().end || range.is_open_ended || range.later))
    holes_.insert("its end may be missing: " + evidence.newest_was_read.error());
  // Nobody vouches for a show that this server has only kept.
  if (range.is_only_kept && evidence.company == Company::kPartners &&
      !catalog.ended_between(*range.began, EventTime::max()))
    open_end_ = "this was never published from here, and was not ended, so a partner may have more of it";

  // The mark is about a partner's segments, so it says nothing of an event that a lone origin has run since.
  const auto mark = read_incomplete_mark(folder_, catalog);
  const auto ran_alone = [&](const Clip& clip) { return catalog.run_below(clip.segment)->had_no_partners(); };
  if (!mark || (range.began && !range.later && *range.began < mark->since)) return;
  if (!range.began || evidence.company != Company::kAlone || !std::ranges::all_of(clips_, ran_alone))
    holes_.insert("the archive is marked as incomplete: " + mark->reason);
}

void Recording::choose(const EditList& list, const ClipRange& range) {
  const auto chosen = std::span{list.clips}.subspan(range.begin.clip, range.end.clip - range.begin.clip);
  clips_.assign(chosen.begin(), chosen.end());
  for (Place at = range.begin; at.clip < range.end.clip || at.fill < range.end.fill;) {
    const bool is_fill = at.fill < range.end.fill && list.fills[at.fill].before_clip <= at.clip;
    playlist_.push_back(is_fill ? list.fills[at.fill++].clip : list.clips[at.clip++]);
  }
  const auto is_live = [&](const Clip& clip) {
    return clip.stretch != 0 && playlist_.back().born - clip.born <= kMostSkew;
  };
  if (range.is_open_ended && !chosen.empty() && range.end.clip == list.clips.size())
    live_clips_ = std::find_if_not(playlist_.rbegin(), playlist_.rend(), is_live) - playlist_.rbegin();
  replaced_ = list.replaced;
  for (const EventTime born : list.input_gaps) {
    if (!chosen.empty() && chosen.front().born <= born && born <= chosen.back().born)
      input_gaps_.insert(born);
  }
}

void Recording::note_damage(SegmentRange range) {
  const Result<> read = read_archive(folder_, ignore, range);
  if (!read) holes_.insert(read.error());
}

Result<> Recording::play(const SegmentVisitor& visit, joiner::Stamps stamps) {
  cargo::Inventory carried;
  const SegmentVisitor take = [&](const Segment& segment) { return carried.add(segment), visit(segment); };
  joiner::Stitcher stitcher{
      stamps, [&](const Clip& clip) { return reader_.read(clip).value_or(std::nullopt); }, take};
  std::size_t stretch = 0;
  bool begun = false;  // What is pruned from the very beginning leaves no hole.
  for (std::size_t left = playlist_.size(); const Clip& clip : playlist_) {
    --left;
    auto content = reader_.read(clip);
    if (!content) {
      holes_.insert((clip.stretch != 0 ? "of the kept input, " : "") + content.error());
    } else if (*content) {
      begun = begun || clip.stretch == 0;
      // Two processes' spares may have consecutive numbers, which would hide the break between them.
      if (std::exchange(stretch, clip.stretch) != clip.stretch) (*content)->joint = Joint::kLoose;
      if (auto played = stitcher.add(clip, std::move(**content)); !played) return played;
    } else if (left < live_clips_) {
      break;
    } else if (clip.stretch != 0) {
      holes_.insert("kept input was removed during the export, which may succeed next time");
    } else if (begun || clip.segment == clips_.back().segment) {
      holes_.insert("a part of it was pruned during the export");
    }
  }
  Result<> finished = stitcher.finish();
  input_gaps_.insert(stitcher.losses().begin(), stitcher.losses().end());
  // Each server spreads a site's segments over its own blank pictures, so a seam is judged by those segments.
  for (const auto& [words, guess] : guesses_) {
    if (carried.was_carried(guess.from) && carried.was_carried(guess.to)) holes_.erase(words);
  }
  for (const auto& [name, born] : carried.incomplete())
    holes_.insert(fmt::format("the carried segment {}, from {}, is not whole", name, to_local_time(born)));
  for (const EventTime born : stitcher.unproved()) {
    if (carried.was_carried(born)) continue;
    holes_.insert(
        fmt::format("video or audio may be missing or repeated at {}, where the streams of two muxers meet",
                    to_local_time(born)));
  }
  return finished;
}

std::vector<std::string> Recording::missing() const {
  std::vector<std::string> all{holes_.begin(), holes_.end()};
  if (open_end_) all.push_back(*open_end_);
  return all;
}

Result<> prune_recording(const Path& folder, std::uint64_t keep_bytes) {
  return note_ordinals(folder).and_then([&] { return prune_archive(folder, keep_bytes, Zeros::kLeaveOut); });
}

Result<std::set<std::string>> list_segments(const Path& folder, const SegmentVisitor& visit) {
  const auto evidence = read_evidence(folder);
  if (!evidence) return fail("{}", evidence.error());
  Editor editor;
  Result<> visited;
  const auto reading = read_runs(folder, {}, {}, Wanted::kAll, evidence->notes, editor,
                                 [&](const Segment& segment) { return visited = visit(segment); });
  if (!reading) return fail("{}", reading.error());
  const auto& [catalog, list, read] = *reading;

  std::set<std::string> holes;
  if (!read) holes.insert(read.error());
  // Unlike an export, a list takes no other version for a missing segment.
  std::set<SegmentId> named = catalog.notes().owed();
  for (const StoredRun& run : catalog.runs()) {
    if (run.joint != Joint::kBeginsArchive || &run != catalog.runs().data()) named.insert(run.previous);
  }
  for (const SegmentId id : named) {
    if (catalog.holder_of(id) == nullptr && !catalog.notes().is_pruned(id))
      holes.insert(fmt::format("segments are missing as far as {}", id));
  }
  for (const Doubt& doubt : find_doubts(catalog, list)) {
    if (doubt.kind == Doubt::Kind::kMissing && catalog.notes().is_pruned(doubt.number))
      holes.insert(describe(doubt, list.clips));
  }
  return visited.map([&] { return holes; });
}

}  // namespace mixcast
