#include "origin/archive/kept/filler.h"

#include <boost/icl/interval_set.hpp>
#include <map>
#include <set>

#include "media/alignment.h"
#include "origin/archive/events.h"
#include "origin/archive/kept/rounds.h"

namespace mixcast {
namespace {

// A run's first number may be that of a time so long before it was given
// (protocol/tracking/announcer/run_start.cpp).
constexpr Duration kMostBackdating = 2s;

using Positions = boost::icl::interval_set<std::int64_t>;

std::int64_t end_of(const Part& part) { return part.position + static_cast<std::int64_t>(part.clip.size); }

// Where a part of the reel lies in the kept input.
struct Place {
  std::int64_t begin = 0;
  std::int64_t end = 0;
  const VideoFrame* twin = nullptr;  // None if the kept input lacks that frame.
};

class Filler {
 public:
  Filler(const std::vector<Part>& reel, std::span<const Shot* const> kept, SegmentId after, bool remuxed)
      : reel_(reel), kept_(kept), after_(after), remuxed_(remuxed) {
    for (const Shot* shot : kept) std::ranges::copy(shot->parts, std::back_inserter(parts_));
    if (after_ != 0) find_clock_error();
    find_rounds();
    for (const Part& part : reel) {
      const std::optional<Place>& place = places_.emplace_back(locate(part));
      if (place) present_.add(Positions::interval_type::right_open(place->begin, place->end));
    }
    if (after_ != 0) find_turn();
  }

  std::vector<Part> merge() {
    for (std::size_t next = 0; next <= reel_.size(); ++next) {
      if (is_break(next)) insert(begin_before(next), end_before(next), next);
      if (next < reel_.size()) merged_.push_back(reel_[next]);
    }
    return std::move(merged_);
  }

  // A gap in an origin's input may begin and end inside a frame. The last frame before it then lacks its own
  // end, and has that of another. Returns those of which the kept input has a version without that gap.
  [[nodiscard]] std::set<const VideoFrame*> torn_frames() const {
    std::set<const VideoFrame*> torn;
    for (std::size_t next = 1; after_ == 0 && next < reel_.size(); ++next) {
      const VideoFrame *twin = twin_at(next - 1), *next_twin = twin_at(next);
      if (twin == nullptr || next_twin == nullptr || next_twin - twin < 2) continue;
      const VideoFrame& frame = *reel_[next - 1].frame;
      if (reel_[next].frame != &frame + 1 || reel_[next].shot->kept) continue;
      const bool differs = frame.picture != twin->picture || frame.sound != twin->sound ||
                           frame.end - frame.video_begin != twin->end - twin->video_begin;
      if (differs && follows_its_own(next - 1) && is_amid(*twin) && is_amid(*next_twin)) torn.insert(&frame);
    }
    return torn;
  }

  [[nodiscard]] const std::vector<Guess>& guesses() const { return guesses_; }

 private:
  struct Fit {
    Take take;
    std::int64_t offset = 0;
    Duration skew;
  };

  [[nodiscard]] const VideoFrame* twin_at(std::size_t index) const {
    return places_[index] ? places_[index]->twin : nullptr;
  }

  // Whether the frame that ends with that part follows the one before it, of the same shot.
  [[nodiscard]] bool follows_its_own(std::size_t last) const {
    std::size_t before = last;
    while (before > 0 && reel_[before].frame == reel_[last].frame) --before;
    return reel_[before].shot == reel_[last].shot && twin_at(before) == twin_at(last) - 1;
  }

  // Whether the kept input has the frame before that one and the next, without a skip.
  [[nodiscard]] bool is_amid(const VideoFrame& twin) const {
    return std::ranges::any_of(kept_, [&](const Shot* shot) {
      const auto [at, found] = find_frame(shot->take, twin.dts);
      if (!found || &shot->take[at] != &twin || at == 0 || at + 1 == shot->take.size()) return false;
      const auto [least, most] =
          std::minmax({twin.dts - shot->take[at - 1].dts, shot->take[at + 1].dts - twin.dts});
      return 2 * most < 3 * least;
    });
  }

