#include "origin/archive/reel.h"

#include <map>
#include <ranges>
#include <set>

namespace mixcast {
namespace {

EventTime born_of(const Part& part) { return part.clip.born; }

Guess between(const Part& one, const Part& other) {
  return {std::min(born_of(one), born_of(other)), std::max(born_of(one), born_of(other))};
}

// From one part's timestamp to the other's, whatever their starts.
std::int64_t ticks_between(const Part& from, const Part& to) {
  return from.frame && to.frame ? mixcast::ticks_between(from.frame->dts, to.frame->dts) : 0;
}

// Whether the timestamps put one of the others after `before` and before `after`.
bool has_between(const Part& before, std::span<const Part> others, const Part& after) {
  return std::ranges::any_of(others, [&](const Part& part) {
    return ticks_between(before, part) > 0 && ticks_between(part, after) > 0;
  });
}

// Between two frames, in ticks.
std::int64_t usual_step(Take take) {
  constexpr std::size_t kSteps = 32;
  std::vector<std::int64_t> steps;
  for (std::size_t i = 1; i < std::min(take.size(), kSteps); ++i)
    steps.push_back(take[i].dts - take[i - 1].dts);
  std::ranges::sort(steps);
  return steps.empty() ? kTsTicksPerSecond / 24 : steps[steps.size() / 4];
}

// Whether `other` cannot lie on that side of `part`, since the part's take has every frame there that it
// could be, and none is like it. `side` is 1 for later and -1 for earlier. The search ends at `bound`, which
// `other` is known not to lie beyond, or else where their births are too far apart.
bool rules_out(const Part& part, int side, const Part& other, const VideoFrame* bound) {
  const Take take = part.shot->take;
  const std::int64_t usual = std::min(usual_step(take), usual_step(other.shot->take));
  for (std::ptrdiff_t at = part.frame - take.data(); take[at].opening != other.frame->opening; at += side) {
    if (&take[at] == bound || side * (take[at].born - other.frame->born) > kMostSkew) return true;
    if (at + side < 0 || at + side == std::ssize(take)) break;
    if (2 * std::abs(take[at + side].dts - take[at].dts) / 3 > usual) break;
  }
  return false;
}

// How a shot lies on an older one by the same encoder.
struct Fit {
  std::int64_t offset = 0;  // From the older one's timestamps to the shot's.
  // The positions in the older one at which the shot begins and ends, if it has those frames.
  std::optional<std::int64_t> begin;
  std::optional<std::int64_t> end;
  bool confirmed = false;
  bool certain = false;
  Duration skew{};
};

// Where an exact splice has put the shot, if `older` has the frame that came next, and the two agree.
std::optional<Alignment> as_recorded(const Shot& shot, Take older) {
  const auto last = std::ranges::find(older, shot.follows, [](const VideoFrame& each) { return &each; });
  if (older.end() - last < 2 || last[1].opening != shot.take.front().opening) return std::nullopt;
  const std::int64_t offset = shot.take.front().dts - last[1].dts;
  const bool unbroken = 2 * (last[1].dts - last->dts) / 3 <= usual_step(older);
  return unbroken && allows(older, shot.take, offset) ? std::optional{Alignment{offset, {}, true, true}}
                                                      : std::nullopt;
}

std::optional<Fit> fit(const Shot& shot, const Shot& older_shot, const Recurring& recurring,
                       bool same_starts) {
  const auto recent = [since = born_of(shot.parts.front()).time_since_epoch() - 2 * kMostSkew](Take take) {
    return born_between(take, since, Duration::max());
  };
  const Take older = older_shot.take;
  auto alignment = same_starts ? std::nullopt : as_recorded(shot, older);
  if (!alignment) alignment = align(recent(older_shot.timeline), recent(shot.timeline), recurring);
  if (!alignment) return std::nullopt;
  const bool same_timeline = !shot.timeline.empty() && shot.timeline.data() == older_shot.timeline.data();
  Fit fit{.offset = alignment->offset,
          .confirmed = alignment->confirmed,
          .certain = alignment->telling || same_timeline,
          .skew = alignment->skew};
  if (const auto [index, found] = find_frame(older, shot.take.front().dts - fit.offset); found) {
    const std::int64_t lead = shot.take.front().video_begin - shot.parts.front().position;
    // Another muxer need not have tables before that picture.
    fit.begin = std::max(older[index].begin, older[index].video_begin - lead);
  }
  if (const auto [index, found] = find_frame(older, shot.take.back().dts - fit.offset); found)
    fit.end = end_of(shot.take.back(), older[index], true);
  return fit;
}

// Merges a shot with the older parts that it may overlap.
class Overlay {
 public:
  // `anchored`: the shot is known to begin before all of them.
  Overlay(const Shot& shot, std::vector<Part> older, bool anchored, const Recurring& recurring,
          bool same_starts)
      : shot_(shot),
        recurring_(recurring),
        same_starts_(same_starts),
        older_(std::move(older)),
        begun_(anchored) {
    for (const Part& part : older_) {
      if (!fits_.contains(part.shot)) fits_[part.shot] = fit(shot, *part.shot, recurring, same_starts);
    }
    drop_other_rounds();
    std::set<int> same_encoder;
    for (const Part& part : older_) {
      if (!is_shared(part)) continue;
      last_shared_ = &part;
      same_encoder.insert(part.shot->term);
    }
    // Across a step in the timestamps, an origin's other shots only seem to be another encoder's.
    for (auto& [each, fit] : fits_) {
      if (!fit && same_encoder.contains(each->term)) apart_.insert(each);
    }
  }

