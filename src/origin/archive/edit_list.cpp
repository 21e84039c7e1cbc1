#include "origin/archive/edit_list.h"

#include <ranges>
#include <set>

#include "origin/archive/old_formats.h"
#include "origin/join/clocks.h"
#include "origin/join/sequence.h"

namespace mixcast {
namespace {

using joiner::Log;
using joiner::Moment;
using joiner::Picture;
using joiner::Piece;
using joiner::Spot;
using joiner::Strip;
using joiner::Version;

bool continues(const Clip& before, const Clip& clip) {
  return before.stretch == clip.stretch && before.segment == clip.segment &&
         before.offset + before.size == clip.offset && !clip.seam;
}

std::vector<Clip> extract(const joiner::Take& take, std::int64_t from, std::int64_t to) {
  std::vector<Clip> clips;
  for (const Piece& piece : take.pieces_between(from, to)) clips.push_back(piece.clip);
  return clips;
}

std::vector<Clip> extract_before(Spot spot) {
  const std::size_t before = spot.take->pictures_before(spot.position);
  const std::vector<Picture>& pictures = spot.take->pictures;
  // A rung that each server transcodes can change only at a keyframe.
  std::size_t keyframe = before - std::min<std::size_t>(before, 1);
  const Duration earliest = pictures[keyframe].born - kLongestKeyframeInterval;
  while (keyframe > 0 && !pictures[keyframe].keyframe && pictures[keyframe - 1].born >= earliest) --keyframe;
  return extract(*spot.take,
                 pictures[std::min(keyframe, before - std::min(before, kPicturesAroundSeam))].begin,
                 spot.position);
}

std::vector<Clip> extract_after(Spot spot) {
  const std::vector<Picture>& pictures = spot.take->pictures;
  const std::size_t end =
      std::min(spot.take->pictures_before(spot.position) + kPicturesAroundSeam, pictures.size());
  return extract(*spot.take, spot.position, pictures[end - 1].end);
}

// The pictures on either side of a spot, as far as its take has them.
joiner::Shot around(Spot spot) {
  const joiner::Shot pictures = spot.take->pictures;
  const std::size_t before = spot.take->pictures_before(spot.position);
  const std::size_t first = std::max<std::size_t>(before, spot.take->parent.take != nullptr ? 2 : 1) - 1;
  return pictures.first(std::min(before + 1, pictures.size())).subspan(first);
}

// A continuity counter misses a loss of 16 packets, but another take shows the pictures that were lost with
// them.
bool may_be_torn(const Moment& moment) {
  const Version& best = moment.best();
  if (!moment.goes_on || best.picture == &best.strip->shot.back()) return false;
  const Moment& next = (&moment)[1];
  const auto leads_on = [&](const Version& each) {
    return std::ranges::count(next.versions, each.picture + 1, &Version::picture) > 0;
  };
  return !next.best().picture->keyframe && std::ranges::none_of(moment.versions, leads_on);
}

bool is_first(const Version& version) { return version.picture == version.take().pictures.data(); }

// 0 if only spares have it.
SegmentId first_segment_of(const Version& version) {
  for (const Piece& piece : version.take().pieces_between(version.picture->begin, version.picture->end)) {
    if (piece.log->published()) return piece.clip.segment;
  }
  return 0;
}

// Of a server with partners.
bool has_early_sound(const joiner::Take& take) {
  const Piece& first = take.pieces.front();
  return take.lead_in > 0 && first.clip.keyframe && !first.log->published() && !first.log->is_lone_spare();
}

// Turns a sequence of moments into clips.
class Draft {
 public:
  explicit Draft(std::span<const Log> logs) : takes_(logs), scenes_(takes_), order_(takes_, scenes_) {}

  EditList write(const joiner::Borders& borders) {
    const joiner::Sequence sequence = joiner::sequence_of(order_, borders);
    ends_ = borders.ends;
    list_.guesses = sequence.guesses;
    list_.skew = scenes_.skew();
    std::ranges::copy(scenes_.guesses(), std::back_inserter(list_.guesses));
    for (const Moment* moment : sequence.moments) add(*moment);
    for (const Log& run : takes_.runs()) {
      if (run.joint == Joint::kByClock && !is_tied_to_predecessor(run))
        list_.guesses.push_back({run.clips.front().born, run.clips.front().born});
    }
    find_replaced();
    return std::move(list_);
  }