  // The first run of numbers after the segment that a lone origin's input names.
  [[nodiscard]] std::span<const Part> next_run() const {
    const auto begin = std::ranges::find_if(reel_, [&](const Part& part) { return is_later(part); });
    auto end = begin;
    for (auto part = begin; part != reel_.end(); ++part) {
      if (part->shot->kept) continue;
      if (part != begin && part->clip.segment > end[-1].clip.segment + 1) break;
      end = part + 1;
    }
    return {begin, end};
  }

  // If a lone origin went on to publish some of this input, that run ends or begins with one of these frames.
  // The beginning may be long gone from here, and an encoder may send a frame again.
  void find_clock_error() {
    const std::span<const Part> run = next_run();
    if (run.empty()) return;
    const auto at_end = lateness_of(run.back());
    const auto error = at_end ? at_end : lateness_of(run.front());
    if (!error) return;
    // An origin that has numbers dates what it keeps like what it publishes, and removes what it has
    // published. So the run is another showing of the same video if the error would go on after that, or if
    // it has all of this input.
    const EventTime numbered = time_of(run.front().clip.segment, 0) + kMostBackdating;
    const auto errs_later = [&](const Part& part) {
      const Duration since = part.clip.born - *error - numbered;
      return since > 0s && since < -*error / 2;  // What was dated rightly seems later still.
    };
    const VideoFrame* last = parts_.back().frame;
    const bool has_all = at_end && last && ticks_between(last->dts, run.back().frame->dts) == 0 &&
                         last->born - run.back().frame->born == *error && *error < -kLongestBreak;
    if (has_all || (at_end && run.back().clip.born > numbered) || std::ranges::any_of(parts_, errs_later))
      return;
    clock_error_ = *error;
  }

  // How much later the kept input has that frame, where it has it most nearly then.
  [[nodiscard]] std::optional<Duration> lateness_of(const Part& published) const {
    std::optional<Duration> least;
    for (const VideoFrame* frame = published.frame; const Part& part : parts_) {
      if (!frame || !part.frame || ticks_between(part.frame->dts, frame->dts) != 0 ||
          part.frame->opening != frame->opening)
        continue;
      const Duration error = part.frame->born - frame->born;
      if (!least || std::chrono::abs(error) < std::chrono::abs(*least)) least = error;
    }
    return least;
  }

  void find_rounds() {
    std::vector<Part> beside;
    std::ranges::copy_if(reel_, std::back_inserter(beside), [&](const Part& part) {
      const EventTime born = part.clip.born + clock_error_;
      return parts_.front().clip.born - 3 * kMostSkew < born &&
             born < parts_.back().clip.born + 3 * kMostSkew;
    });
    rounds_.add(beside);
    rounds_.add(parts_);
  }

  // A lone origin's input goes before the next run, or where that reaches it if that is its own beginning.
  void find_turn() {
    const std::span<const Part> run = next_run();
    const auto is_placed = [&](const Part& part) { return is_later(part) && places_[&part - reel_.data()]; };
    if (const auto placed = std::ranges::find_if(run, is_placed); placed != run.end())
      turn_ = &*placed - reel_.data();
  }

  [[nodiscard]] bool is_later(const Part& part) const {
    return !part.shot->kept && part.clip.segment > after_;
  }

