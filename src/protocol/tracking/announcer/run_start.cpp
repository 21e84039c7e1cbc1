#include "protocol/tracking/announcer/run_start.h"

#include <algorithm>

#include "base/segment.h"

namespace mixcast::tracking {
namespace {

constexpr Duration kAgreement = 2s;
// A reading this little behind what is proved is only imprecise.
constexpr Duration kImprecision = 250ms;

// A wall clock that is less behind is waited for, or quick restarts would add up their steps.
constexpr Duration kLongestWait = 15s;

// Of a wait beyond the longest delay, this much is made good. It numbers five minutes of input at once.
constexpr Duration kMostCredit = 2s;
// At least, over a long run.
constexpr int kMillisecondsPerNumber = 10;

using Reading = std::optional<EventTime>;

Reading advanced(Instant now, const Testimony& testimony, Reading reading) {
  return reading ? Reading{*reading + (now - testimony.at)} : std::nullopt;
}

// The latest time that the event clock is known to have reached.
EventTime proved_floor(std::span<const Testimony> testimonies, Reading last_stored) {
  EventTime floor = last_stored.value_or(EventTime{});
  for (const Testimony& each : testimonies) {
    if (each.beacon) floor = std::max(floor, proved_by(*each.beacon));
    if (each.receipt) floor = std::max(floor, each.receipt->born);
  }
  return floor;
}

Reading clock_of_newest_run(Instant now, std::span<const Testimony> testimonies, Reading Testimony::*clock) {
  SegmentId newest = 0;
  for (const Testimony& each : testimonies) {
    if (each.beacon) newest = std::max(newest, each.beacon->first_segment);
  }
  Reading latest;
  for (const Testimony& each : testimonies) {
    if (each.beacon && each.beacon->first_segment == newest)
      latest = std::max(latest, advanced(now, each, each.*clock));
  }
  return latest;
}

// A later run can step forward from a slow clock, but never back from a fast one.
EventTime earliest_wall_clock(Instant now, std::span<const Testimony> testimonies, EventTime floor = {}) {
  EventTime earliest = EventTime::max();
  for (const Testimony& each : testimonies) {
    if (const EventTime time = *advanced(now, each, each.wall_clock); time >= floor)
      earliest = std::min(earliest, time);
  }
  return earliest;
}

Reading confirmed_wall_clock(Instant now, std::span<const Testimony> testimonies, const OwnKnowledge& own,
                             EventTime floor) {
  Reading latest;
  for (const Testimony& each : testimonies) {
    const EventTime theirs = *advanced(now, each, each.wall_clock);
    const auto agrees = [&](EventTime other) { return std::chrono::abs(other - theirs) <= kAgreement; };
    const auto confirms = [&](const Testimony& other) {
      return &other != &each && agrees(*advanced(now, other, other.wall_clock));
    };
    if (std::ranges::any_of(testimonies, confirms)) {
      latest = std::max(latest, Reading{theirs});
    } else if (agrees(own.wall_clock)) {
      // Terms keep the partners' numbers apart, whichever clock is right.
      const bool yields = each.is_own && own.has_partners && floor != EventTime{};
      latest = std::max(
          latest, Reading{yields ? std::min(theirs, earliest_wall_clock(now, testimonies, floor)) : theirs});
    }
  }
  return latest;
}

// None if it matters whether the viewers are right, and no server can tell.
Reading believed_retelling(Instant now, std::span<const Testimony> testimonies, const OwnKnowledge& own,
                           EventTime floor) {
  const Reading retold = clock_of_newest_run(now, testimonies, &Testimony::retold_clock);
  EventTime wall = own.wall_clock;
  for (const Testimony& each : testimonies) wall = std::max(wall, *advanced(now, each, each.wall_clock));
  // The last start may have taken such a step, and they must not add up.
  if (wall + 2 * kAgreement >= floor) return std::min(retold, Reading{std::max(wall + kAgreement, floor)});
  const bool has_receipt = std::ranges::any_of(testimonies, [&](const Testimony& each) {
    return each.receipt && each.beacon && each.receipt->number >= each.beacon->first_segment;
  });
  if (!has_receipt && wall + kMostHearsay < floor && retold > floor + kMostHearsay * kMillisecondsPerNumber)
    return std::nullopt;
  return std::min(retold, Reading{floor + kMostHearsay});
}

}  // namespace

Result<EventTime> choose_run_start(Instant now, std::span<const Testimony> testimonies,
                                   const OwnKnowledge& own) {
  if (testimonies.empty()) return fail("no tracker answers; check their addresses and their channel");
  const EventTime floor = proved_floor(testimonies, own.last_stored);
  const Reading running = clock_of_newest_run(now, testimonies, &Testimony::running_clock);
  const Reading retold = believed_retelling(now, testimonies, own, floor);
  const Reading wall = confirmed_wall_clock(now, testimonies, own, floor);
  const Reading first_wall = advanced(now, testimonies[0], testimonies[0].wall_clock);

  for (const Reading& reading : {running, retold ? std::max(retold, wall ? wall : first_wall) : wall}) {
    if (reading && *reading + kImprecision >= floor) return std::max(*reading, floor) + 1ms;
  }
  if (wall && *wall + kLongestWait < floor && own.resumed >= floor) return *own.resumed;
  if (own.key_is_new && floor == EventTime{}) return earliest_wall_clock(now, testimonies) + 1ms;
  if (wall) {
    return fail(
        "the trackers' clocks are {:.0f} s behind what this event has already published; set them right",
        to_seconds(floor - *wall));
  }
  return fail(
      "no tracker knows this event, and our clock is {:+.0f} s from a tracker's; set the wrong one right",
      to_seconds(own.wall_clock - *first_wall));
}

SegmentId first_number(EventTime start, Duration waited, std::span<const Testimony> testimonies,
                       const OwnKnowledge& own) {
  const bool alone = proved_floor(testimonies, own.last_stored) <= start - waited + kImprecision;
  const Duration credit = alone ? std::clamp<Duration>(waited - kMaxDelay, 0ms, kMostCredit) : 0ms;
  return (start - credit).time_since_epoch() / 1ms;
}

}  // namespace mixcast::tracking