  const std::vector<Part>& merge() {
    if (follows_all()) {
      merged_ = older_;
      place_shot_until(kept_);
      return merged_;
    }
    end_at_other_encoders_keyframe();
    for (const Part& part : std::span{shot_.parts}.subspan(kept_)) note_guess(part);
    if (kept_ == 0) return merged_ = older_;
    for (const Part& part : older_) {
      const std::optional<Fit>& fit = fits_[part.shot];
      begun_ = begun_ || is_shared(part);
      if (apart_.contains(part.shot) || (fit && is_misled(part, *fit))) {
        place_by_order(part);
      } else {
        fit ? place_by_dts(part, *fit) : place_by_birth(part);
      }
    }
    place_shot_until(kept_);
    return merged_;
  }

  [[nodiscard]] bool joined() const {
    return std::ranges::any_of(fits_, [](const auto& entry) {
      return entry.second && entry.second->begin > entry.first->parts.front().position;
    });
  }
  [[nodiscard]] std::optional<Guess> guess() const { return guess_; }

  // Of the places where the shot now meets an older part, those at which nothing proves the order. The rest
  // of the reel has been through this. `settled` is known to lie before both.
  [[nodiscard]] std::vector<Guess> unproved(const Part* settled) const {
    std::vector<Guess> guesses;
    if (follows_all()) return guesses;
    for (std::size_t i = 1; i < merged_.size(); ++i) {
      const Part &before = merged_[i - 1], &after = merged_[i];
      if ((before.shot == &shot_) == (after.shot == &shot_)) continue;
      const Shot* older = before.shot == &shot_ ? after.shot : before.shot;
      const bool by_timestamps = same_starts_ && (fits_.at(older) || apart_.contains(older));
      if (!by_timestamps && !is_in_order(before, after, settled)) guesses.push_back(between(before, after));
    }
    return guesses;
  }

 private:
  // One origin has no moment twice. So if two of its shots fit in one place, they are rounds of a loop, and
  // only the nearer is there.
  void drop_other_rounds() {
    const auto all = fits_;
    for (auto& [one, fit] : fits_) {
      const auto is_nearer = [&, &one = one, &fit = fit](const auto& entry) {
        const auto& [other, its] = entry;
        return its && its->confirmed && other->term == one->term && its->skew + kUsualSkew < fit->skew &&
               other->timeline.data() != one->timeline.data() &&
               other->take.front().dts + its->offset <= one->take.back().dts + fit->offset &&
               one->take.front().dts + fit->offset <= other->take.back().dts + its->offset;
      };
      if (fit && fit->confirmed && std::ranges::any_of(all, is_nearer)) fit.reset();
    }
  }