  // In order. A gap in the kept input begins another take, so a shot may lie on several.
  std::vector<Fit> fit(const Shot& shot) {
    std::vector<Fit> fits;
    // A lone origin publishes its input after it has read it, and with the same timestamps.
    if (after_ != 0 && shot.kept == 0 && shot.parts.back().clip.segment <= after_) return fits;
    for (const Shot* each : kept_) {
      if (shot.timeline.empty() || each->take.empty()) continue;
      std::vector<VideoFrame> ours;
      std::ranges::copy(near(each->take, shot.timeline, clock_error_), std::back_inserter(ours));
      for (VideoFrame& frame : ours) frame.born -= clock_error_;
      const Take theirs = near(shot.timeline, each->take, -clock_error_);
      auto alignment = match(theirs, ours);
      if (const int order = alignment ? rounds_.order(theirs, ours, alignment->offset, !remuxed_) : 0) {
        // Another round says more than the frame or two that they may really share.
        const Take their_edge = edge_of(theirs, order), our_edge = edge_of(ours, -order);
        alignment = match(their_edge, our_edge);
        if (alignment && rounds_.order(theirs, ours, alignment->offset, !remuxed_) != 0) alignment.reset();
        if (!alignment) other_rounds_[{&shot, each}] = order;
      }
      if (alignment) fits.push_back({each->take, alignment->offset, alignment->skew});
    }
    if (fits.empty()) return fits;
    // Of a loop's rounds, only the nearest.
    const Fit best = std::ranges::min(fits, {}, &Fit::skew);
    std::erase_if(fits, [&](const Fit& each) {
      const bool overlaps =
          each.take.front().dts <= best.take.back().dts && best.take.front().dts <= each.take.back().dts;
      return each.take.data() != best.take.data() && (overlaps || each.offset != best.offset);
    });
    return fits;
  }

  // Only if a picture confirms it. A take that ends at a step in the timestamps may share no more than its
  // last.
  [[nodiscard]] std::optional<Alignment> match(Take theirs, Take ours) const {
    const auto alignment = align(theirs, ours, {}, remuxed_);
    if (!alignment || (after_ != 0 && ticks_between(0, alignment->offset) != 0)) return std::nullopt;
    const bool end_alike = theirs.back().dts + alignment->offset == ours.back().dts &&
                           theirs.back().picture == ours.back().picture;
    return alignment->confirmed || end_alike ? alignment : std::nullopt;
  }

  // Its last frames for 1, and its first for -1.
  static Take edge_of(Take take, int side) {
    const std::size_t count = std::min<std::size_t>(take.size(), 3);
    return side > 0 ? take.last(count) : take.first(count);
  }

  // What `take` may share with `other`, if its births are later by `error`.
  static Take near(Take take, Take other, Duration error) {
    return born_between(take, other.front().born + error - 2 * kMostSkew,
                        other.back().born + error + 2 * kMostSkew);
  }

  std::optional<Place> locate(const Part& part) {
    if (!fits_.contains(part.shot)) fits_[part.shot] = fit(*part.shot);
    const std::vector<Fit>& fits = fits_[part.shot];
    if (fits.empty() || part.frame == nullptr) return std::nullopt;
    const VideoFrame& frame = *part.frame;
    const auto fit = std::find_if(fits.begin(), fits.end() - 1, [&](const Fit& each) {
      return find_frame(each.take, frame.dts + each.offset).index < each.take.size();
    });
    const auto [index, found] = find_frame(fit->take, frame.dts + fit->offset);
    if (!found) {
      const std::int64_t at = index < fit->take.size() ? fit->take[index].begin : fit->take.back().end;
      return Place{at, at};
    }
    const VideoFrame& twin = fit->take[index];
    const auto inside = [&](std::int64_t position) {
      return std::clamp(twin.video_begin + position - frame.video_begin, twin.begin, twin.end);
    };
    return Place{part.position <= frame.begin ? twin.begin : inside(part.position),
                 end_of(part) < frame.end ? inside(end_of(part)) : mixcast::end_of(frame, twin, true), &twin};
  }

  // Before that part of the reel. Two muxers may divide one stream differently, so frames that follow each
  // other leave no room, whatever their sizes say.
  [[nodiscard]] bool is_break(std::size_t next) const {
    if (next == 0 || next == reel_.size()) return true;
    const Shot &shot = *reel_[next].shot, &last = *reel_[next - 1].shot;
    // A successor's run goes on from the rest of a frame that another began.
    const bool same_run = last.take.data() != last.timeline.data() && last.previous == shot.previous &&
                          last.term == shot.term && end_of(reel_[next - 1]) == reel_[next].position;
    if (&shot != &last && !same_run)
      return shot.joint != Joint::kExact || shot.previous != reel_[next - 1].clip.segment;
    const auto &before = places_[next - 1], &after = places_[next];
    if (!before || !after) return false;
    // Only the kept input has a gap here, so what more it has of that frame belongs to a later one.
    if (before->twin && !after->twin && after->begin == before->twin->end && is_next_in_time(next))
      return false;
    return before->twin == nullptr || after->twin == nullptr || after->twin - before->twin > 1;
  }

