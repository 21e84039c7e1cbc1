#include "origin/export/remux.h"

#include "origin/export/enlarger.h"
#include "origin/export/excerpt.h"
#include "origin/export/open_gop.h"

namespace mixcast {
namespace {

// An MP4's edit list counts whole milliseconds.
constexpr std::int64_t kShortestPicture = kTsTicksPerSecond / 500;

}  // namespace

Result<Remux> Remux::plan(StreamPlayer play, const Order& order) {
  Remux remux{std::move(play)};
  const auto ignore = [](Unit& /*unit*/) { return Result<>{}; };
  if (auto read = remux.split(remux.survey_, ignore); !read) return fail("{}", read.error());
  const Lineups lineups{remux.survey_.groups(), order.namer};
  if (lineups.all.empty()) return fail("there is no video to export");
  if (auto merging = lineups.has_ladder() ? remux.survey_.merging_copies() : std::nullopt) {
    remux.survey_ = std::move(*merging);
    if (auto read = remux.split(remux.survey_, ignore); !read) return fail("{}", read.error());
  }
  if (order.rung != kAudioRungName || !lineups.has_ladder()) {
    if (auto chosen = remux.choose_rungs(lineups, order); !chosen) return fail("{}", chosen.error());
    if (remux.tracks_.empty()) return fail("there is no video to export");
  }
  if (order.rung.empty() && !order.every_rung) remux.choose_cameras(lineups);
  if (order.rung.empty()) remux.name_other_videos(lineups);
  remux.choose_sound_and_data(lineups, order);
  if (remux.tracks_.empty()) return fail("--rung: the recording has no audio");
  return remux;
}

Result<> Remux::split(Splitter& splitter, const std::function<Result<>(Unit&)>& visit) const {
  const auto pass_on = [&]() -> Result<> {
    for (Unit& unit : splitter.take_units()) {
      if (auto visited = visit(unit); !visited) return visited;
    }
    return {};
  };
  const auto add = [&](const Segment& segment) {
    splitter.add(segment);
    return pass_on();
  };
  return play_(add).map([&] { splitter.finish(); }).and_then(pass_on);
}

Result<> Remux::play(const Visitor& visit) const {
  std::vector<std::int64_t> written(tracks_.size());
  std::span<const Unit> opening = opening_;
  const auto route = [&](Unit& unit) -> Result<> {
    for (; !opening.empty() && unit.group &&
           (tracks_of_group_.contains(*unit.group) ||
            opening[0].dts + opening[0].shift <= unit.dts + unit.shift);
         opening = opening.subspan(1)) {
      ++written[0];
      if (auto visited = visit(opening[0]); !visited) return visited;
    }
    if (unit.group && replaced_.contains({*unit.group, unit.shown_at()})) return {};
    const auto [first, end] =
        unit.group ? tracks_of_group_.equal_range(*unit.group) : tracks_of_surveyed_.equal_range(unit.track);
    for (const auto& [from, track] : std::ranges::subrange(first, end)) {
      ++written[unit.track = track];
      if (auto visited = visit(unit); !visited) return visited;
    }
    return {};
  };
  Splitter splitter = survey_.again();
  return split(splitter, route).and_then([&]() -> Result<> {
    if (std::ranges::equal(written, tracks_, {}, {}, &Track::units) && splitter.count() == survey_.count())
      return {};
    return fail("the archive changed during the export, which may succeed next time");
  });
}

Result<> Remux::choose_rungs(const Lineups& lineups, const Order& order) {
  const bool takes_all = order.every_rung && order.rung.empty();
  const auto wished = follow_rung(lineups.all, order.rung);
  if (!wished) return fail("{}", wished.error());
  for (const RungCourse& course : takes_all ? follow_all_rungs(lineups.all) : std::vector{*wished}) {
    Reel reel{survey_.groups(), lineups, [&](const Lineups::Role& role) {
                return role.place && role.place == course.places[role.lineup];
              }};
    // With every rung, no stored picture is left out, and another rung plays in each gap.
    name_lacks(reel, course.name, !takes_all);
    if (reel.chosen().empty() && takes_all) continue;
    if (order.rung.empty())
      reel.add_stand_ins(tracks_.size(), takes_all ? Reel::Where::kEverywhere : Reel::Where::kBehindOpening);
    add_video(reel, course.name);
    if (order.rung.empty() && !takes_all) add_opening(reel);
  }
  return {};
}

void Remux::choose_cameras(const Lineups& lineups) {
  std::set<std::size_t> cameras;
  for (const Lineups::Role& role : lineups.roles) {
    if (role.camera) cameras.insert(*role.camera);
  }
  for (const std::size_t camera : cameras)
    add_video({survey_.groups(), lineups, [&](const Lineups::Role& role) { return role.camera == camera; }},
              "");
}

void Remux::add_video(const Reel& reel, const std::string& rung) {
  Track track{.rung = rung};
  for (const std::size_t index : reel.chosen()) {
    const PictureGroup& group = survey_.groups()[index];
    const ElementaryStream stream = group.tables->videos()[group.video];
    if (track.units == 0) track.stream = stream;
    if (!track.codec_change && stream.codec() != track.stream.codec())
      track.codec_change = name_codec_change(track.stream, stream, group.born);
    track.units += std::ssize(group.times);
    track.stamped += group.stamped;
    for (std::size_t i = 1; i < group.times.size(); ++i)
      track.shortest_picture =
          std::clamp(group.times[i] - group.times[i - 1], kShortestPicture, track.shortest_picture);
    tracks_of_group_.emplace(index, tracks_.size());
  }
  if (track.units > 0) tracks_.push_back(std::move(track));
}

void Remux::add_opening(const Reel& reel) {
  const std::set<std::size_t> groups = reel.earlier_opening();
  if (groups.empty()) return;
  std::size_t owed = 0;
  for (const std::size_t group : groups) owed += survey_.groups()[group].times.size();
  std::vector<Unit> pictures;
  std::optional<Unit> first;
  Splitter splitter = survey_.again();
  std::ignore = split(splitter, [&](Unit& unit) -> Result<> {
    if (groups.contains(unit.group.value_or(SIZE_MAX))) pictures.push_back(unit);
    if (!first && unit.group == *reel.chosen().begin()) first = unit;
    return first && pictures.size() == owed ? fail("the rest need not be read") : Result<>{};
  });
  if (first && !can_be_opened(*first)) return;
  const std::size_t index = *reel.chosen().begin();
  const PictureGroup& own = survey_.groups()[index];
  const auto undecodable = std::span{own.times}.first(first && begins_open_gop(*first) ? own.leading : 0);
  const std::int64_t until = own.times[undecodable.size()] - kShortestPicture;
  if (!pictures.empty() && pictures.front().shown_at() >= until) return;
  auto opening =
      first && pictures.size() == owed ? enlarge(pictures, *first, until) : fail("it cannot be read");
  if (!opening)
    return holes_.push_back("the video from before the highest rung begins could not be enlarged: " +
                            opening.error());
  opening_ = std::move(*opening);
  for (const std::int64_t time : undecodable) replaced_.emplace(index, time);
  tracks_[0].units += std::ssize(opening_) - std::ssize(undecodable);
  tracks_[0].stamped += std::ssize(opening_) - std::ssize(undecodable);
  warnings_.push_back(fmt::format("the first {} pictures are a lower rung's, enlarged", opening_.size()));
}

void Remux::name_lacks(const Reel& reel, const std::string& rung, bool may_be_holes) {
  constexpr std::size_t kMostNamed = 10;
  const std::string subject = rung.empty() ? "the highest rung" : "the rung " + rung;
  std::array<std::vector<Reel::Lack>, 2> by_weight;
  for (const Reel::Lack& lack : reel.lacks()) by_weight[lack.is_hole ? 1 : 0].push_back(lack);
  const auto sum_up = [&](std::span<const Reel::Lack> lacks) {
    Duration length{};
    for (const Reel::Lack& lack : lacks) length += lack.length;
    return fmt::format("{} has no video for {:.2f} s{} from {} on, though another has", subject,
                       to_seconds(length), lacks.size() > 1 ? fmt::format(" in {} places", lacks.size()) : "",
                       to_local_time(lacks[0].from));
  };
  if (!by_weight[0].empty()) warnings_.push_back(sum_up(by_weight[0]));
  const std::span holes{by_weight[1]};
  for (std::size_t i = 0; i < std::min(holes.size(), kMostNamed); ++i)
    (may_be_holes ? holes_ : warnings_)
        .push_back(sum_up(holes.subspan(i, i + 1 < kMostNamed ? 1 : holes.size() - i)));
}

void Remux::name_other_videos(const Lineups& lineups) {
  for (std::size_t index = 0; index < lineups.roles.size(); ++index) {
    if (tracks_of_group_.contains(index)) continue;
    const PictureGroup& group = survey_.groups()[index];
    const int pid = group.tables->videos()[group.video].pid;
    const ProgramMap& program = *std::ranges::find_if(group.tables->programs(), [&](const ProgramMap& each) {
      return std::ranges::count(each.streams, pid, &ElementaryStream::pid) > 0;
    });
    passed_over_.insert(&program != &group.tables->main() ? fmt::format("program {}", program.number)
                        : lineups.roles[index].place      ? fmt::format("the rung {}p", group.height)
                                                          : fmt::format("the video on PID {}", pid));
  }
}

// Among programs' tracks that differ, it is the one that came with most of the pictures.
std::size_t Remux::choose_copy(std::size_t original) {
  const std::vector<Splitter::Track>& tracks = survey_.tracks();
  std::vector<std::size_t> copies;
  for (std::size_t index = original; index < tracks.size(); ++index) {
    if (tracks[index].original.value_or(index) == original) copies.push_back(index);
  }
  std::map<std::size_t, std::size_t> pictures;
  for (const auto& [index, track] : tracks_of_group_) {
    const PictureGroup& group = survey_.groups()[index];
    const auto own = std::ranges::find_first_of(copies, group.own_sound);
    if (track == 0) pictures[own != copies.end() ? *own : original] += group.times.size();
  }
  const std::size_t chosen = std::ranges::max(copies, {}, [&](std::size_t index) {
    return std::pair{tracks[index].units > 0, pictures[index]};
  });
  for (const std::size_t index : copies) {
    if (index != chosen && tracks[index].units > 0)
      passed_over_.insert(fmt::format("another program's track on PID {}", tracks[index].stream.pid));
  }
  return chosen;
}

void Remux::choose_sound_and_data(const Lineups& lineups, const Order& order) {
  for (std::size_t index = 0; index < survey_.tracks().size(); ++index) {
    const Track track{survey_.tracks()[index], "", survey_.tracks()[index].units};
    if (track.original || (!track.of_main_program && !lineups.has_ladder())) continue;
    if (track.is_audio()) {
      const std::size_t chosen = lineups.has_ladder() ? choose_copy(index) : index;
      const Splitter::Track& sound = survey_.tracks()[chosen];
      if (sound.units == 0) continue;
      tracks_of_surveyed_.emplace(chosen, tracks_.size());
      tracks_.push_back({sound, "", sound.units});
    } else if (order.keeps_data) {
      tracks_of_surveyed_.emplace(index, tracks_.size());
      tracks_.push_back(track);
    } else if (track.stream.is_known()) {
      passed_over_.insert(fmt::format("{} on PID {}", track.stream.codec(), track.stream.pid));
    } else if (track.units > 0 || survey_.input().carried_pes(track.stream.pid)) {
      holes_.push_back(
          fmt::format("PID {} is left out, being neither known picture nor sound", track.stream.pid));
    }
  }
  for (const int pid : survey_.input().unlisted()) {
    if (order.rung.empty()) {
      holes_.push_back(fmt::format("PID {} is left out where no table lists it", pid));
    } else {
      passed_over_.insert(fmt::format("PID {}, which is in no program", pid));
    }
  }
  if (const auto& broken = survey_.input().broken_sound(); !broken.empty())
    warnings_.push_back(fmt::format("sound that was cut short is left out, first at {} ({} in all)",
                                    to_local_time(broken[0]), broken.size()));
}

}  // namespace mixcast