 private:
  void add(const Moment& moment) {
    const Version& best = moment.best();
    const Picture& picture = *best.picture;
    const bool is_next = last_ != nullptr && last_ + 1 == &moment && last_->goes_on;
    if (!is_next && !follows_at_once(moment)) list_.gaps.push_back(list_.clips.size());
    if (moment.elected().published()) published_ = &moment;
    if (list_.opening == 0) list_.opening = first_segment_of(best.published() ? best : moment.elected());
    if (picture.lost_packets || may_be_torn(moment)) list_.input_gaps.push_back(best.piece().clip.born);
    const bool goes_on = published_ != nullptr && std::ranges::count(scenes_.strips_in(published_->scene()),
                                                                     &best.take(), &Strip::take) > 0;
    const bool is_smooth = is_next && moment.goes_on && end_.take == &best.take() &&
                           picture.lacks_audio == last_->best().picture->lacks_audio;
    const joiner::Take* early = is_next ? nullptr : longest_early_sound(moment);
    if (early != nullptr && early != &best.take())
      copy({early, early->begin()}, early->begin() + early->lead_in, goes_on);
    const std::int64_t skipped = is_first(best) && early != &best.take() ? best.take().lead_in : 0;
    copy({&best.take(), picture.begin + skipped}, picture.end, goes_on);
    if (!is_smooth && last_clip_ != nullptr) add_parallels(moment, skipped > 0 && !is_next);
    last_ = &moment;
  }

  // The take whose sound from before its first keyframe leads up to that moment, or null.
  [[nodiscard]] const joiner::Take* longest_early_sound(const Moment& moment) {
    constexpr std::int64_t kTables = 4 * kTsPacketBytes;
    const Version& best = moment.best();
    if (!is_first(best) || may_repeat_early_sound(moment, best.take())) return nullptr;
    const joiner::Take* longest = &best.take();
    for (const Version& each : moment.versions) {
      const joiner::Take& take = each.take();
      if (is_first(each) && has_early_sound(take) && each.strip->proof == best.strip->proof &&
          take.lead_in > longest->lead_in + kTables && !may_repeat_early_sound(moment, take))
        longest = &take;
    }
    return longest;
  }

  // It may be in what the partner read just before. Then the patcher takes only the frames that are new.
  [[nodiscard]] bool may_repeat_early_sound(const Moment& moment, const joiner::Take& take) {
    if (last_ == nullptr || !has_early_sound(take)) return false;
    const auto pause = take.pictures.front().born - last_->born();
    const auto ticks = order_.step(*last_, moment);
    const bool is_next_event =
        ends_.upper_bound(EventTime{last_->born()}) != ends_.upper_bound(EventTime{moment.born()});
    const Duration lateness = ticks ? pause - joiner::duration_of(*ticks) : scenes_.skew();
    return take.pieces.front().clip.born.time_since_epoch() - last_->born() <
           kUsualSkew + (is_next_event ? 0s : std::max<Duration>(lateness, 0s));
  }

  // Its own take is among them, since a seam's cut may have left out some of that. Without another, it counts
  // only if its early sound has been left out.
  void add_parallels(const Moment& moment, bool lacks_early_sound) {
    constexpr std::int64_t kFurthest = 3 * kTsTicksPerSecond;
    const Strip& own = *moment.best().strip;
    std::vector<std::pair<const Strip*, const Picture*>> nearest;
    for (const Strip* strip : scenes_.strips_in(own.scene)) {
      const std::int64_t dts = moment.time - strip->shift;
      const Picture& picture =
          strip->shot[std::min(find_picture(strip->shot, dts).index, strip->shot.size() - 1)];
      if (strip->proof == own.proof && strip->shot.front().dts - kFurthest <= dts &&
          dts <= picture.dts + kFurthest)
        nearest.emplace_back(strip, &picture);
    }
    const auto is_own = [&](const auto& each) { return each.first->take == own.take; };
    if (!lacks_early_sound && std::ranges::all_of(nearest, is_own)) return;
    // The others then have the last word on its strays.
    std::ranges::stable_partition(nearest, is_own);
    for (const auto& [strip, picture] : nearest) {
      const Spot spot{strip->take, picture->end};
      const std::size_t before = spot.take->pictures_before(spot.position);
      last_clip_->parallels.push_back(std::make_shared<Parallel>(Parallel{
          extract_before(spot), extract_after(spot), own.shift - strip->shift, before <= kPicturesAroundSeam,
          before + kPicturesAroundSeam >= spot.take->pictures.size()}));
    }
  }