  // Whether the reel has skipped no frame just before that part, to judge by the frame after it.
  [[nodiscard]] bool is_next_in_time(std::size_t next) const {
    const Part &before = reel_[next - 1], &part = reel_[next];
    // Over RTMP the timestamps have another start after a splice.
    if (remuxed_ && before.shot != part.shot) return before.shot->joint == Joint::kExact;
    const Take take = part.shot->take;
    const std::size_t after = find_frame(take, part.frame->dts).index + 1;
    const std::int64_t step = ticks_between(before.frame->dts, part.frame->dts);
    return after < take.size() && step > 0 && 2 * step < 3 * (take[after].dts - part.frame->dts);
  }

  [[nodiscard]] std::int64_t begin_before(std::size_t next) const {
    if (next > 0 && places_[next - 1]) return places_[next - 1]->end;
    const bool has_turn =
        turn_ ? next == *turn_
              : (next == 0 || !is_later(reel_[next - 1])) && (next == reel_.size() || is_later(reel_[next]));
    if (after_ != 0 ? !has_turn : next > 0 && next == reel_.size() && may_be_only_late())
      return end_of(parts_.back());
    return first_that([&](const Part& part) {
      if (const auto step = next > 0 ? ticks_after(reel_[next - 1], part) : std::nullopt)
        return part.clip.keyframe && *step > 0;
      // That it is later than what follows says nothing of what went before, which may be another server's.
      const Duration skew = std::min<Duration>(skew_at(next), 0s);
      return part.clip.keyframe &&
             (after_ != 0 || next == 0 || part.clip.born - skew > reel_[next - 1].clip.born + kUsualSkew);
    });
  }

  [[nodiscard]] std::int64_t end_before(std::size_t next) const {
    if (next < reel_.size() && places_[next]) return places_[next]->begin;
    if (next < reel_.size() && follows_kept(reel_[next])) return end_of(parts_.back());
    return first_that([&](const Part& part) {
      if (const auto step = next < reel_.size() ? ticks_after(reel_[next], part) : std::nullopt)
        return *step >= 0;
      return after_ == 0 && next < reel_.size() && part.frame && part.position == part.frame->begin &&
             part.clip.born - (next > 0 ? skew_at(next - 1) : 0s) > reel_[next].clip.born - kUsualSkew;
    });
  }

  // One server's input may be seconds behind another's, so timestamps that both got alike say more than
  // births.
  [[nodiscard]] std::optional<std::int64_t> ticks_after(const Part& published, const Part& kept) const {
    if (after_ != 0) return std::nullopt;
    if (const auto round = other_rounds_.find({published.shot, kept.shot}); round != other_rounds_.end())
      return round->second;
    if (remuxed_ || !published.frame || !kept.frame) return std::nullopt;
    // Another picture for the same time is another encoder's.
    const auto spans = [&](const Shot* shot) {
      return !shot->take.empty() && ticks_between(shot->take.front().dts, published.frame->dts) >= 0 &&
             ticks_between(published.frame->dts, shot->take.back().dts) >= 0;
    };
    if (std::ranges::any_of(kept_, spans)) return std::nullopt;
    const std::int64_t step = ticks_between(published.frame->dts, kept.frame->dts);
    const Duration skew = kept.frame->born - published.frame->born - step * 1000 / kTsTicksPerSecond * 1ms;
    return std::chrono::abs(skew) <= kMostSkew ? std::optional{step} : std::nullopt;
  }

  // Of another encoder's input that outlasts the reel.
  [[nodiscard]] bool may_be_only_late() const {
    const EventTime end = reel_.back().clip.born;
    return parts_.front().clip.born < end && parts_.back().clip.born <= end + kMostSkew;
  }

