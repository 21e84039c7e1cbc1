#include "origin/export/recording.h"

#include "media/skew.h"
#include "origin/archive/incomplete.h"
#include "origin/archive/kept/redundancy.h"
#include "origin/archive/retention.h"
#include "origin/export/seams.h"

namespace mixcast {
namespace {

std::string describe(const Hole& hole, std::span<const Clip> clips) {
  if (hole.open_term != 0)
    return fmt::format(
        "a server that was replaced may have published more {}, and its disk has not been heard of since",
        hole.before_clip == 0 ? "before this begins"
                              : "after " + to_local_time(clips[hole.before_clip - 1].born));
  if (hole.before_clip == 0)
    return fmt::format("its beginning is missing, as far as segment {}", hole.last_missing);
  const EventTime from = clips[hole.before_clip - 1].born;
  if (hole.before_clip == clips.size())
    return fmt::format("its end is missing after {}, as far as segment {}", to_local_time(from),
                       hole.last_missing);
  const EventTime to = clips[hole.before_clip].born;
  return fmt::format("up to {:.2f} s are missing after {}, as far as segment {}",
                     to_seconds(std::chrono::abs(to - from)), to_local_time(from), hole.last_missing);
}

// Only an event's beginning passes for pruned. A long hole only looks like the break between two events.
bool passes_for_pruned(const Hole& hole, const Notes& notes, const Borders& borders,
                       std::span<const Event> events, std::span<const Clip> clips, std::size_t first_clip) {
  const auto is_cut = [&](const Event& event) {
    if (hole.before_clip <= event.keyframes.front().at.clip || hole.before_clip > event.end.clip)
      return false;
    if (hole.before_clip < event.end.clip) return true;
    const SegmentId last = clips[hole.before_clip - 1].segment;
    const auto border = notes.breaks.lower_bound(last);
    const bool is_closed = border != notes.breaks.end() && !notes.is_pruned(*border);
    return !event.ended() && !is_closed && borders.turn_of(last) < borders.turn_of(hole.last_missing);
  };
  return notes.is_pruned(hole.last_missing) &&
         (hole.before_clip <= first_clip || std::ranges::none_of(events, is_cut));
}

void name_pruned_end(const Event& event, const Notes& notes, std::set<std::string>& holes) {
  if (event.published() && notes.is_pruned(event.numbers.last))
    holes.insert(fmt::format("the end of event {} was pruned, though its beginning is here", event.name));
}

std::set<std::string> pruned_inside_events(const Editor& editor, const Chain& chain, const Notes& notes) {
  if (notes.pruned.empty()) return {};
  const EditList list = editor.finish();
  const Borders borders = chain.borders(notes);
  const std::vector<Event> events = list_events(list, borders);
  std::set<std::string> holes;
  for (const Hole& hole : chain.holes(list, notes)) {
    if (notes.is_pruned(hole.last_missing) && !passes_for_pruned(hole, notes, borders, events, list.clips, 0))
      holes.insert(describe(hole, list.clips));
  }
  for (const Event& event : events) name_pruned_end(event, notes, holes);
  return holes;
}

// Retention may have gone on while the segments were read.
void settle_floor(Notes& notes, const Path& folder, const Chain& chain) {
  notes.pruned = chain.excused(notes.pruned + read_notes(folder).value_or(Notes{}).pruned);
}

Scope scope_for(const Path& folder, const Excerpt& excerpt) {
  if (excerpt.event.empty() || excerpt.segments != SegmentRange{}) return {excerpt.segments};
  return scope_of(summarize_archive(folder).value_or(std::vector<ChunkSummary>{}), excerpt.event);
}

// Events of formats 1 to 3 are counted, and what a prune leaves of them may count differently.
void note_ordinals(const Path& folder, const Recording& all) {
  for (const Event& event : all.events()) {
    if (!event.published() || event.id.ordinal != 0) continue;
    const std::size_t begin = event.keyframes.front().at.clip;
    for (SegmentId last = -2; const Clip& clip : all.clips().first(event.end.clip).subspan(begin)) {
      const RunId run{.first = clip.segment, .event{static_cast<std::uint32_t>(event.number)}};
      if (std::abs(clip.segment - std::exchange(last, clip.segment)) > 1)
        write_run_note(folder, {run, clip.born}).or_else(warn);
    }
  }
}

// An archive that is read only up to a number shows what is missing there in the next segment, if it has one.
void look_beyond(const Path& folder, SegmentRange range, Evidence& evidence) {
  const auto take_first = [&](const Segment& next) -> Result<> {
    evidence.vouched = true;
    for (auto* numbers : {&evidence.notes.ends, &evidence.notes.stops, &evidence.notes.reached})
      numbers->erase(numbers->upper_bound(range.last), numbers->end());
    evidence.notes.reached.insert(std::min(next.previous, range.last));
    return fail("enough");
  };
  if (range.last != SegmentRange{}.last)
    std::ignore = read_archive(folder, take_first, {.first = range.last + 1});
}

}  // namespace

Result<Recording> Recording::open(const Path& folder, const Excerpt& excerpt) {
  Recording recording{folder};
  // Before the segments: an archive that catches up meanwhile is complete only after we have passed.
  auto evidence = read_evidence(folder);
  if (!evidence) return fail("{}", evidence.error());
  const auto incomplete = why_incomplete(folder);
  const SegmentId complete = complete_up_to(folder);
  const Scope scope = scope_for(folder, excerpt);
  std::set<RunNote> runs = read_run_notes(folder);
  Editor editor;
  // Before the segments too: kept input is removed only once it is among them.
  if (excerpt.segments == SegmentRange{}) recording.fills_.read(folder, scope, editor);
  Chain chain;
  const auto add = [&](const Segment& segment) {
    editor.add(segment);
    chain.add(segment);
    return Result<>{};
  };
  const Result<> read = read_archive(folder, add, scope.numbers);
  EditList list = editor.finish();
  if (!read && list.clips.empty()) return fail("{}", read.error());
  if (list.clips.empty() && excerpt.segments != SegmentRange{})
    return fail("--segments: none of those is in the archive");
  settle_floor(evidence->notes, folder, chain);
  look_beyond(folder, scope.numbers, *evidence);
  Borders borders = chain.borders(evidence->notes);
  for (const auto& [run, began] : runs) {
    if (run.event.random == 0) borders.counted[run.first] = run.event;
  }
  std::erase_if(runs, [&](const RunNote& each) {
    return !excerpt.segments.contains(each.run.first) ||
           (!scope.numbers.contains(each.run.first) && (each.began <= scope.from || each.began > scope.to));
  });
  if (!chain.begins_archive()) recording.fills_.drop_pruned(list, borders);
  recording.events_ = list_events(list, borders);
  // Local times ask for all that was published then, also beyond an end.
  Borders wide = borders;
  if (excerpt.is_by_clock()) wide.overruns.clear();
  return excerpt.find_in(list_events(list, wide), list).and_then([&](ClipRange range) -> Result<Recording> {
    Claim& asked = range.asked;
    asked.numbers.first = std::max(asked.numbers.first, excerpt.segments.first);
    recording.choose(list, range);
    recording.fills_.choose(list, range, borders);
    const auto is_misplaced = [&](const Event& event) {
      return event.edge == range.opening->edge && event.numbers == range.opening->numbers &&
             recording.fills_.may_have_opened(event, list, borders);
    };
    if (range.opening && std::ranges::any_of(recording.events_, is_misplaced))
      return fail(
          "the kept input that the event may have begun with is lost, so no time can count from it; give "
          "local times");
    if (!excerpt.event.empty()) recording.name_input_beside(excerpt, list, range);
    if (excerpt.event.empty()) recording.name_overrun(borders);
    // The mark is about a partner's segments, so it says nothing of an event that a lone origin has run
    // since.
    const bool ran_alone = !excerpt.event.empty() && evidence->company == Evidence::Company::kAlone &&
                           std::ranges::all_of(recording.clips_, [&](const Clip& clip) {
                             return chain.was_published_alone(clip.segment);
                           });
    recording.name_lost_runs(list, range, chain, evidence->notes, runs);
    recording.name_absent_standby();
    const bool had_ended = !excerpt.event.empty() && !range.later && asked.numbers.last <= complete;
    if (incomplete && !ran_alone && !had_ended)
      recording.holes_.insert("the archive is marked as incomplete: " + *incomplete);
    if (auto judged = recording.judge(list, range, chain, *evidence); !judged)
      return fail("{}", judged.error());
    // play() meets only the damage between the first clip and the last.
    if (!read && asked.edge == 0) recording.note_damage({asked.numbers.first, list.clips.front().segment});
    for (const Claim& claim : {asked, range.later.value_or(asked)}) {
      if (!read && claim.far_edge >= list.clips.size())
        recording.note_damage({std::max(list.clips.back().segment, claim.numbers.first),
                               std::min(claim.numbers.last, excerpt.segments.last)});
    }
    return std::move(recording);
  });
}

// Of kept input that is in no published event.
void Recording::name_input_beside(const Excerpt& excerpt, const EditList& list, const ClipRange& range) {
  for (const Event& event : events_) {
    const Place at = event.keyframes.front().at;
    if (event.published() || (at.clip != range.begin.clip && at.clip != range.end.clip)) continue;
    remarks_.push_back(fmt::format("event {}, from {}, was kept and never published", event.name,
                                   to_local_time(event.began())));
  }
  const auto after = std::span{list.fills}.subspan(range.end.fill);
  const bool kept_runs_on =
      !after.empty() && after.front().before_clip == range.end.clip && after.front().goes_on;
  const bool stored_runs_on = range.end.clip < list.clips.size() &&
                              range.asked.numbers.contains(list.clips[range.end.clip].segment) &&
                              std::ranges::count(events_, range.end.clip, [](const Event& each) {
                                return each.keyframes.front().at.clip;
                              }) == 0;
  if (excerpt.to.empty() && (kept_runs_on || stored_runs_on))
    remarks_.emplace_back("the input ran on after the event's end; only an export without --event has that");
}

// No segment need name a run that a server had while it was apart. Another version may stand in for it.
void Recording::name_lost_runs(const EditList& list, const ClipRange& range, const Chain& chain,
                               const Notes& notes, const std::set<RunNote>& runs) {
  for (const RunNote& note : runs) {
    if (chain.holds(note.run.first) || notes.is_pruned(note.run.first)) continue;
    const auto next =
        std::ranges::find_if(list.clips, [&](const Clip& clip) { return clip.born > note.began - 1s; });
    if (next != list.clips.end() && next->born < note.began + 1s) continue;
    const std::size_t at = next - list.clips.begin();
    const auto is_asked_for = [&](const Event& event) {
      return event.id == note.run.event && event.end.clip > range.begin.clip && event.edge < range.end.clip;
    };
    const bool is_inside = range.asked.edge <= at && at <= range.asked.far_edge &&
                           (!range.began || std::ranges::any_of(events_, is_asked_for));
    if (is_inside || (range.later && at == list.clips.size()))
      holes_.insert(fmt::format("what a server stored from {} on is missing, beginning with segment {}",
                                to_local_time(note.began), note.run.first));
  }
}

// A standby that is cut off looks like one that has stopped, so this fails nothing.
void Recording::name_absent_standby() {
  if (clips_.empty()) return;
  const auto reach = partners_input_reaches(folder_, clips_.front().born, clips_.back().born);
  if (!reach || *reach + 2s >= clips_.back().born) return;
  remarks_.push_back(
      fmt::format("no standby's input is here from {} on; one that was cut off may have read more",
                  to_local_time(*reach)));
}

void Recording::name_overrun(const Borders& borders) {
  for (const Overrun& overrun : borders.overruns) {
    const auto is_beyond = [&](const Clip& clip) { return overrun.has(clip); };
    if (std::ranges::none_of(clips_, is_beyond)) continue;
    remarks_.push_back(fmt::format(
        "this has what a server that was cut off stored after the end at {}; --event leaves that out",
        to_local_time(overrun.ended)));
  }
}

Result<> Recording::judge(const EditList& list, const ClipRange& range, const Chain& chain,
                          const Evidence& evidence) {
  const Borders borders = chain.borders(evidence.notes);
  for (const Hole& hole : chain.holes(list, evidence.notes)) {
    after_holes_.insert(hole.before_clip);
    const bool is_elsewhere = hole.before_clip == 0 && chain.begins_archive() &&
                              hole.last_missing == list.begins_after &&
                              !evidence.notes.owed().contains(hole.last_missing);
    if (range.opening && range.opening->lacks(hole) && !is_elsewhere)
      return fail(
          "the event's beginning is pruned or missing, so no time can count from it; give local times, as in "
          "'{}'",
          to_local_time(clips_.empty() ? events_.back().began() : clips_.front().born));
    if (range.opening && range.opening->lacks(hole))
      remarks_.push_back(
          fmt::format("times count from {}, where this folder begins; the event may have begun in another",
                      to_local_time(events_.front().began())));
    if (!range.lacks(hole)) continue;
    if (passes_for_pruned(hole, evidence.notes, borders, events_, list.clips, range.begin.clip)) {
      remarks_.push_back(fmt::format("segments up to {} were pruned", hole.last_missing));
    } else if (is_elsewhere) {
      remarks_.push_back(fmt::format("the origin started on an empty folder; segments up to {} are not in it",
                                     hole.last_missing));
    } else {
      holes_.insert(describe(hole, list.clips));
    }
  }
  for (const Event& event : events_) {
    if (range.begin.clip < event.end.clip && event.end.clip <= range.end.clip)
      name_pruned_end(event, evidence.notes, holes_);
  }
  if ((range.later || range.asked.is_open(list.clips.size())) && chain.end_is_in_doubt(evidence)) {
    open_end_ = fmt::format("a partner may have published more after {}, since the event's end is not here",
                            clips_.empty() ? "this" : to_local_time(clips_.back().born));
  }
  // Nobody vouches for a show that this server has only kept.
  if (const auto times = evidence.notes.times_of_ends(); range.is_only_kept &&
                                                         evidence.company == Evidence::Company::kPartners &&
                                                         times.lower_bound(*range.began) == times.end()) {
    open_end_ = "this was never published from here, and was not ended, so a partner may have more of it";
  }
  const std::set<SegmentId> restarts = chain.unwitnessed_restarts(evidence.notes);
  for (const Clip& clip : clips_) {
    if (!restarts.contains(clip.segment)) continue;
    remarks_.push_back(fmt::format(
        "the origin came back from a crash at {}, and no tracker could confirm that its disk was the latest",
        to_local_time(clip.born)));
  }
  return {};
}

void Recording::choose(const EditList& list, const ClipRange& range) {
  const auto chosen = std::span{list.clips}.subspan(range.begin.clip, range.end.clip - range.begin.clip);
  clips_.assign(chosen.begin(), chosen.end());
  replaced_ = list.replaced;
  seams_ = list.seams;
  for (const EventTime born : list.input_gaps) {
    if (!chosen.empty() && chosen.front().born <= born && born <= chosen.back().born)
      input_gaps_.insert(born);
  }
  for (const auto [from, to] : list.guesses) {
    if (chosen.empty() || to + kMostSkew < chosen.front().born || from - kMostSkew > chosen.back().born)
      continue;
    holes_.insert(
        fmt::format("from {} to {} only the servers' clocks join two versions, so frames may be missing, "
                    "repeated or out of order",
                    to_local_time(from), to_local_time(to)));
  }
}

void Recording::note_damage(SegmentRange range) {
  const Result<> read = read_archive(
      folder_, [](const Segment&) { return Result<>{}; }, range);
  if (!read) holes_.insert(read.error());
}

Result<> Recording::play(const SegmentVisitor& visit, joiner::Stamps stamps) {
  SegmentCache segments{folder_};
  const auto read = [&](const Fill& fill) {
    return fill.stretch == 0 ? segments.read(fill.clip) : fills_.load(fill);
  };
  Seams seams{seams_, read, visit, stamps};
  const Result<> played = play_stored([&](const Segment& clip) { return seams.add(clip); }).and_then([&] {
    return seams.finish();
  });
  input_gaps_.insert(seams.stitcher().losses().begin(), seams.stitcher().losses().end());
  for (const EventTime born : seams.stitcher().unproved())
    holes_.insert(fmt::format("audio may be missing or repeated at {}, where the streams of two muxers meet",
                              to_local_time(born)));
  return played;
}

Result<> Recording::play_stored(const SegmentVisitor& visit) {
  for (std::span<const Clip> rest = clips_; !rest.empty();) {
    const auto end = std::ranges::is_sorted_until(rest, {}, &Clip::segment);
    if (auto played = play_rising({rest.begin(), end}, visit); !played) return played;
    rest = {end, rest.end()};
  }
  const Result<> played = fills_.play(clips_.size(), visit);
  holes_.insert(fills_.troubles().begin(), fills_.troubles().end());
  return played;
}

Result<> Recording::play_rising(std::span<const Clip> clips, const SegmentVisitor& visit) {
  // What is pruned from the very beginning leaves no hole.
  bool begun = clips.data() != clips_.data();
  bool vanished = false;
  Result<> played;
  const auto play_clips = [&](const Segment& segment) {
    for (; played && !clips.empty() && clips.front().segment <= segment.id; clips = clips.subspan(1)) {
      const bool found = clips.front().segment == segment.id;
      if (found) played = fills_.play(clips.data() - clips_.data(), visit);
      if (found && played) played = visit(cut_out(segment, clips.front()));
      vanished = vanished || (begun && !found);
      begun = begun || found;
    }
    return played;
  };
  const Result<> read = read_archive(folder_, play_clips, {clips.front().segment, clips.back().segment});
  if (played && !read) holes_.insert(read.error());
  if (played && (vanished || !clips.empty())) holes_.insert("a part of it was pruned during the export");
  return played;
}

// An origin notes a long break when it ends, but an older one did not. A hole may only look like one.
Result<> prune_recording(const Path& folder, std::uint64_t keep_bytes) {
  if (const auto all = Recording::open(folder)) {
    note_ordinals(folder, *all);
    for (const Event& event : all->events()) {
      if (event.published() && !event.ended() && event.end.clip < all->clips().size() &&
          !all->has_hole_before(event.end.clip))
        write_note(folder, NoteKind::kBreak, all->clips()[event.end.clip - 1].segment).or_else(warn);
    }
  }
  return prune_archive(folder, keep_bytes, Zeros::kLeaveOut);
}

Result<std::set<std::string>> list_segments(const Path& folder, const SegmentVisitor& visit) {
  return read_evidence(folder).and_then([&](Evidence evidence) {
    Chain chain;
    Editor editor;
    Result<> visited;
    const Result<> read = read_archive(folder, [&](const Segment& segment) {
      chain.add(segment);
      editor.add(segment);
      return visited = visit(segment);
    });
    settle_floor(evidence.notes, folder, chain);
    std::set<std::string> holes = pruned_inside_events(editor, chain, evidence.notes);
    if (!read) holes.insert(read.error());
    for (const SegmentId id : chain.missing(evidence.notes))
      holes.insert(fmt::format("segments are missing as far as {}", id));
    return visited.map([&] { return holes; });
  });
}

}  // namespace mixcast
