#include "origin/export/remux.h"

#include "media/pes_writer.h"
#include "origin/export/excerpt.h"

namespace mixcast {
namespace {

// An MP4's edit list counts whole milliseconds.
constexpr std::int64_t kShortestPicture = kTsTicksPerSecond / 500;
constexpr std::uint8_t kLanguageDescriptor = 0x0a;

}  // namespace

Result<Remux> Remux::plan(StreamPlayer play, const Order& order) {
  Remux remux{std::move(play), order.neighbor};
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
  if (order.rung.empty() && !order.every_rung) remux.choose_cameras(lineups, order);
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
  std::vector<std::size_t> remade(tracks_.size());
  // Those that are next in that track, and are decoded by then.
  const auto visit_remade = [&](std::size_t index, std::int64_t time) {
    Result<> visited;
    for (const Remade::Frame& frame : std::span{tracks_[index].remade}.subspan(remade[index])) {
      if (!visited || frame.place != written[index] || frame.dts > time) break;
      ++remade[index], ++written[index];
      visited = remade_.read(frame, index, tracks_[index].stream).and_then(visit);
    }
    return visited;
  };
  const auto visit_all_remade = [&](std::int64_t time) {
    Result<> visited;
    for (std::size_t index = 0; visited && index < tracks_.size(); ++index)
      visited = visit_remade(index, time);
    return visited;
  };
  const auto route = [&](Unit& unit) -> Result<> {
    Result<> visited = unit.group && !unit.is_foreign ? visit_all_remade(unit.dts + unit.shift) : Result<>{};
    const auto [first, end] =
        unit.group ? tracks_of_group_.equal_range(*unit.group) : tracks_of_surveyed_.equal_range(unit.track);
    for (const auto& [from, track] : std::ranges::subrange(first, end)) {
      unit.track = track;
      visited = visited.and_then([&] { return visit_remade(unit.track, INT64_MAX); }).and_then([&] {
        return visit(unit);
      });
      ++written[track];
    }
    return visited;
  };
  Splitter splitter = survey_.again();
  return split(splitter, route)
      .and_then([&] { return visit_all_remade(INT64_MAX); })
      .and_then([&]() -> Result<> {
        if (std::ranges::equal(written, tracks_, {}, {}, &Track::units) &&
            splitter.count() == survey_.count())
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
    Track track{.rung = course.name};
    RemakePlanner planner{survey_, lineups, reel, order.needs, order.neighbor};
    remake(planner.of_transcoded_rung(course), "the rung " + course.name, reel, track);
    // With every rung, no stored picture is left out, and another rung plays in each gap.
    name_lacks(reel, course.name, !takes_all);
    if (reel.chosen().empty() && track.remade.empty() && takes_all) continue;
    if (order.rung.empty())
      reel.add_stand_ins(tracks_.size(), takes_all ? Reel::Where::kEverywhere : Reel::Where::kBehindOpening);
    add_video(reel, std::move(track), lineups, order, order.rung.empty() && !takes_all);
  }
  return {};
}

void Remux::choose_cameras(const Lineups& lineups, const Order& order) {
  std::set<std::size_t> cameras;
  for (const Lineups::Role& role : lineups.roles) {
    if (role.camera) cameras.insert(*role.camera);
  }
  for (const std::size_t camera : cameras) {
    Reel reel{survey_.groups(), lineups, [&](const Lineups::Role& role) { return role.camera == camera; }};
    add_video(reel, {}, lineups, order, false);
  }
}

Remade::Reader Remux::reader() const {
  return [this](const std::function<Result<>(Unit&)>& visit) {
    Splitter splitter = survey_.again();
    return split(splitter, visit);
  };
}

// If that fails, the track keeps what was stored.
void Remux::remake(const Result<std::vector<Remake>>& remakes, const std::string& what, Reel& reel,
                   Track& track) {
  if (remakes && remakes->empty()) return;
  const auto frames = remakes.and_then([&](const std::vector<Remake>& all) {
    inform(fmt::format("{} cannot be copied in {} place(s), and is encoded anew there", what, all.size()));
    return remade_.make_pictures(*remakes, survey_.groups(), reader());
  });
  if (!frames) return holes_.push_back(fmt::format("{} could not be encoded anew: {}", what, frames.error()));
  remade_groups_.insert(reel.chosen().begin(), reel.chosen().end());
  for (const Remake& each : *remakes) {
    reel.cover(each.from, each.until);
    if (const auto born = first_undecoded(each, survey_.groups(), *frames))
      holes_.push_back(fmt::format("{} lacks pictures from {} on, which FFmpeg could not decode", what,
                                   to_local_time(*born)));
  }
  std::ranges::copy(*frames, std::back_inserter(track.remade));
  std::ranges::sort(track.remade, {}, &Remade::Frame::pts);
}

void Remux::add_video(Reel& reel, Track track, const Lineups& lineups, const Order& order,
                      bool with_opening) {
  RemakePlanner planner{survey_, lineups, reel, order.needs, order.neighbor};
  remake(planner.of_unplayable(with_opening ? reel.earlier_opening() : std::set<std::size_t>{}), "the video",
         reel, track);
  std::int64_t last_dts = 0;
  std::int64_t last_pts = 0;
  const auto count = [&](const ElementaryStream& stream, EventTime born,
                         std::span<const std::int64_t> times) {
    if (track.units == 0) track.stream = stream;
    if (!track.codec_change && stream.codec() != track.stream.codec())
      track.codec_change = name_codec_change(track.stream, stream, born);
    track.units += std::ssize(times);
    for (const std::int64_t time : times)
      track.shortest_picture = std::clamp(std::abs(time - std::exchange(last_pts, time)), kShortestPicture,
                                          track.shortest_picture);
  };
  // They have no B-frames, but must be decoded before the next copied picture is.
  auto frame = track.remade.begin();
  const auto count_remade = [&](std::int64_t until, std::int64_t delay) {
    for (; frame != track.remade.end() && frame->pts < until; ++frame, ++track.stamped) {
      frame->place = track.units;
      last_dts = frame->dts = std::min(std::max(frame->pts - delay, last_dts + 1), frame->pts);
      count({.type = frame->stream_type}, survey_.groups()[*frame->group].born, {&frame->pts, 1});
    }
  };
  for (const std::size_t index : reel.chosen()) {
    const PictureGroup& group = survey_.groups()[index];
    count_remade(group.begins(), group.delay);
    count(group.tables->videos()[group.video], group.born, group.times);
    track.stamped += group.stamped;
    last_dts = group.last_dts;
    tracks_of_group_.emplace(index, tracks_.size());
  }
  count_remade(INT64_MAX, 0);
  if (track.units > 0) tracks_.push_back(std::move(track));
}

void Remux::remake_sound(std::size_t surveyed, const std::string& why, Track& track) {
  inform(why + ", so it is encoded anew");
  std::optional<std::string> complaint;
  auto frames = remade_.make_sound(surveyed, track.formats, reader(), complaint);
  if (complaint) holes_.push_back("FFmpeg says: " + *complaint);
  if (!frames) return holes_.push_back("the sound could not be encoded anew: " + frames.error());
  Track anew{{.stream = {.type = frames->front().stream_type}, .pes_stream = PesPacket::kAudioStream}};
  if (const std::string code = track.stream.language(); !code.empty()) {
    anew.stream.descriptors = {kLanguageDescriptor, 4, 0};
    anew.stream.descriptors.insert(anew.stream.descriptors.begin() + 2, code.begin(), code.end());
  }
  anew.first_unit = remade_.read(frames->front(), 0, anew.stream).value_or(Unit{}).bytes;
  for (Remade::Frame& frame : *frames) {
    if (frame.keyframe) anew.onsets[anew.units] = {.time = frame.pts};
    frame.keyframe = false;
    frame.place = anew.units++;
  }
  anew.remade = std::move(*frames);
  track = std::move(anew);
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
    if (tracks_of_group_.contains(index) || remade_groups_.contains(index)) continue;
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

void Remux::add_sound(std::size_t surveyed, const Order& order) {
  const Splitter::Track& sound = survey_.tracks()[surveyed];
  if (sound.units == 0) return;
  const auto changes_codec = [](const Track& each) { return each.is_video() && each.codec_change; };
  const bool is_refused = !order.follows_codecs && std::ranges::any_of(tracks_, changes_codec);
  const auto why = order.why_sound_is_remade && !is_refused ? order.why_sound_is_remade(sound) : std::nullopt;
  Track& added = tracks_.emplace_back(Track{sound, "", sound.units});
  if (why) remake_sound(surveyed, *why, added);
  if (added.remade.empty()) tracks_of_surveyed_.emplace(surveyed, tracks_.size() - 1);
}

void Remux::choose_sound_and_data(const Lineups& lineups, const Order& order) {
  for (std::size_t index = 0; index < survey_.tracks().size(); ++index) {
    const Track track{survey_.tracks()[index], "", survey_.tracks()[index].units};
    if (track.original || (!track.of_main_program && !lineups.has_ladder())) continue;
    if (track.is_audio()) {
      add_sound(lineups.has_ladder() ? choose_copy(index) : index, order);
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
