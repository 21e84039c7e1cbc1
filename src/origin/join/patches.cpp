#include "origin/join/patches.h"

#include <set>

#include "origin/join/clip.h"
#include "origin/join/pictures.h"

namespace mixcast::joiner {
namespace {

using Unit = SideUnits::Unit;
using Units = std::span<const Unit>;

constexpr std::int64_t kSlack = 2 * kRounding;
constexpr std::ptrdiff_t kNeighbors = 4;

std::int64_t usual_step(Units units) {
  std::vector<std::int64_t> steps;
  for (std::size_t i = 1; i < units.size(); ++i)
    steps.push_back(ticks_between(units[i - 1].time, units[i].time));
  std::ranges::sort(steps);
  return steps.empty() ? 0 : steps[(steps.size() - 1) * 9 / 10];
}

bool is_before(const Unit& one, const Unit& other) { return ticks_between(one.time, other.time) > kSlack; }

class Comparison {
 public:
  Comparison(const TrackView& ours, const TrackView& theirs)
      : ours_(ours), theirs_(theirs), step_(usual_step(theirs.track.units)) {
    for (const Unit& unit : ours.track.units) find_twins(unit);
  }

  [[nodiscard]] std::vector<const Unit*> strays() const {
    std::vector<const Unit*> found;
    std::map<std::pair<std::int64_t, std::int64_t>, const Unit*> latest;  // By the shots of both.
    for (const auto& [unit, twin] : twins_) {
      const auto shot = ours_.stream.shot_of(*unit);
      const auto other_shot = theirs_.stream.shot_of(*twin);
      if (!shot || !other_shot) continue;
      const Unit*& reached = latest[{*shot, *other_shot}];
      if (reached == nullptr || is_before(*reached, *twin)) {
        reached = twin;
      } else if (twin <= reached) {
        found.push_back(unit);
      }
    }
    for (const Unit& unit : ours_.track.units) {
      if (is_torn(unit)) found.push_back(&unit);
      for (const Unit& each : misdated_up_to(unit)) found.push_back(&each);
    }
    std::ranges::sort(found);
    return found;
  }

  [[nodiscard]] Patch between(const Unit* last, const Unit* next) const {
    const Unit* from = only_twin(last);
    const Unit* to = only_twin(next);
    Patch patch{last, next};
    if (next != nullptr && !next->begins_pes()) return patch;
    if (from != nullptr) patch.after_last = {run_after(from), last->dts - from->dts};
    if (to != nullptr) patch.before_next = {run_before(to), next->dts - to->dts};
    Units& after = patch.after_last.units;
    Units& before = patch.before_next.units;
    if (from != nullptr && to != nullptr) {
      if (to <= from) return {last, next};
      if (!after.empty() && before.data() == after.data()) before = {};
    } else {
      after = fitting_after(after, last, next);
      before = fitting_before(before, last, next);
    }
    if (next != nullptr && has_been_moved(after, *next)) after = {};
    if (ours_.track.is_video) before = {std::ranges::find(before, true, &Unit::keyframe), before.end()};
    return patch;
  }

 private:
  // Silence, or a file that is sent again, may have the same timestamps in another connection.
  void find_twins(const Unit& unit) {
    std::vector<const Unit*> found;
    for (const Unit& each : theirs_.track.units) {
      if (std::abs(ticks_between(unit.time, each.time)) <= kSlack && each.bytes == unit.bytes)
        found.push_back(&each);
    }
    shared_.insert(found.begin(), found.end());
    if (found.size() != 1) return;
    const Unit* twin = found.front();
    const Units near{twin - std::min(kNeighbors, twin - begin()), twin + std::min(kNeighbors, end() - twin)};
    if (std::ranges::count(near, unit.bytes, &Unit::bytes) == 1) twins_[&unit] = twin;
  }

  // A loss of 16 packets leaves no mark. But the unit before is the same, so this is no other encoder's.
  [[nodiscard]] bool is_torn(const Unit& unit) const {
    const Unit* before = &unit != ours_.track.units.data() ? only_twin(&unit - 1) : nullptr;
    if (before == nullptr || before + 1 == end() || twins_.contains(&unit)) return false;
    const Unit& whole = before[1];
    if (whole.damaged || whole.bytes == unit.bytes || std::abs(ticks_between(unit.time, whole.time)) > kSlack)
      return false;
    const auto precedes_gap = [&](const Unit& each, Units all) {
      return &each == &all.back() || !goes_on(each, (&each)[1]);
    };
    const auto [own_rest, other_rest] = std::ranges::mismatch(unit.bytes, whole.bytes);
    const bool is_cut_short = own_rest == unit.bytes.end() && (unit.overruns || !whole.overruns);
    const bool has_anothers_end = other_rest == whole.bytes.end() && unit.overruns && !whole.overruns;
    return unit.damaged || (precedes_gap(unit, ours_.track.units) &&
                            (!precedes_gap(whole, theirs_.track.units) || is_cut_short || has_anothers_end));
  }