  // Of another encoder's input that begins just before an event, and runs on beside it.
  [[nodiscard]] bool may_be_only_early(std::size_t next) const {
    if (after_ != 0 || next == reel_.size() || places_[next] || follows_kept(reel_[next])) return false;
    const Part& first = reel_[next];
    if (ticks_after(first, parts_.back()).value_or(0) < 0) return false;
    const bool begins_event = next == 0 || first.shot->joint == Joint::kFollowsEnd ||
                              first.clip.born - reel_[next - 1].clip.born > kLongestBreak;
    return begins_event && ran_at(first.clip.born) && first.clip.born - parts_.front().clip.born <= kMostSkew;
  }

  // Whether its timestamp goes on from where the kept input ends.
  [[nodiscard]] bool follows_kept(const Part& part) const {
    if (part.frame == nullptr || parts_.back().frame == nullptr) return false;
    const VideoFrame& last = *parts_.back().frame;
    const std::int64_t step = ticks_between(last.dts, part.frame->dts);
    return step > 0 && step < kTsTicksPerSecond / 4 &&
           std::chrono::abs(part.frame->born - last.born) <= kMostSkew;
  }

  // How much later the kept input has that part of the reel, if that is known.
  [[nodiscard]] Duration skew_at(std::size_t index) const {
    const bool known = index < reel_.size() && places_[index] && places_[index]->twin;
    return known ? places_[index]->twin->born - reel_[index].frame->born : 0s;
  }

  [[nodiscard]] std::int64_t first_that(const auto& condition) const {
    const auto part = std::ranges::find_if(parts_, condition);
    return part == parts_.end() ? end_of(parts_.back()) : part->position;
  }

  void insert(std::int64_t begin, std::int64_t end, std::size_t next) {
    if (begin >= end || may_be_only_early(next)) return;
    const std::size_t before = merged_.size();
    const auto wanted = Positions::interval_type::right_open(begin, end);
    for (const auto& lacking : Positions{wanted} - present_) {
      for (const Part& whole : parts_) {
        Part part = slice(whole, first(lacking), last(lacking) + 1);
        if (part.clip.size == 0) continue;
        part.goes_on = next > 0 && places_[next - 1];
        merged_.push_back(part);
      }
    }
    present_.add(wanted);
    if (merged_.size() == before || after_ != 0) return;
    // Input that ran beside a part of the reel, and shares no picture with it, is another encoder's.
    const auto note_guess = [&](std::size_t index) {
      const EventTime born = reel_[index].clip.born;
      if (!places_[index] && ran_at(born)) guesses_.push_back({born, born});
    };
    if (next > 0) note_guess(next - 1);
    if (next < reel_.size() && !follows_kept(reel_[next])) note_guess(next);
  }

  [[nodiscard]] bool ran_at(EventTime time) const {
    return parts_.front().clip.born < time - kUsualSkew && time + kUsualSkew < parts_.back().clip.born;
  }

  const std::vector<Part>& reel_;
  std::span<const Shot* const> kept_;
  SegmentId after_;
  bool remuxed_;
  std::vector<Part> parts_;  // Of all the kept shots.
  Duration clock_error_{};
  std::optional<std::size_t> turn_;
  Rounds rounds_;
  std::map<const Shot*, std::vector<Fit>> fits_;
  std::map<std::pair<const Shot*, const Shot*>, int>
      other_rounds_;                          // Of the reel's and a kept one: their order.
  std::vector<std::optional<Place>> places_;  // One for each part of the reel.
  Positions present_;
  std::vector<Part> merged_;
  std::vector<Guess> guesses_;
};

}  // namespace

std::vector<Guess> fill_in(std::vector<Part>& reel, std::span<const Shot* const> kept, SegmentId after,
                           bool remuxed) {
  if (kept.empty()) return {};
  std::optional<Filler> filler{std::in_place, reel, kept, after, remuxed};
  if (const std::set<const VideoFrame*> torn = filler->torn_frames(); !torn.empty()) {
    std::erase_if(reel, [&](const Part& part) { return torn.contains(part.frame); });
    filler.emplace(reel, kept, after, remuxed);
  }
  reel = filler->merge();
  return filler->guesses();
}

}  // namespace mixcast
