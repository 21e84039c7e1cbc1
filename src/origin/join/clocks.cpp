#include "origin/join/clocks.h"

#include <ranges>
#include <set>
#include <unordered_map>

#include "media/skew.h"

namespace mixcast::joiner {
namespace {

// A lone run's first number may be that of a time so long before it was given.
constexpr Duration kMostBackdating = 2s;

class RunClocks {
 public:
  explicit RunClocks(Duration longest_break) : longest_break_(longest_break) {}

  // How much later the run has dated a picture that `other` has once, beyond the segment that the run
  // follows.
  Duration lateness(const Log& run, const Log& other) {
    if (run.pictures.empty() || other.pictures.empty()) return 0s;
    if (leaps(run, other)) doubt(other.pictures.back(), run.pictures.front());
    const auto fork = std::ranges::upper_bound(other.clips, run.previous, {}, &Clip::segment);
    if (run.previous == 0 || fork == other.clips.end()) return 0s;
    std::unordered_map<std::uint64_t, const Picture*> theirs;  // Null for a picture that recurs.
    for (const Picture& picture : other.pictures) {
      if (!theirs.emplace(picture.digest, &picture).second) theirs[picture.digest] = nullptr;
    }
    for (const Picture& picture : run.pictures) {
      const Picture* twin = theirs[picture.digest];
      if (twin == nullptr || twin->audio != picture.audio) continue;
      // What goes back before the fork is the same video shown again.
      const bool is_beyond = twin->born >= fork->born.time_since_epoch();
      if (run.joint == Joint::kExact && !is_beyond) continue;
      const bool is_same = run.joint == Joint::kExact ||
                           (is_beyond && is_same_showing(run, picture, other, *twin, fork->born));
      return is_same ? picture.born - twin->born : 0s;
    }
    return 0s;
  }

  [[nodiscard]] const ClockDoubts& doubts() const { return doubts_; }

 private:
  // Nobody shows a video again while it runs, nor soon from its middle. Its beginning may come at any time.
  bool is_same_showing(const Log& run, const Picture& picture, const Log& other, const Picture& twin,
                       EventTime fork) {
    const Duration error = std::chrono::abs(picture.born - twin.born);
    if (error <= kMostSkew) return true;
    const bool is_at_once = run.clips.front().born < other.clips.back().born &&
                            run.clips.back().born.time_since_epoch() > twin.born;
    const bool ran_at_fork = std::ranges::any_of(shots_of(other.pictures), [&](Shot shot) {
      return shot.front().born < fork.time_since_epoch() && &twin <= &shot.back();
    });
    const bool is_soon = error < longest_break_;
    if (is_soon && (is_at_once || ran_at_fork)) return true;
    if (is_soon || (ran_at_fork && picture.born < run.pictures.front().born + kMostSkew)) {
      doubt(twin, picture);
    } else if (picture.born < run.pictures.front().born + kMostSkew) {
      doubts_.repeats.push_back({EventTime{picture.born}, 0, EventTime{twin.born}});
    }
    return false;
  }

  // Whether the run's timestamps go on from the other's, though the births say that an event lies between.
  [[nodiscard]] bool leaps(const Log& run, const Log& other) const {
    const Picture& last = other.pictures.back();
    const Picture& next = run.pictures.front();
    const Duration step = duration_of(ticks_between(last.dts, next.dts));
    return run.joint == Joint::kLoose && run.previous == other.clips.back().segment && step > 0s &&
           step <= kMostSkew && next.born - last.born > longest_break_;
  }

  // Other events may lie between the two.
  void doubt(const Picture& one, const Picture& other) {
    for (const Duration born : {one.born, other.born})
      doubts_.guesses.push_back({EventTime{born}, EventTime{born}});
  }