  // Of a moment that no tie connects with the last.
  bool follows_at_once(const Moment& moment) {
    if (last_ == nullptr) return false;
    const Version& best = moment.best();
    const Log& run = *best.piece().log;
    const auto step = order_.step(*last_, moment);
    const bool skips = step > std::max(best.strip->longest_step, last_->best().strip->longest_step);
    if (run.published() && joiner::is_spliced_exactly(run)) {
      const Spot start = takes_.start_of(run);
      const bool opens_run =
          best.picture <= start.take->pictures.data() + start.take->pictures_before(start.position);
      if (opens_run && (end_ == takes_.end_of(run.previous) || end_ == Spot{start.take, best.picture->begin}))
        return !skips;
    }
    return step > 0 && !skips;
  }

  void copy(Spot from, std::int64_t to, bool goes_on) {
    const joiner::Take& take = *from.take;
    if (const std::int64_t borrowed = take.begin() - from.position; borrowed > 0) {
      copy({take.parent.take, take.parent.position - borrowed}, take.parent.position, goes_on);
      from.position = take.begin();
    }
    std::vector<Clip> clips = extract(take, from.position, to);
    if (clips.empty()) return;
    if (const auto offset =
            end_.take != nullptr && end_.take != &take ? offset_between(end_, from) : std::nullopt)
      clips.front().seam = std::make_shared<Seam>(Seam{extract_before(end_), extract_after(end_),
                                                       extract_before(from), extract_after(from), *offset});
    for (const Clip& clip : clips) append(clip, goes_on);
    end_ = {&take, to};
  }

  // Nothing where the stream does not go on, so that its audio need not. Where the encoder reconnects, each
  // side has an offset of its own, and the one counts at which the two takes come nearest.
  [[nodiscard]] std::optional<std::int64_t> offset_between(Spot end, Spot start) const {
    std::map<std::int64_t, std::int64_t> by_distance;
    for (const Picture& old : around(end)) {
      for (const Picture& next : around(start)) {
        const Strip& one = scenes_.strip_of(old);
        const Strip& other = scenes_.strip_of(next);
        const std::int64_t offset = one.shift - other.shift;
        if (one.scene == other.scene)
          by_distance.emplace(std::abs(old.dts + offset - next.dts) / (2 * joiner::kRounding), offset);
      }
    }
    if (!by_distance.empty()) return by_distance.begin()->second;
    const Log& run = *start.take->piece_at(start.position).log;
    const bool goes_on = joiner::is_spliced_exactly(run) || !run.clips.front().keyframe;
    if (!run.published() || !goes_on || end != takes_.end_of(run.previous) || around(end).empty() ||
        around(start).empty())
      return std::nullopt;
    const joiner::Shot shot = scenes_.strip_of(around(end).front()).shot;
    const std::int64_t step = ticks_between(around(end).front().dts, around(start).back().dts);
    if (scenes_.share_timestamps() && step > 0 && step <= kTsTicksPerSecond) return 0;
    return step - (shot.back().dts - shot.front().dts) / std::max<std::int64_t>(std::ssize(shot) - 1, 1);
  }

  void append(const Clip& clip, bool goes_on) {
    if (last_clip_ != nullptr && continues(*last_clip_, clip)) {
      last_clip_->size += clip.size;
    } else if (clip.stretch == 0) {
      last_clip_ = &list_.clips.emplace_back(clip);
    } else {
      last_clip_ = &list_.fills.emplace_back(Fill{list_.clips.size(), clip, goes_on}).clip;
    }
  }

  [[nodiscard]] bool is_tied_to_predecessor(const Log& run) const {
    const Spot fork = takes_.end_of(run.previous);
    const Spot start = takes_.start_of(run);
    if (fork.take == nullptr || start.take == nullptr || around(fork).empty() || around(start).empty())
      return false;
    return scenes_.strip_of(around(fork).front()).proof == scenes_.strip_of(around(start).back()).proof;
  }

