#include "origin/archive/edit_list.h"

#include <ranges>
#include <set>

#include "origin/archive/catalog.h"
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

// They last over 2 s, and no muxer holds audio back for so long.
constexpr std::size_t kPicturesAroundSeam = 128;

bool continues(const Clip& before, const Clip& clip) {
  return before.segment == clip.segment && before.offset + before.size == clip.offset;
}

std::vector<Fill> extract(const joiner::Take& take, std::int64_t from, std::int64_t to) {
  std::vector<Fill> fills;
  for (const Piece& piece : take.pieces_between(from, to))
    fills.push_back({0, piece.log->stretch, piece.clip});
  return fills;
}

std::vector<Fill> extract_before(Spot spot) {
  const std::size_t before = spot.take->pictures_before(spot.position);
  return extract(*spot.take, spot.take->pictures[before - std::min(before, kPicturesAroundSeam)].begin,
                 spot.position);
}

std::vector<Fill> extract_after(Spot spot) {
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

// Whether some run has both that moment and the one before it.
bool is_inside_run(const Moment& moment) {
  return std::ranges::any_of(moment.versions, [](const Version& each) {
    return each.picture != each.strip->shot.data() && each.published() &&
           Version{each.strip, each.picture - 1}.piece().log == each.piece().log;
  });
}

// Turns a sequence of moments into clips.
class Draft {
 public:
  explicit Draft(std::span<const Log> logs) : takes_(logs), scenes_(takes_), order_(takes_, scenes_) {}

  EditList write() {
    const joiner::Sequence sequence = joiner::sequence_of(order_);
    list_.guesses = sequence.guesses;
    std::ranges::copy(scenes_.repeats(), std::back_inserter(list_.guesses));
    for (const Moment* moment : sequence.moments) add(*moment);
    for (const Log& run : takes_.runs()) {
      if (run.previous != 0 && !holds(run.previous)) find_holes_before(run);
      if (run.joint == Joint::kByClock && !is_tied_to_predecessor(run))
        list_.guesses.push_back({run.clips.front().born, run.clips.front().born});
    }
    for (const auto& [at, hole] : holes_)
      at == 0 ? void(list_.begins_after = hole.last_missing) : list_.holes.push_back(hole);
    find_replaced();
    return std::move(list_);
  }

 private:
  void add(const Moment& moment) {
    const Version& best = moment.best();
    const Picture& picture = *best.picture;
    const bool is_next = last_ != nullptr && last_ + 1 == &moment && last_->goes_on;
    const bool is_first = &picture == best.take().pictures.data();
    if (!is_next && !follows_at_once(moment)) list_.gaps.push_back(list_.clips.size());
    if (moment.elected().published()) note_published(moment);
    if (picture.lost_packets) list_.input_gaps.push_back(best.piece().clip.born);
    const bool goes_on = published_ != nullptr && std::ranges::count(scenes_.strips_in(published_->scene()),
                                                                     &best.take(), &Strip::take) > 0;
    copy({&best.take(), picture.begin + (is_next && is_first ? best.take().lead_in : 0)}, picture.end,
         goes_on);
    last_ = &moment;
  }

  void note_published(const Moment& moment) {
    const bool is_first = std::exchange(published_, &moment) == nullptr;
    if (is_inside_run(moment)) return;
    const std::size_t at = list_.clips.size();
    breaks_.insert(at);
    for (const Version& version : moment.versions) {
      const Log& run = *version.piece().log;
      const Spot start = run.published() ? takes_.start_of(run) : Spot{};
      if (start.take == nullptr ||
          version.picture != start.take->pictures.data() + start.take->pictures_before(start.position))
        continue;
      starts_[&run] = at;
      // An origin that was elected knowing of nothing before it cannot vouch for the gap.
      const Clip& first = run.clips.front();
      const bool is_next = last_ != nullptr && last_ + 1 == &moment && last_->goes_on;
      if (run.previous == 0 && term_of(first.segment, first.born) != 0 && !is_first && first.keyframe &&
          !is_next && !follows_at_once(moment))
        holes_[at] = {at, first.segment - 1};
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
    const std::vector<Piece> pieces = take.pieces_between(from.position, to);
    if (pieces.empty()) return;
    if (const auto offset =
            end_.take != nullptr && end_.take != &take ? offset_between(end_, from) : std::nullopt)
      list_.seams.push_back({pieces.front().clip, extract_before(end_), extract_after(end_),
                             extract_before(from), extract_after(from), *offset});
    for (const Piece& piece : pieces) append(piece, goes_on);
    end_ = {&take, to};
  }

  // Nothing where the stream does not go on, so that its audio need not.
  [[nodiscard]] std::optional<std::int64_t> offset_between(Spot end, Spot start) const {
    for (const Picture& old : around(end)) {
      for (const Picture& next : around(start)) {
        const Strip& one = scenes_.strip_of(old);
        const Strip& other = scenes_.strip_of(next);
        if (one.scene == other.scene) return one.shift - other.shift;
      }
    }
    const Log& run = *start.take->piece_at(start.position).log;
    if (!run.published() || !joiner::is_spliced_exactly(run) || end != takes_.end_of(run.previous) ||
        around(end).empty() || around(start).empty())
      return std::nullopt;
    const joiner::Shot shot = scenes_.strip_of(around(end).front()).shot;
    const std::int64_t step = ticks_between(around(end).front().dts, around(start).back().dts);
    if (scenes_.share_timestamps() && step > 0 && step <= kTsTicksPerSecond) return 0;
    return step - (shot.back().dts - shot.front().dts) / std::max<std::int64_t>(std::ssize(shot) - 1, 1);
  }

  void append(const Piece& piece, bool goes_on) {
    std::vector<Fill>& fills = list_.fills;
    const bool after_fill = !fills.empty() && fills.back().before_clip == list_.clips.size();
    Clip* last = nullptr;
    if (after_fill && fills.back().stretch == piece.log->stretch) last = &fills.back().clip;
    if (!after_fill && piece.log->published() && !list_.clips.empty()) last = &list_.clips.back();
    // A seam's first clip stays as the seam names it.
    if (last != nullptr && continues(*last, piece.clip) &&
        (list_.seams.empty() || !continues(list_.seams.back().first, piece.clip))) {
      last->size += piece.clip.size;
    } else if (piece.log->published()) {
      list_.clips.push_back(piece.clip);
    } else {
      fills.push_back({list_.clips.size(), piece.log->stretch, piece.clip, goes_on});
    }
  }

  [[nodiscard]] bool holds(SegmentId id) const {
    return std::ranges::any_of(takes_.runs(), [&](const Log& run) { return run.holds(id); });
  }

  [[nodiscard]] bool is_tied_to_predecessor(const Log& run) const {
    const Spot fork = takes_.end_of(run.previous);
    const Spot start = takes_.start_of(run);
    if (fork.take == nullptr || start.take == nullptr || around(fork).empty() || around(start).empty())
      return false;
    return scenes_.strip_of(around(fork).front()).proof == scenes_.strip_of(around(start).back()).proof;
  }

  void find_holes_before(const Log& run) {
    if (const auto own = starts_.find(&run); own != starts_.end()) {
      holes_[own->second] = {own->second, run.previous};
      return;
    }
    const auto later = std::ranges::lower_bound(takes_.runs(), run.previous, {},
                                                [](const Log& each) { return each.clips.back().segment; });
    if (later == takes_.runs().begin()) return;
    // Another version is here at the end of what is missing, but it need not have all of it.
    for (const std::size_t at : breaks_) {
      if (at > 0 && at < list_.clips.size() &&
          list_.clips[at].born > later[-1].clips.back().born - kMostSkew &&
          list_.clips[at - 1].born < run.clips.front().born + kMostSkew)
        holes_.emplace(at, Hole{at, run.previous});
    }
  }

  void find_replaced() {
    std::vector<SegmentId> used;
    for (const Clip& clip : list_.clips) used.push_back(clip.segment);
    std::ranges::sort(used);
    std::vector<SegmentRange>& ranges = list_.replaced;
    for (const Log& run : takes_.runs()) {
      for (const Clip& each : run.clips) {
        if (std::ranges::binary_search(used, each.segment)) continue;
        if (ranges.empty() || ranges.back().last + 1 != each.segment) ranges.push_back({each.segment});
        ranges.back().last = each.segment;
      }
    }
  }

  joiner::Takes takes_;
  joiner::Scenes scenes_;
  joiner::Order order_;
  EditList list_;
  const Moment* last_ = nullptr;
  const Moment* published_ = nullptr;  // The last one that a run has.
  Spot end_;
  std::set<std::size_t> breaks_;              // The clips to which no run leads up.
  std::map<const Log*, std::size_t> starts_;  // The runs that begin at one of those.
  std::map<std::size_t, Hole> holes_;
};

}  // namespace

Segment cut_out(const Segment& segment, const Clip& clip) {
  const ByteView media = ByteView{segment.media}.subspan(clip.offset, clip.size);
  return {segment.id, segment.born, clip.keyframe, clip.size, {media.begin(), media.end()}};
}

void Editor::add(const Segment& segment) {
  const Clip last = runs_.empty() ? Clip{} : runs_.back().log.clips.back();
  if (runs_.empty() || segment.id != last.segment + 1 || segment.joint != Joint::kUnsaid ||
      !runs_.back().leads_to(segment)) {
    // An elected run that goes back in time is another origin's, even in numbers that were handed over.
    const bool elected = term_of(segment.id, segment.born) != 0;
    series_ += elected && (is_new_term(last.segment, segment.id) || segment.born < last.born);
    runs_.push_back({{.previous = segment.previous, .joint = segment.joint, .series = series_}});
  }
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
  log.clips.push_back({segment.id, 0, segment.media.size(), segment.born, segment.keyframe});
  index.add(segment.media, segment.born.time_since_epoch());
}

EditList Editor::finish() const {
  std::vector<Log> logs;
  for (const auto* all : {&runs_, &spares_}) {
    for (const auto& [log, index] : *all) {
      logs.push_back(log);
      logs.back().pictures = index.pictures();
      logs.back().size = index.size();
      logs.back().remuxed = index.is_remuxed();
    }
  }
  const std::vector<Guess> of_clocks = joiner::put_on_one_clock(logs, kLongestBreak);
  EditList list = Draft{logs}.write();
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
