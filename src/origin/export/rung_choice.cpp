#include "origin/export/rung_choice.h"

#include <fmt/format.h>

namespace mixcast {
namespace {

using Place = std::optional<std::size_t>;

std::string height_name(const RungInfo& rung) { return fmt::format("{}p", rung.height); }

Place find_place(const Lineup& lineup, const std::function<bool(std::size_t)>& fits) {
  for (std::size_t place = 0; place < lineup.rungs.size(); ++place) {
    if (fits(place)) return place;
  }
  return std::nullopt;
}

Place place_of(const Lineup& lineup, const std::string& wish) {
  const Place named = find_place(lineup, [&](std::size_t place) { return lineup.rungs[place].name == wish; });
  return named ? named : find_place(lineup, [&](std::size_t place) {
    return wish == height_name(lineup.rungs[place]) || wish == fmt::format("r{}", place);
  });
}

// Where `next` has the rung that `last` had at that place.
Place follow(const Lineup& last, std::size_t place, const Lineup& next, const std::string& wish) {
  const RungInfo& rung = last.rungs[place];
  const bool is_renamed = next.is_labelled || next.names != last.names;
  if (const Place anew = is_renamed ? place_of(next, wish) : std::nullopt) return anew;
  auto equals_above = std::ranges::count(std::span{last.rungs}.first(place), rung.height, &RungInfo::height);
  const Place alike = find_place(next, [&](std::size_t each) {
    return rung.height != 0 && next.rungs[each].height == rung.height && equals_above-- == 0;
  });
  if (alike || wish == height_name(rung)) return alike;
  return place == 0 || (!is_renamed && place < next.rungs.size()) ? Place{place} : std::nullopt;
}

// Names are given for the whole ladder, so they fit best where there is a rung for each.
std::pair<bool, bool> trust_in(const Lineup& lineup) {
  return {lineup.rungs.size() > 1, lineup.names.size() == lineup.rungs.size()};
}

std::vector<std::string> choices_in(std::span<const Lineup> lineups) {
  std::vector<std::string> choices;
  for (const Lineup& lineup : lineups) {
    for (const RungInfo& rung : lineup.rungs) {
      const bool adds_nothing = rung.name == height_name(rung) || rung.height == 0;
      const std::string choice = rung.name + (adds_nothing ? "" : " (" + height_name(rung) + ")");
      if (lineup.rungs.size() > 1 && std::ranges::count(choices, choice) == 0) choices.push_back(choice);
    }
  }
  return choices;
}

}  // namespace

Result<RungCourse> follow_rung(std::span<const Lineup> lineups, const std::string& wish) {
  RungCourse course{wish, std::vector<Place>(lineups.size(), 0)};
  if (wish.empty()) return course;
  const std::vector<std::string> choices = choices_in(lineups);
  if (choices.empty()) return fail("--rung: this recording is no ladder, so leave that flag out");
  const Lineup* start = nullptr;
  for (const Lineup& lineup : lineups) {
    if (place_of(lineup, wish) && (start == nullptr || trust_in(lineup) > trust_in(*start))) start = &lineup;
  }
  if (start == nullptr)
    return fail("--rung: the recording has no rung named {}; it has {}", wish, fmt::join(choices, ", "));
  const std::ptrdiff_t first = start - lineups.data();
  course.places[first] = place_of(*start, wish);
  for (const std::ptrdiff_t step : {1, -1}) {
    for (std::ptrdiff_t last = first, at = first + step; 0 <= at && at < std::ssize(lineups); at += step) {
      course.places[at] = lineups[at] == *start
                              ? course.places[first]
                              : follow(lineups[last], *course.places[last], lineups[at], wish);
      if (course.places[at]) last = at;
    }
  }
  return course;
}

std::vector<RungCourse> follow_all_rungs(std::span<const Lineup> lineups) {
  std::vector<RungCourse> courses;
  std::vector<int> heights;
  const auto open = [&](const RungInfo& rung) {
    std::string name = rung.name;
    while (std::ranges::count(courses, name, &RungCourse::name) > 0) name += '_';
    courses.push_back({name, std::vector<Place>(lineups.size())});
    heights.push_back(rung.height);
  };
  if (lineups.empty()) return courses;
  std::ranges::for_each(
      std::ranges::max_element(lineups, {}, [](const Lineup& each) { return each.rungs.size(); })->rungs,
      open);
  for (std::size_t at = 0; at < lineups.size(); ++at) {
    const Lineup& lineup = lineups[at];
    std::vector<bool> is_placed(lineup.rungs.size());
    const auto match = [&](const auto& fits) {
      for (std::size_t course = 0; course < courses.size(); ++course) {
        Place& place = courses[course].places[at];
        if (!place)
          place = find_place(lineup,
                             [&](auto each) { return !is_placed[each] && fits(lineup.rungs[each], course); });
        if (place) is_placed[*place] = true;
      }
    };
    const auto by_name = [&](const RungInfo& rung, auto course) { return rung.name == courses[course].name; };
    if (lineup.is_labelled) match(by_name);
    match([&](const RungInfo& rung, auto course) { return rung.height == heights[course]; });
    match(by_name);
    if (!lineup.is_labelled) match([](const RungInfo& /*rung*/, auto /*course*/) { return true; });
    for (std::size_t place = 0; place < is_placed.size(); ++place) {
      if (is_placed[place]) continue;
      open(lineup.rungs[place]);
      courses.back().places[at] = place;
    }
  }
  return courses;
}

}  // namespace mixcast
