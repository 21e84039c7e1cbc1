#include "origin/export/reel.h"

namespace mixcast {
namespace {

// A muxer interleaves the rungs, so a break in all of them does not cut each at the same picture.
constexpr Duration kFewFrames = 250ms;
constexpr Duration kTranscodersStart = 2s + kFewFrames;
// An End may come between the writes of two variants' playlists.
constexpr Duration kLongestSegment = 10s + kFewFrames;
constexpr std::ptrdiff_t kNeighbors = 16;

struct Shown {
  std::int64_t time = 0;
  const PictureGroup* group = nullptr;
};

// By how much its rungs may differ where they begin or end.
Duration unevenness_of(const Lineup& lineup, bool at_last_end) {
  if (lineup.is_transcoded) return kTranscodersStart;
  return lineup.is_received && at_last_end ? kLongestSegment : kFewFrames;
}

// How long a picture lasts around that one. It is one of the longer steps, since a rung with fewer frames a
// second than its source takes them unevenly.
std::int64_t step_around(std::span<const Shown> shown, std::ptrdiff_t at) {
  std::vector<std::int64_t> steps{0};
  for (auto i = std::max<std::ptrdiff_t>(at - kNeighbors, 1);
       i < std::min(at + kNeighbors, std::ssize(shown)); ++i) {
    if (i != at) steps.push_back(shown[i].time - shown[i - 1].time);
  }
  std::ranges::sort(steps, std::greater{});
  return steps[steps.size() / 10];
}

// Whether a rung, whose pictures last `step`, has none for that time. `next` is its first that is not
// earlier.
bool is_in_gap(std::span<const Shown> own, std::ptrdiff_t next, std::int64_t step, std::int64_t time) {
  const bool is_last = next == std::ssize(own);
  if (!is_last && own[next].time == time) return false;
  if (next == 0) return true;
  const std::int64_t before = own[next - 1].time;
  return 10 * (time - before) > 9 * step && (is_last || 2 * (own[next].time - before) > 3 * step);
}

// A pause in all rungs is no rung's lack, so one picture that lasts longer than `step` and than the others
// counts only like them. Several are slides.
Duration length_of(std::span<const Shown> shown, std::optional<std::int64_t> end, std::int64_t step) {
  const std::int64_t usual = step > 0 ? step : kTsTicksPerSecond;
  std::vector<std::int64_t> lengths;
  for (std::size_t i = 0; i < shown.size(); ++i)
    lengths.push_back((i + 1 < shown.size() ? shown[i + 1].time : end.value_or(shown[i].time + usual)) -
                      shown[i].time);
  std::ranges::sort(lengths, std::greater{});
  const std::int64_t longest = std::max(usual, lengths.size() > 1 ? lengths[1] : 0);
  std::int64_t ticks = 0;
  for (const std::int64_t length : lengths) ticks += std::min(length, longest);
  return Duration{1s} * ticks / kTsTicksPerSecond;
}

// Any encoder may begin one rung later than the others. This is how long those ran in the same part before
// that rung's picture `next`, if it is its first there.
Duration late_start(std::span<const Shown> own, std::ptrdiff_t next, std::span<const Shown> others,
                    std::int64_t step) {
  if (next == std::ssize(own)) return {};
  const auto shares_part = [&](const Shown& each) { return each.group->part == own[next].group->part; };
  if (next > 0 && shares_part(own[next - 1])) return {};
  return length_of({std::ranges::find_if(others, shares_part), others.end()}, own[next].time, step);
}

}  // namespace

Reel::Reel(std::span<const PictureGroup> groups, const Lineups& lineups,
           const std::function<bool(const Lineups::Role&)>& is_own)
    : groups_(groups), lineups_(lineups) {
  for (std::size_t group = 0; group < groups.size(); ++group) {
    if (is_own(lineups.roles[group]) && decodes(group)) chosen_.insert(group);
  }
}

// An export begins at a keyframe, even in a codec whose keyframes do not show.
bool Reel::decodes(std::size_t group) const {
  const std::optional<std::size_t>& previous = groups_[group].previous;
  return groups_[group].has_keyframe || (previous && chosen_.contains(*previous)) ||
         lineups_.all[lineups_.roles[group].lineup].rungs.size() == 1;
}

std::vector<Reel::Lack> Reel::lacks() const {
  std::vector<Shown> own;
  for (const std::size_t group : chosen_) {
    for (const std::int64_t time : groups_[group].times) own.push_back({time, &groups_[group]});
  }
  std::ranges::sort(own, {}, &Shown::time);
  // By the own picture that follows them.
  std::map<std::ptrdiff_t, std::vector<Shown>> others;
  std::vector<std::int64_t> steps;
  for (std::ptrdiff_t next = 0; next <= std::ssize(own); ++next) steps.push_back(step_around(own, next));
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (!lineups_.roles[group].place || chosen_.contains(group)) continue;
    for (const std::int64_t time : groups_[group].times) {
      const std::ptrdiff_t next = std::ranges::lower_bound(own, time, {}, &Shown::time) - own.begin();
      if (is_in_gap(own, next, steps[next], time) && !is_covered(time, time))
        others[next].push_back({time, &groups_[group]});
    }
  }
  std::vector<Lack> lacks;
  for (auto& [next, shown] : others) {
    std::ranges::sort(shown, {}, &Shown::time);
    const bool is_last = next == std::ssize(own);
    const Duration length =
        length_of(shown, is_last ? std::nullopt : std::optional{own[next].time}, steps[next]);
    const bool at_edge = next == 0 || is_last || own[next - 1].group->part != own[next].group->part;
    const Lineup& lineup = lineups_.all[lineups_.roles[shown[0].group - groups_.data()].lineup];
    const Duration frame = Duration{1s} * steps[next] / kTsTicksPerSecond;
    const Duration allowed = at_edge ? std::max(frame, unevenness_of(lineup, is_last)) : kFewFrames;
    const Duration delay = late_start(own, next, shown, steps[next]);
    const bool is_hole = length - delay > allowed || delay > std::max(allowed, kTranscodersStart);
    lacks.push_back({shown[0].group->born, length, is_hole});
  }
  return lacks;
}