  // Of two that `fit` puts in one place. Timestamps with different starts may be equal by chance.
  [[nodiscard]] bool are_same(const VideoFrame& one, const VideoFrame& other, const Fit& fit) const {
    return one.opening == other.opening && (same_starts_ || fit.certain || !recurring_.recurs(one));
  }

  [[nodiscard]] bool is_in_order(const Part& before, const Part& after, const Part* settled) const {
    if (born_of(after) - born_of(before) > kMostSkew) return true;
    if (before.frame == nullptr || after.frame == nullptr) return false;
    const bool ours_first = before.shot == &shot_;
    if (const std::optional<Fit>& fit = fits_.at(ours_first ? after.shot : before.shot)) {
      const std::int64_t step =
          after.frame->dts - before.frame->dts + (ours_first ? fit->offset : -fit->offset);
      const bool same_frame = std::abs(step) <= kRounding;
      if (fit->certain) return same_frame || step > 0;
      if (same_frame && are_same(*before.frame, *after.frame, *fit)) return true;
    }
    return rules_out(before, -1, after, settled ? settled->frame : nullptr) ||
           rules_out(after, 1, before, nullptr);
  }

  // Only an exact splice begins between keyframes. The first format of chunks does not say after what.
  [[nodiscard]] bool follows_all() const {
    const Part& first = shot_.parts.front();
    const auto overlaps = [](const std::optional<Fit>& fit) { return fit && (fit->begin || fit->end); };
    return shot_.previous == 0 && first.position == 0 && !first.clip.keyframe &&
           std::ranges::none_of(std::views::values(fits_), overlaps);
  }

  // Whether the pictures show that the shot has this frame too.
  [[nodiscard]] bool is_shared(const Part& part) const {
    const std::optional<Fit>& fit = fits_.at(part.shot);
    return fit && fit->confirmed && find_frame(shot_.take, part.frame->dts + fit->offset).found;
  }

  [[nodiscard]] bool precedes_shared(const Part& part) const { return last_shared_ && &part < last_shared_; }

  // Whether its timestamp alone would put it on the wrong side of the shot, as after a step back.
  [[nodiscard]] bool is_misled(const Part& part, const Fit& fit) const {
    const auto [index, found] = find_frame(shot_.take, part.frame->dts + fit.offset);
    if (fit.confirmed || found) return false;
    return index == 0 ? begun_ : index == shot_.take.size() && precedes_shared(part);
  }

  // The older parts are in order among themselves.
  void place_by_order(const Part& part) {
    if (!precedes_shared(part)) place_shot_until(kept_);
    keep(part);
  }

  // Another encoder's version that outlasts the shot can be decoded only from one of its keyframes.
  void end_at_other_encoders_keyframe() {
    const EventTime end = born_of(shot_.parts.back());
    EventTime keyframe = EventTime::min();
    for (const Part& part : older_) {
      if (fits_[part.shot] || apart_.contains(part.shot)) continue;
      const bool outlasts = born_of(part) > end + kUsualSkew;
      const bool opens_shot = part.position == part.shot->parts.front().position;
      if (outlasts ? opens_shot : part.clip.keyframe) keyframe = born_of(part);
      if (outlasts) return end_at(keyframe);
    }
  }

  void end_at(EventTime time) {
    hidden_until_ = time;
    const auto is_beyond = [&](const Part& part) {
      return born_of(part) >= time && (part.frame == nullptr || part.position == part.frame->begin);
    };
    const auto beyond = std::ranges::find_if(shot_.parts, is_beyond);
    kept_ = time <= born_of(shot_.parts.front()) ? 0 : beyond - shot_.parts.begin();
  }

  void place_by_birth(const Part& part) {
    if (born_of(part) >= hidden_until_) place_shot_until(kept_);
    const bool hidden = born_of(shot_.parts.front()) <= born_of(part) && born_of(part) < hidden_until_;
    hidden ? note_guess(part) : keep(part);
  }