  // A spare may stand in for a segment too, as for a picture that a prune has torn. That is no second copy.
  [[nodiscard]] bool has_other_run(const Log& run, EventTime born) const {
    return std::ranges::any_of(takes_.runs(), [&](const Log& other) {
      return &other != &run && other.clips.front().born - kMostSkew <= born &&
             born <= other.clips.back().born + kMostSkew;
    });
  }

  void find_replaced() {
    std::vector<SegmentId> used;
    for (const Clip& clip : list_.clips) used.push_back(clip.segment);
    std::ranges::sort(used);
    std::vector<SegmentRange>& ranges = list_.replaced;
    for (const Log& run : takes_.runs()) {
      for (const Clip& each : run.clips) {
        if (std::ranges::binary_search(used, each.segment) || !has_other_run(run, each.born)) continue;
        if (ranges.empty() || ranges.back().last + 1 != each.segment) ranges.push_back({each.segment});
        ranges.back().last = each.segment;
      }
    }
  }

  joiner::Takes takes_;
  joiner::Scenes scenes_;
  joiner::Order order_;
  std::set<EventTime> ends_;
  EditList list_;
  const Moment* last_ = nullptr;
  const Moment* published_ = nullptr;  // The last one that a run has.
  Spot end_;
  Clip* last_clip_ = nullptr;
};

}  // namespace

void Editor::add(const Segment& segment) {
  const Clip last = runs_.empty() ? Clip{} : runs_.back().log.clips.back();
  const Term term = term_of(segment);
  if (runs_.empty() || segment.id != last.segment + 1 || segment.joint != Joint::kUnsaid ||
      !runs_.back().leads_to(segment)) {
    // An elected run that goes back in time is another origin's, even in numbers that were handed over.
    series_ += term != 0 && ((term != term_ && segment.id != last.segment + 1) || segment.born < last.born);
    runs_.push_back({{.previous = segment.previous,
                      .joint = segment.joint,
                      .series = series_,
                      .numbered = numbered_at(segment)}});
  }
  term_ = term;
  runs_.back().add(segment);
}

std::size_t Editor::add_kept(std::span<const Segment> cuts, bool continues) {
  if (!continues) spares_.push_back({{++stretches_, cuts.front().previous}});
  for (const Segment& cut : cuts) {
    if (!spares_.back().leads_to(cut)) spares_.push_back({{stretches_, spares_.back().log.previous}});
    spares_.back().add(cut);
  }
  return stretches_;
}

bool Editor::OpenLog::leads_to(const Segment& segment) const {
  return !log.source || !segment.source || log.source.plus(index.size()) == segment.source;
}

void Editor::OpenLog::add(const Segment& segment) {
  if (!log.source && segment.source) {
    log.made_up = index.size();
    log.source = {segment.source.take, segment.source.offset - log.made_up};
  }
  log.clips.push_back(Clip::all_of(segment, log.stretch));
  index.add(segment.media, segment.born.time_since_epoch());
}

// A log that ends before any tables learns from the others which video is the main one, and first from its
// own take.
Log Editor::close(const OpenLog& open) const {
  auto [log, index] = open;
  for (const bool own_take : {true, false}) {
    for (const auto* all : {&runs_, &spares_}) {
      for (auto other = all->begin(); index.lacks_tables() && other != all->end(); ++other) {
        if (own_take == (other->log.source.take == log.source.take)) index.learn_from(other->index);
      }
    }
  }
  log.pictures = index.pictures();
  log.size = index.size();
  log.remuxed = index.is_remuxed();
  return std::move(log);
}

EditList Editor::finish(const joiner::Borders& borders) const {
  std::vector<Log> logs;
  for (const auto* all : {&runs_, &spares_}) {
    for (const OpenLog& open : *all) logs.push_back(close(open));
  }
  const auto [of_clocks, repeats] = joiner::put_on_one_clock(logs, kLongestBreak);
  EditList list = Draft{logs}.write(borders);
  list.repeats = repeats;
  list.guesses.insert(list.guesses.end(), of_clocks.begin(), of_clocks.end());
  std::ranges::sort(list.guesses, {}, &Guess::from);
  for (const Guess& guess : std::exchange(list.guesses, {})) {
    if (list.guesses.empty() || guess.from > list.guesses.back().to + kMostSkew)
      list.guesses.push_back(guess);
    list.guesses.back().to = std::max(list.guesses.back().to, guess.to);
  }
  return list;
}

}  // namespace mixcast
