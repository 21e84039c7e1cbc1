#include "origin/join/scenes.h"

namespace mixcast::joiner {
namespace {

const Piece& piece_of(const Strip& strip, std::int64_t dts) {
  return strip.take->piece_at(strip.shot[find_picture(strip.shot, dts).index].video_begin);
}

// Such a strip's server had input before it, which is not here.
bool begins_with_splice(const Strip& strip) {
  const Log& log = *strip.take->pieces.front().log;
  return log.joint == Joint::kExact && strip.shot.data() <= strip.take->pictures.data() + 1;
}

bool is_doubtful_replay(const Tie& tie, const Strip& one, const Strip& other, std::span<const Tie> all) {
  return tie.may_be_replay && one.take->named && other.take->named &&
         !begins_with_splice(tie.skew > 0s ? other : one) && !is_borne_out(tie, all);
}

// A standby moves its timestamps only on proof, and to the published stream's.
std::optional<Tie> carried_over(std::optional<Tie> proved, const Strip& next) {
  if (proved && next.shot.front().realigned) proved->offset = 0;
  return proved;
}

}  // namespace

Scenes::Scenes(const Takes& takes) : takes_(takes) {
  for (const Take& take : takes.all()) {
    const Shot all = take.pictures;
    const std::size_t shared = take.parent.take != nullptr ? 1 : 0;  // That one has its parent's timestamp.
    if (shared > 0) add_strip(take, all.first(shared));
    for (const Shot shot : shots_of(all.subspan(shared))) add_strip(take, shot);
    share_timestamps_ = share_timestamps_ && !take.remuxed;
  }
  std::vector<Link> links;
  link_by_content(links);
  link_by_splices(links);
  std::ranges::stable_sort(links, {}, [](const Link& link) { return std::pair{link.ground, link.skew}; });
  for (const Link& link : links) unite(link);
  for (const std::vector<Strip*>& strips : members_) moments_.push_back(moments_of(strips));
}

void Scenes::add_strip(const Take& take, Shot shot) {
  const std::size_t index = strips_.size();
  strips_.push_back({&take, shot, longest_step(shot), index, 0, index});
  members_.push_back({&strips_.back()});
  strips_by_end_[shot.data() + shot.size()] = &strips_.back();
}

Scenes::TiesByTakes Scenes::find_ties() {
  std::vector<const Strip*> strips;
  for (const Strip& strip : strips_) strips.push_back(&strip);
  std::ranges::stable_sort(strips, {}, [](const Strip* strip) { return strip->shot.front().born; });
  TiesByTakes by_takes;
  for (auto early = strips.begin(); early != strips.end(); ++early) {
    const Duration end = (*early)->shot.back().born + kMostSkew;
    for (auto late = early + 1; late != strips.end() && (*late)->shot.front().born <= end; ++late) {
      const auto [one, other] = std::ranges::minmax(*early, *late, {}, &Strip::scene);
      if (one->take == other->take) continue;
      Ties& ties = by_takes[{one->take->pieces.front().log, other->take->pieces.front().log}];
      const auto tie = find_tie(one->side(), other->side(), carried_over(ties.proved, **late));
      const bool ruled_out = tie && is_ruled_out(*one, *other, *tie);
      if (ruled_out) note_repeat(*other, *tie);
      if (!tie || ruled_out) continue;
      if (tie->proved) ties.proved = tie;
      ties.all.push_back(*tie);
      ties.strips.emplace_back(one, other);
    }
  }
  return by_takes;
}

void Scenes::link_by_content(std::vector<Link>& links) {
  const TiesByTakes by_takes = find_ties();
  std::map<const Strip*, std::set<bool>> showings;  // Whether each that it may replay is an earlier one.
  std::vector<Tie> all;
  for (const auto& [takes, ties] : by_takes) {
    all.insert(all.end(), ties.all.begin(), ties.all.end());
    for (std::size_t i = 0; i < ties.all.size(); ++i) {
      if (ties.all[i].may_be_replay) showings[ties.strips[i].second].insert(ties.all[i].skew > 0s);
    }
  }
  for (const auto& [takes, ties] : by_takes) {
    for (std::size_t i = 0; const auto& [one, other] : ties.strips) {
      const Tie& tie = ties.all[i++];
      // Between two showings of the same clip, it is a third. A lone origin's own input is never late.
      const bool is_lone = other->take->pieces.front().log->is_lone_spare();
      if (is_other_round(tie, ties.all, is_lone || showings[other].size() == 2)) continue;
      // Before format 4, a server compared its input with what was published, and then deleted nearly all
      // that would prove the tie. But that comparison could not tell the rounds of a loop apart.
      const bool was_compared = !one->take->named || !other->take->named;
      const bool holds =
          tie.proved || (was_compared && (tie.unique || (tie.equal_timestamps && !tie.recurs)));
      skew_ = std::max(skew_, std::min(std::chrono::abs(tie.skew), kMostSkew));
      if (is_doubtful_replay(tie, *one, *other, all)) doubt(*other, tie);
      links.push_back({holds ? Link::Ground::kContent : Link::Ground::kLikeness, std::chrono::abs(tie.skew),
                       one, other, tie.offset});
    }
  }
}

// A successor had the proof in its memory when it recorded an exact splice.
void Scenes::link_by_splices(std::vector<Link>& links) {
  for (const Log& run : takes_.runs()) {
    const Spot start = takes_.start_of(run);
    const Spot fork = takes_.end_of(run.previous);
    if (start.take == nullptr || fork.take == nullptr || start.take == fork.take) continue;
    const Shot theirs = fork.take->pictures;
    const Shot ours = start.take->pictures;
    const std::size_t i = fork.take->pictures_before(fork.position);
    const std::size_t j = start.take->pictures_before(start.position);
    const auto link = [&](const Picture& one, const Picture& other) {
      links.push_back({Link::Ground::kSplice, 0s, &strip_of(one), &strip_of(other), other.dts - one.dts});
    };
    if (i > 0 && j > 0 && (is_spliced_exactly(run) || start.take->parent == fork))
      link(theirs[i - 1], ours[j - 1]);
    if (!is_spliced_exactly(run) || i == 0 || j == ours.size()) continue;
    if (ticks_between(theirs[i - 1].dts, ours[j].dts) < 0) share_timestamps_ = false;
    if (i < theirs.size() && theirs[i].opening == ours[j].opening &&
        theirs[i].dts - theirs[i - 1].dts <= strip_of(theirs[i]).longest_step &&
        (!share_timestamps_ || !offset_on_one_clock(strip_of(theirs[i]).shot, strip_of(ours[j]).shot)))
      link(theirs[i], ours[j]);
  }
}

// What was published in turn is no second version, however alike it is.
bool Scenes::is_ruled_out(const Strip& one, const Strip& other, const Tie& tie) const {
  const Piece first = piece_of(one, tie.first_dts);
  const Piece second = piece_of(other, tie.first_dts + tie.offset);
  // A lone origin may have published its spare later. Before format 4, only the pictures can tell.
  if (first.log->published() && second.log->is_lone_spare() && !other.take->named)
    return takes_.precedes(first, second) || ticks_between(0, tie.offset) != 0;
  return takes_.precedes(first, second) || takes_.precedes(second, first);
}

bool Scenes::were_published_in_turn(const Strip& one, const Strip& other, std::int64_t offset) const {
  const std::int64_t dts = std::max(one.shot.front().dts, other.shot.front().dts - offset);
  const Piece& first = piece_of(one, dts);
  const Piece& second = piece_of(other, dts + offset);
  const auto is_shared = [](const Strip& strip) { return strip.shot.front().begin < strip.take->begin(); };
  return first.log->published() && second.log->published() && !is_shared(one) && !is_shared(other) &&
         (takes_.precedes(first, second) || takes_.precedes(second, first));
}

void Scenes::note_repeat(const Strip& later, const Tie& tie) {
  const Piece& piece = piece_of(later, tie.first_dts + tie.offset);
  if (tie.unique && !tie.may_be_replay && later.take->named && piece.log->joint == Joint::kLoose)
    doubt(later, tie);
}

void Scenes::doubt(const Strip& second, const Tie& tie) {
  const EventTime born = piece_of(second, tie.first_dts + tie.offset).clip.born;
  guesses_.push_back({born, born});
}

// A link is ignored if a stronger one has placed the two, or if it would give a take one moment twice.
void Scenes::unite(const Link& link) {
  const Strip one = *link.one;
  const Strip other = *link.other;
  if (one.scene == other.scene) return;
  const std::int64_t shift = one.shift - link.offset - other.shift;
  for (const Strip* a : members_[one.scene]) {
    for (const Strip* b : members_[other.scene]) {
      const std::int64_t offset = a->shift - b->shift - shift;
      const bool is_before = a->shot.back().dts + offset < b->shot.front().dts;
      const bool is_after = a->shot.front().dts + offset > b->shot.back().dts;
      const bool keeps_order = a->shot.data() < b->shot.data() ? is_before : is_after;
      if (a->take == b->take ? !keeps_order : contradict(a->shot, b->shot, offset)) return;
      if (!is_before && !is_after && were_published_in_turn(*a, *b, offset)) return;
    }
  }
  const bool proved = link.ground != Link::Ground::kLikeness;
  if (proved && ticks_between(0, link.offset) != 0) share_timestamps_ = false;
  for (Strip* strip : std::exchange(members_[other.scene], {})) {
    strip->scene = one.scene;
    strip->shift += shift;
    if (proved && strip->proof == other.proof) strip->proof = one.proof;
    members_[one.scene].push_back(strip);
  }
}

}  // namespace mixcast::joiner