  void place_by_dts(const Part& part, const Fit& fit) {
    const auto [index, found] = find_frame(shot_.take, part.frame->dts + fit.offset);
    const bool before = !found && index == 0;
    const bool after = index == shot_.take.size();
    if (!found && !before && !after) {  // The shot's input lacked this frame.
      const auto next = std::ranges::lower_bound(shot_.parts, shot_.take[index].begin, {}, &Part::position);
      place_shot_until(next - shot_.parts.begin());
      return keep(part);
    }
    const Part head = slice(part, INT64_MIN, fit.begin.value_or(before ? INT64_MAX : INT64_MIN));
    keep(head);
    const Part rest = slice(part, fit.end.value_or(after ? INT64_MIN : INT64_MAX), INT64_MAX);
    if (rest.clip.size > 0) place_shot_until(kept_);
    keep(rest);
    const bool confirmed = found && are_same(shot_.take[index], *part.frame, fit);
    if (!confirmed && head.clip.size + rest.clip.size < part.clip.size) note_guess(part);
  }

  void note_guess(const Part& left_out) {
    const EventTime born = born_of(left_out);
    guess_ = guess_ ? Guess{std::min(guess_->from, born), std::max(guess_->to, born)} : Guess{born, born};
  }

  void place_shot_until(std::size_t end) {
    while (placed_ < std::min(end, kept_)) merged_.push_back(shot_.parts[placed_++]);
  }

  void keep(const Part& part) {
    if (part.clip.size > 0) merged_.push_back(part);
  }

  const Shot& shot_;
  const Recurring& recurring_;
  bool same_starts_;
  std::vector<Part> older_;
  bool begun_;  // The shot begins before the part that is being placed.
  const Part* last_shared_ = nullptr;
  std::set<const Shot*> apart_;
  std::map<const Shot*, std::optional<Fit>> fits_;  // Nothing for another encoder's.
  EventTime hidden_until_ = EventTime::max();       // Of the other encoders' parts.
  std::size_t kept_ = shot_.parts.size();           // Of the shot's.
  std::size_t placed_ = 0;
  std::vector<Part> merged_;
  std::optional<Guess> guess_;
};

}  // namespace

Part slice(Part part, std::int64_t begin, std::int64_t end) {
  const auto size = static_cast<std::int64_t>(part.clip.size);
  const std::int64_t skipped = std::clamp(begin, part.position, part.position + size) - part.position;
  part.clip.size = std::clamp(end, part.position + skipped, part.position + size) - part.position - skipped;
  part.clip.offset += skipped;
  part.clip.keyframe = part.clip.keyframe && skipped == 0;
  part.position += skipped;
  return part;
}

bool Reel::lay(const Shot& shot) {
  const Part& first = shot.parts.front();
  // What its origin had published itself, or has gone on from, is before it for certain. In an archive that
  // does not record splices, a run that began at a keyframe may only have heard of the segment that it names.
  const bool exact = shot.joint == Joint::kExact || (first.position == 0 && !first.clip.keyframe);
  const bool goes_on = exact || shot.joint == Joint::kLoose || shot.joint == Joint::kFollowsEnd;
  const auto settled = std::ranges::find_if(std::views::reverse(parts_), [&](const Part& part) {
    return part.shot->term == shot.term || (goes_on && part.clip.segment == shot.previous) ||
           born_of(part) < born_of(first) - 2 * kMostSkew;
  });
  const std::optional<Part> before = settled == parts_.rend() ? std::nullopt : std::optional{*settled};
  std::vector<Part> older{settled.base(), parts_.end()};
  const std::size_t place = parts_.size() - older.size();
  // The next packet of its own input need not be the encoder's next, and another version may have the rest.
  const bool follows = exact && before && before->clip.segment == shot.previous;
  const bool anchored = follows && !has_between(*before, older, first);
  Overlay overlay{shot, std::move(older), anchored, recurring_, same_starts_};
  parts_.resize(place);
  std::ranges::copy(overlay.merge(), std::back_inserter(parts_));

  if (overlay.guess()) guesses_.push_back(*overlay.guess());
  std::ranges::copy(overlay.unproved(before ? &*before : nullptr), std::back_inserter(guesses_));
  if (shot.joint == Joint::kByClock) guesses_.push_back(between(first, first));
  return overlay.joined();
}

}  // namespace mixcast