  // After such a loss, the end of a later PES packet passes for that of an earlier one, and gets its time.
  [[nodiscard]] Units misdated_up_to(const Unit& last) const {
    const bool ends_pes = &last == &ours_.track.units.back() || (&last)[1].begins_pes();
    if (!ends_pes || last.stamped || twins_.contains(&last) ||
        std::ranges::count(theirs_.track.units, last.bytes, &Unit::bytes) != 1)
      return {};
    const Unit* twin = std::ranges::find(begin(), end(), last.bytes, &Unit::bytes);
    if (ticks_between(last.time, twin->time) <= kMostJitter) return {};
    // A loop would agree all the way back.
    for (const Unit* each = &last; !each->stamped && each != ours_.track.units.data(); --each, --twin) {
      if (twin == begin() || !goes_on(twin[-1], *twin)) break;
      if (each[-1].bytes != twin[-1].bytes) return {each, &last + 1};
    }
    return {};
  }

  // Whether that is such an end of a PES packet, which the export now has from `next` on.
  [[nodiscard]] bool has_been_moved(Units run, const Unit& next) const {
    constexpr std::ptrdiff_t kMostFramesInPes = 32;
    const Units coming{&next, &next + std::min(kMostFramesInPes, &ours_.track.units.back() + 1 - &next)};
    return !run.empty() && std::ranges::none_of(run, &Unit::stamped) &&
           std::ranges::count(coming, run.back().bytes, &Unit::bytes) > 0;
  }

  [[nodiscard]] const Unit* only_twin(const Unit* unit) const {
    const auto found = twins_.find(unit);
    return found != twins_.end() && shared_.count(found->second) == 1 ? found->second : nullptr;
  }

  [[nodiscard]] bool goes_on(const Unit& one, const Unit& next) const {
    const std::int64_t step = ticks_between(one.time, next.time);
    return step > 0 && step <= std::min(step_ * 3 / 2, kLongestFrame);
  }
  [[nodiscard]] bool is_new(const Unit* unit) const { return !unit->damaged && !shared_.contains(unit); }
  [[nodiscard]] const Unit* begin() const { return theirs_.track.units.data(); }
  [[nodiscard]] const Unit* end() const { return begin() + theirs_.track.units.size(); }

  [[nodiscard]] Units run_after(const Unit* twin) const {
    const Unit* last = twin;
    while (last + 1 != end() && is_new(last + 1) && goes_on(*last, last[1])) ++last;
    return {twin + 1, last + 1};
  }

  [[nodiscard]] Units run_before(const Unit* twin) const {
    const Unit* first = twin;
    while (first != begin() && is_new(first - 1) && goes_on(first[-1], *first)) --first;
    return {first, twin};
  }

  // Where timestamps begin anew, they cannot tell.
  [[nodiscard]] static bool has_room(Units run, const Unit& last, const Unit& next) {
    const auto ends_by = [&](const Unit& one, const Unit& other) {
      return ticks_between(one.time, other.time) > std::max(kSlack, one.duration * 3 / 4);
    };
    return is_before(next, last) || (ends_by(last, run.front()) && ends_by(run.back(), next));
  }

  // A run that only one end ties to the export must reach a gap of its own take with the other.
  [[nodiscard]] Units fitting_after(Units run, const Unit* last, const Unit* next) const {
    if (run.empty() || (&run.back() + 1 == end() && !has_end(theirs_, run.back()))) return {};
    if (next == nullptr) return has_end(ours_, *last) ? run : Units{};
    run = {run.begin(), std::ranges::find(run, next->bytes, &Unit::bytes)};
    return !run.empty() && has_room(run, *last, *next) ? run : Units{};
  }

  [[nodiscard]] Units fitting_before(Units run, const Unit* last, const Unit* next) const {
    if (run.empty() || (run.data() == begin() && !has_beginning(theirs_, run.front()))) return {};
    if (last == nullptr) {
      // Nothing is added before the export's first picture.
      const bool is_early =
          ours_.has_beginning && next->picture < kQuietPictures &&
          ticks_between(ours_.stream.first_picture_time().value_or(next->time), run[0].time) < 0;
      return has_beginning(ours_, *next) && !is_early ? run : Units{};
    }
    run = {std::ranges::find(run.rbegin(), run.rend(), last->bytes, &Unit::bytes).base(), run.end()};
    return !run.empty() && has_room(run, *last, *next) ? run : Units{};
  }

  // A track that has nothing beside so many pictures has stopped.
  static constexpr auto kQuietPictures = static_cast<std::int64_t>(kPicturesAroundSeam * 3 / 4);

  static bool has_beginning(const TrackView& view, const Unit& first) {
    return view.has_beginning || first.picture >= kQuietPictures;
  }
  static bool has_end(const TrackView& view, const Unit& last) {
    return view.has_end || view.stream.pictures() - last.picture >= kQuietPictures;
  }

  const TrackView& ours_;
  const TrackView& theirs_;
  std::int64_t step_;
  std::map<const Unit*, const Unit*> twins_;  // Of the export's units, where there is no doubt.
  std::multiset<const Unit*> shared_;         // All that the export may have.
};

}  // namespace

std::vector<const Unit*> find_strays(const TrackView& exported, const TrackView& parallel) {
  return Comparison{exported, parallel}.strays();
}

std::vector<Patch> find_patches(const TrackView& exported, const TrackView& parallel) {
  Comparison comparison{exported, parallel};
  const Units units = exported.track.units;
  std::vector<Patch> patches;
  for (std::size_t i = 0; i <= units.size(); ++i) {
    const Patch patch =
        comparison.between(i > 0 ? &units[i - 1] : nullptr, i < units.size() ? &units[i] : nullptr);
    if (!patch.after_last.units.empty() || !patch.before_next.units.empty()) patches.push_back(patch);
  }
  return patches;
}

}  // namespace mixcast::joiner