  Duration longest_break_;
  ClockDoubts doubts_;
};

// One for each standby's take that has published pictures, and none of them at the time of their publication.
std::vector<Repeat> repeats_in_spares(std::span<const Log> logs) {
  std::unordered_map<std::uint64_t, std::vector<Duration>> published;  // Births by digest.
  std::set<TakeId> on_time;
  std::map<TakeId, Repeat> found;
  for (const Log& log : logs) {
    const TakeId take = log.source.take;
    if (!log.source || log.published() || log.is_lone_spare()) on_time.insert(take);
    for (const Picture& picture : log.pictures) {
      if (log.published() && picture.digest != 0) published[picture.digest].push_back(picture.born);
      const auto twins = on_time.contains(take) ? published.end() : published.find(picture.digest);
      if (twins == published.end()) continue;
      const Duration error = std::chrono::abs(twins->second.front() - picture.born);
      // A picture that recurs proves no error.
      if (error <= kMostSkew || twins->second.size() > 1) on_time.insert(take);
      found.try_emplace(take, Repeat{EventTime{picture.born}, log.stretch, EventTime{twins->second.front()}});
    }
  }
  for (const TakeId take : on_time) found.erase(take);
  const auto repeats = std::views::values(found);
  return {repeats.begin(), repeats.end()};
}

// How much later the spare has that picture, where it has it most nearly then.
std::optional<Duration> lateness_of(const Log& spare, const Picture& published) {
  std::optional<Duration> least;
  for (const Picture& picture : spare.pictures) {
    if (ticks_between(picture.dts, published.dts) != 0 || picture.opening != published.opening) continue;
    const Duration error = picture.born - published.born;
    if (!least || std::chrono::abs(error) < std::chrono::abs(*least)) least = error;
  }
  return least;
}

// For a spare that names no take. If its lone origin went on to publish some of it, that run ends or begins
// with one of its pictures.
Duration lateness_of(const Log& spare, const Log& run) {
  if (run.pictures.empty()) return 0s;
  const Picture& end = run.pictures.back();
  const auto at_end = lateness_of(spare, end);
  const auto error = at_end ? at_end : lateness_of(spare, run.pictures.front());
  if (!error) return 0s;
  // An origin that had numbers dated what it kept like what it published, and removed what it had published.
  // So the run is another showing if the error would go on after that, or if it has all of the spare.
  const EventTime numbered = run.numbered + kMostBackdating;
  const auto errs_later = [&](const Clip& clip) {
    const Duration since = clip.born - *error - numbered;
    return since > 0s && since < -*error / 2;  // What was dated rightly seems later still.
  };
  const Picture& last = spare.pictures.back();
  const bool has_all =
      ticks_between(last.dts, end.dts) == 0 && last.born - end.born == *error && *error < -30min;
  const bool is_other = at_end && (has_all || run.clips.back().born > numbered);
  return is_other || std::ranges::any_of(spare.clips, errs_later) ? 0s : *error;
}

}  // namespace

ClockDoubts put_on_one_clock(std::span<Log> logs, Duration longest_break) {
  RunClocks clocks{longest_break};
  const std::span<Log> runs{logs.begin(), std::ranges::find_if_not(logs, &Log::published)};
  for (Log& run : runs) {
    Duration error{};
    for (const Log* other = runs.data(); other != &run && std::chrono::abs(error) <= kMostSkew; ++other)
      error = clocks.lateness(run, *other);
    if (std::chrono::abs(error) <= kMostSkew) continue;
    for (Log& log : logs) {
      if (&log != &run && (log.published() || !log.source || log.source.take != run.source.take)) continue;
      for (Clip& clip : log.clips) clip.born -= error;
      for (Picture& picture : log.pictures) picture.born -= error;
    }
  }
  for (Log& spare : logs.subspan(runs.size())) {
    const auto next = std::ranges::upper_bound(runs, spare.previous, {},
                                               [](const Log& run) { return run.clips.back().segment; });
    if (!spare.is_lone_spare() || spare.source || next == runs.end()) continue;
    const Duration error = lateness_of(spare, *next);
    for (Picture& picture : spare.pictures) picture.born -= error;
  }
  ClockDoubts doubts = clocks.doubts();
  std::ranges::copy(repeats_in_spares(logs), std::back_inserter(doubts.repeats));
  return doubts;
}

}  // namespace mixcast::joiner
