#include "origin/archive/chain.h"

#include "base/term.h"
#include "media/alignment.h"

namespace mixcast {
namespace {

// Two servers with the same input usually date a frame less differently than this.
constexpr Duration kDatingDoubt = 1s;
constexpr std::size_t kRecent = 16;

bool breaks_from(const FrameIndex& frames, std::int64_t position) {
  const std::vector<Take> takes = frames.takes();
  return (takes.size() > 1 && takes.back().front().begin >= position) || frames.skips_from(position);
}

std::size_t clip_after(std::span<const Clip> clips, SegmentId id) {
  return std::ranges::find_if(clips, [&](const Clip& clip) { return clip.segment > id; }) - clips.begin();
}

auto find_run_of(SegmentId id, std::span<const Clip> clips) {
  return std::ranges::find_if(
      clips, [&](const Clip& clip) { return std::abs(id - clip.segment) * 1ms < kLongestWait; });
}

// Whether its run may have begun before our first clip, though that has a lower term: a server that knew
// nothing took it. A number tells a time only with its term, which is at most the open one.
bool may_precede_all(const Note& open, std::span<const Clip> clips) {
  const SegmentId id = open.number;
  if (clips.empty() || !is_new_term(clips.front().segment, id) || find_run_of(id, clips) != clips.end())
    return false;
  const EventTime born = clips.front().born;
  return time_of(id, std::min(term_of(id, born), open.term)) + kMostSkew < born;
}

// The first clip that is later than that note: by its number, or because a replaced origin published it while
// the open term had already come that far. After a handover the number is an earlier term's.
std::size_t first_clip_beyond(const Note& open, std::span<const Clip> clips) {
  const auto run = find_run_of(open.number, clips);
  const auto is_beyond = [&](const Clip& clip) {
    const Term term = run != clips.end() ? term_of(run->segment, run->born) : term_of(open.number, clip.born);
    const EventTime numbered = time_of(open.number, std::min(term, open.term));
    return clip.segment > open.number || (is_new_term(clip.segment, open.number) && numbered < clip.born &&
                                          clip.born < numbered + kLongestBreak);
  };
  return std::ranges::find_if(clips, is_beyond) - clips.begin();
}

// An open term may have published whatever the stream lacks from there to the event's end, unless its server
// has been seen since.
void add_gaps_in(const Note& open, const EditList& list, const Notes& notes, std::vector<Hole>& holes) {
  const bool precedes = may_precede_all(open, list.clips);
  const std::size_t from = precedes ? 0 : first_clip_beyond(open, list.clips);
  const std::size_t tail = precedes ? 0 : clip_after(list.clips, open.number);
  const auto end = notes.ends.lower_bound(open.number);
  const auto over = notes.find(NoteKind::kOver, open.term);
  if (tail == list.clips.size() && end == notes.ends.end() && !notes.ends.contains(open.number - 1)) {
    holes.push_back({tail, open.number + 1, open.term});
    // It ran beside the last event, whose numbers end below its own.
    if (from < tail) holes.push_back({tail, list.clips.back().segment, open.term});
  }
  for (const std::size_t at : list.gaps) {
    if (at < from || at == list.clips.size()) continue;
    if (end != notes.ends.end() && list.clips[at].segment > *end) return;
    if (over && at > from && list.clips[at - 1].born > EventTime{*over * 1ms} + kMostSkew) return;
    if (std::ranges::count(holes, at, &Hole::before_clip) == 0)
      holes.push_back({at, list.clips[at].segment, open.term});
  }
}

// One with leave, or with more input, may also have published from where the stream stops until the event was
// ended.
void add_tail_of(const Note& open, const EditList& list, const Notes& notes, std::vector<Hole>& holes) {
  const auto end = notes.ends.lower_bound(open.number);
  const std::size_t at = end != notes.ends.end() ? clip_after(list.clips, *end) : 0;
  if (at == 0) return;
  if (notes.find(NoteKind::kAhead, open.term)) return holes.push_back({at, *end, open.term});
  if (!notes.find(NoteKind::kLeave, open.term)) return;
  EventTime reached = list.clips[at - 1].born;
  const std::set<EventTime> times = notes.times_of_ends();
  const auto time = times.lower_bound(reached - kMostSkew);
  const EventTime ended = time != times.end() ? *time : EventTime::max();  // A standby may lack that note.
  for (const Fill& fill : list.fills) {
    if (fill.before_clip == at && fill.clip.born <= reached + kDatingDoubt)
      reached = std::max(reached, fill.clip.born);
  }
  const auto over = notes.find(NoteKind::kOver, open.term);
  if (reached + kDatingDoubt < std::min(ended, over ? EventTime{*over * 1ms} : EventTime::max()))
    holes.push_back({at, *end, open.term});
}

}  // namespace

void Chain::add(const Segment& segment) {
  const bool goes_on =
      segment.id == last_ + 1 && segment.joint == Joint::kUnsaid && segment.known.number == 0;
  if (!goes_on || held_.empty())
    links_.push_back({segment.id, segment.previous, segment.joint, segment.known, segment.born});
  if (events_.empty() || events_.rbegin()->second != segment.run.event)
    events_[segment.id] = segment.run.event;
  links_.back().last = segment.id;
  links_.back().last_born = segment.born;
  for (Doubt& doubt : doubts_) follow(doubt, segment);
  if (const Witness& known = segment.known;
      known.number > segment.previous && known.number < segment.id && !contains(held_, known.number)) {
    Doubt& doubt =
        doubts_.emplace_back(Doubt{known, segment.id, segment.joint != Joint::kExact, {}, FrameIndex{}});
    for (const Segment& each : recent_) {
      if (each.id <= segment.previous)
        doubt.frames->add(each.media, each.born.time_since_epoch(), each.keyframe);
    }
    follow(doubt, segment);
  }
  if (!recent_.empty() && segment.id == last_ + 1) {
    const Duration apart = segment.born - recent_.back().born;
    if (apart < -kTermSpan * 1ms / 2 || (apart > kTermSpan * 1ms / 2 && segment.previous != last_))
      overlaps_.push_back(last_);
    if (apart > kLongestBreak) lulls_.insert(last_);
  }
  if (recent_.size() == kRecent) recent_.pop_front();
  recent_.push_back(segment);
  held_.add(last_ = segment.id);
  elected_ = term_of(segment.id, segment.born) != 0;
}

void Chain::follow(Doubt& doubt, const Segment& segment) const {
  if (!doubt.frames) return;
  const bool goes_on = segment.id == doubt.first || segment.previous == last_;
  if (goes_on) {
    const std::int64_t position = doubt.frames->size();
    doubt.frames->add(segment.media, segment.born.time_since_epoch(), segment.keyframe);
    doubt.covered_to = segment.born;
    doubt.broken = doubt.broken || breaks_from(*doubt.frames, position);
  }
  if (!goes_on || doubt.broken || segment.born > doubt.lacking.born + kMostSkew) doubt.frames.reset();
}

Numbers Chain::excused(const Numbers& pruned) const {
  Numbers excused = pruned;
  for (const auto& each : pruned) {
    if (intersects(held_, each))
      excused -= from_to(std::max(first(*held_.lower_bound(each)), first(each)), last(each));
  }
  return excused;
}

std::set<SegmentId> Chain::missing(const Notes& notes) const {
  std::set<SegmentId> named = notes.owed();
  for (const Link& link : std::span{links_}.subspan(begins_archive() ? 1 : 0)) named.insert(link.previous);
  std::erase_if(named, [&](SegmentId id) { return notes.is_pruned(id) || contains(held_, id); });
  return named;
}

std::vector<Hole> Chain::holes(const EditList& list, const Notes& notes) const {
  std::vector<Hole> holes = list.holes;
  if (list.begins_after != 0) holes.push_back({0, list.begins_after});
  const auto add = [&](std::size_t before_clip, SegmentId id) {
    if (std::ranges::count(holes, id, &Hole::last_missing) == 0) holes.push_back({before_clip, id});
  };
  const Borders order{.strays = strays(notes)};
  const std::set<SegmentId> owed = notes.owed();
  for (const SegmentId id : missing(notes)) {
    // What a lone run knew of when it began lies before that run, also with a higher number.
    const auto knew_of_it = [&](const Link& link) {
      return link.is_alone() && link.last < id && id <= link.known.number;
    };
    const auto later = std::ranges::find_if(links_, knew_of_it);
    if (id > last_ && later != links_.end()) {
      add(clip_after(list.clips, later->id - 1), id);
      continue;
    }
    const std::size_t by_number = clip_after(list.clips, id);
    // The segment that names an end may lie behind another show.
    if (notes.ends.contains(id)) holes.push_back({by_number, id});
    if (owed.contains(id)) add(by_number, id);
    const auto is_later = [&](const Clip& clip) { return order.turn_of(clip.segment) > order.turn_of(id); };
    const std::size_t by_turn = std::ranges::find_if(list.clips, is_later) - list.clips.begin();
    if (by_turn != by_number) holes.push_back({by_turn, id});
  }
  for (const SegmentId id : overlaps_) add(clip_after(list.clips, id), id);
  for (const Doubt& doubt : doubts_) {
    if (!doubt.broken && doubt.covered_to + kDatingDoubt >= doubt.lacking.born) continue;
    const auto is_beyond = [&](const Clip& clip) {
      return clip.segment >= doubt.first && clip.born >= doubt.covered_to;
    };
    add(std::ranges::find_if(list.clips, is_beyond) - list.clips.begin(), doubt.lacking.number);
  }
  for (const Note& note : notes.of_terms) {
    if (note.kind != NoteKind::kOpen || is_closed(note, notes)) continue;
    add_gaps_in(note, list, notes, holes);
    add_tail_of(note, list, notes, holes);
  }
  return holes;
}

bool Chain::was_published_alone(SegmentId id) const {
  return std::prev(std::ranges::upper_bound(links_, id, {}, &Link::id))->is_alone();
}

bool Chain::Link::is_alone() const {
  return joint == Joint::kBeginsEvent || joint == Joint::kRestarts || joint == Joint::kBeginsArchive;
}

// A disk that lacks what others knew of is an old one.
bool Chain::is_closed(const Note& open, const Notes& notes) const {
  const auto is_here = [&](SegmentId id) { return notes.is_pruned(id) || contains(held_, id); };
  const auto last = notes.find(NoteKind::kClosed, open.term);
  return last && is_here(*last) && (is_here(open.number) || notes.ends.contains(open.number - 1));
}

bool Chain::end_is_in_doubt(const Evidence& evidence) const {
  using Company = Evidence::Company;
  const bool has_partners =
      evidence.company == Company::kPartners || (evidence.company == Company::kUnsaid && elected_);
  return has_partners && !evidence.vouched &&
         (held_.empty() ||
          (evidence.notes.inside_event(last_) && !borders(evidence.notes).ends.contains(last_)));
}

// By its number it may be of a term that took over from the last run with partners, which nobody ended.
std::optional<EventTime> Chain::date_lost(SegmentId id) const {
  const auto above = std::make_reverse_iterator(std::ranges::upper_bound(links_, id, {}, &Link::id));
  const auto left = std::find_if_not(above, links_.rend(), std::mem_fn(&Link::is_alone));
  if (left == above || left == links_.rend() || left[-1].joint != Joint::kRestarts) return std::nullopt;
  const Term ours = term_of(left->id, left->born), theirs = term_of(id, left->last_born);
  const EventTime used = time_of(id, theirs);
  if (ours == 0 || theirs <= ours || used < left->born - kMostSkew) return std::nullopt;
  return std::min(used, left->last_born);
}

// It is older than the lone run below it, unless an event was ended between that and the next run.
std::optional<EventTime> Chain::date_pruned(SegmentId id, const std::set<EventTime>& ends) const {
  const auto above = std::ranges::upper_bound(links_, id, {}, &Link::id);
  if (above == links_.begin() || !above[-1].is_alone() || id <= above[-1].last) return std::nullopt;
  const auto next = ends.lower_bound(above[-1].born);
  if (next == ends.begin() || (next != ends.end() && (above == links_.end() || *next < above->born)))
    return std::nullopt;
  return *std::prev(next);
}

// A run stays a stray when the higher one is lost or pruned, so a link without segments stands in for that.
std::vector<Chain::Link> Chain::links_with_absent(const Notes& notes) const {
  std::vector<Link> links = links_;
  // What follows a hole in a lone run's numbers was published alone too.
  for (std::size_t i = 1; i < links.size(); ++i) {
    const Link& before = links[i - 1];
    if (links[i].joint == Joint::kUnsaid && before.is_alone() && links[i].previous > before.last &&
        term_of(links[i].id, links[i].born) == term_of(before.id, before.born))
      links[i].joint = Joint::kRestarts;
  }
  const auto add = [&](SegmentId id, std::optional<EventTime> born) {
    if (born) links.push_back({.id = id, .born = *born, .last = id, .last_born = *born});
  };
  for (const SegmentId id : missing(notes)) add(id, date_lost(id));
  const std::set<EventTime> times = notes.times_of_ends();
  for (const SegmentId id : notes.ends) {
    if (notes.is_pruned(id)) add(id, date_pruned(id, times));
  }
  std::ranges::sort(links, {}, &Link::id);
  return links;
}

// A higher run had begun without knowing of it, and all such were over when it began. A replaced origin
// beside a successor whose clock is behind looks like that too, so it must have run alone, or come after a
// break.
std::vector<Stray> Chain::strays(const Notes& notes) const {
  const std::vector<Link> links = links_with_absent(notes);
  std::vector<Stray> strays;
  EventTime oldest = EventTime::max();  // Of the higher ones.
  for (auto link = links.rbegin(); link != links.rend(); oldest = std::min(oldest, link++->born)) {
    if (oldest >= link->born || term_of(link->id, link->born) == 0 || !contains(held_, link->id)) continue;
    const auto top =
        std::find_if(links.rbegin(), link, [&](const Link& each) { return each.born < link->born; });
    const EventTime over = link->born - (link->is_alone() ? 0s : kLongestBreak);
    const auto passes_it = [&](const Link& each) {
      return each.previous < link->id || (link->is_alone() && notes.is_pruned(each.previous));
    };
    if (std::none_of(top, link, passes_it) || std::any_of(top, link, [&](const Link& each) {
          return each.born < link->born && each.last_born >= over;
        }))
      continue;
    strays.push_back(
        {{link->id, link[-1].id - 1}, (top == links.rbegin() ? SegmentRange{}.last : top[-1].id) - 1});
  }
  return strays;
}

// A server that had left in mid-event has noted it when it came back. But another had gone on from there.
bool Chain::is_bridged(SegmentId last) const {
  if (contains(held_, from_to(last, last + 1))) return !lulls_.contains(last);
  const auto above = std::ranges::upper_bound(links_, last, {}, &Link::id);
  const std::span later{above, links_.end()};
  return std::ranges::any_of(later, [&](const Link& bridge) {
    const auto came_back = [&](const Link& each) { return each.previous == last && each.born > bridge.born; };
    if (bridge.previous == 0 || bridge.previous > last || std::ranges::none_of(later, came_back))
      return false;
    if (contains(held_, last)) return bridge.born - above[-1].last_born <= kLongestBreak;
    // Without a date it may be a later show.
    return bridge.known.number <= last && bridge.born - bridge.known.born <= kLongestBreak;
  });
}

// A run belongs to the event in which it began, also if a partner that lacked the rest of it has ended that.
Borders Chain::borders(const Notes& notes) const {
  Borders borders{notes.ends, notes.breaks, notes.times_of_ends()};
  borders.strays = strays(notes);
  std::erase_if(borders.breaks, [&](SegmentId last) { return is_bridged(last); });
  std::set<SegmentId>& ends = borders.ends;
  for (const Link& link : links_) {
    const bool follows_end = link.joint == Joint::kBeginsEvent || link.joint == Joint::kFollowsEnd;
    if (follows_end && link.previous != 0) ends.insert(link.previous);
  }
  // An origin that missed an end, and went on with input from before it, has not begun another event. Nor
  // has one that went on with the very next packet, however late that came.
  for (const Link& link : links_) {
    const bool exact = link.joint == Joint::kExact;
    const auto end = ends.lower_bound(link.previous);
    if (!exact && link.joint != Joint::kLoose && link.joint != Joint::kByClock) continue;
    if (link.previous == 0 || end == ends.end() || *end >= link.id || *end < links_.front().id) continue;
    if (borders.turn_of(*end) > borders.turn_of(link.id)) continue;
    const bool forks = link.previous < *end;
    const auto time =
        borders.times.lower_bound(std::prev(std::ranges::upper_bound(links_, *end, {}, &Link::id))->born);
    if (time == borders.times.end() || !(exact || (forks && link.born <= *time))) continue;
    borders.times.erase(time);
    ends.erase(end);
  }
  for (const Link& link : links_) {
    const auto time = borders.times.lower_bound(link.born);
    const auto end = ends.lower_bound(link.id);
    if (time == borders.times.end() || end == ends.end() || term_of(link.id, link.born) == 0) continue;
    const SegmentId named = *end;
    if (named == link.last) continue;
    borders.overruns.push_back({{named < link.last ? named + 1 : link.id, link.last}, named, *time});
    if (named > link.last) continue;
    ends.erase(end, ends.lower_bound(link.last));
    ends.insert(link.last);
  }
  borders.pruned = notes.pruned;
  borders.events = events_;
  return borders;
}

std::set<SegmentId> Chain::unwitnessed_restarts(const Notes& notes) const {
  std::set<SegmentId> firsts;
  for (const Link& link : links_) {
    if (link.joint == Joint::kRestarts && link.known.number == 0 && !notes.stops.contains(link.previous))
      firsts.insert(link.id);
  }
  return firsts;
}

}  // namespace mixcast