void Reel::cover(std::int64_t from, std::int64_t until) {
  covered_[until] = from;
  std::erase_if(chosen_, [&](std::size_t group) {
    return from <= groups_[group].times.back() && groups_[group].begins() < until;
  });
}

bool Reel::is_covered(std::int64_t first, std::int64_t last) const {
  const auto next = covered_.upper_bound(first);
  return next != covered_.end() && next->second <= last;
}

void Reel::add_stand_ins(std::size_t place, Where where) {
  // A file declares the size of its first picture.
  const std::vector<Lack> all = lacks();
  const std::int64_t first = chosen_.empty() ? INT64_MIN : groups_[*chosen_.begin()].times.front();
  const bool opens_with_own = where == Where::kBehindOpening && !all.empty() && !all.front().is_hole;
  const auto is_wanted = [&](const PictureGroup& group) {
    return !opens_with_own || group.times.front() >= first;
  };
  std::multimap<std::size_t, std::size_t> by_preference;
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (const auto other = lineups_.roles[group].place; other && !chosen_.contains(group))
      by_preference.emplace(*other >= place ? *other : SIZE_MAX - *other, group);
  }
  for (const auto& [preference, group] : by_preference) {
    if (is_wanted(groups_[group]) && decodes(group) && has_room_for(group)) chosen_.insert(group);
  }
}

std::set<std::size_t> Reel::earlier_opening() const {
  std::set<std::size_t> opening;
  if (chosen_.empty() || is_covered(INT64_MIN, groups_[*chosen_.begin()].begins())) return opening;
  const auto start_of = [&](std::size_t group) {
    return std::pair{groups_[group].begins(), lineups_.roles[group].place};
  };
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (!lineups_.roles[group].place || chosen_.contains(group) ||
        groups_[group].times.front() >= start_of(*chosen_.begin()).first)
      continue;
    if (opening.contains(groups_[group].previous.value_or(SIZE_MAX))) {
      opening.insert(group);
    } else if (groups_[group].has_keyframe &&
               (opening.empty() || start_of(group) < start_of(*opening.begin()))) {
      opening = {group};
    }
  }
  // Rungs may round the timestamp of one picture differently.
  constexpr std::int64_t kRounding = kTsTicksPerSecond / 200;
  const bool is_earlier =
      !opening.empty() && start_of(*opening.begin()).first + kRounding < start_of(*chosen_.begin()).first;
  return is_earlier ? opening : std::set<std::size_t>{};
}

bool Reel::has_room_for(std::size_t group) const {
  const auto precedes = [&](std::size_t one, std::size_t other) {
    return groups_[one].last_unit < groups_[other].first_unit &&
           groups_[one].times.back() < groups_[other].times.front();
  };
  const auto next = chosen_.lower_bound(group);
  return !is_covered(groups_[group].times.front(), groups_[group].times.back()) &&
         (next == chosen_.end() || precedes(group, *next)) &&
         (next == chosen_.begin() || precedes(*std::prev(next), group));
}

}  // namespace mixcast
