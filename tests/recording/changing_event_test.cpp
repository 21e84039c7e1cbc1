// Events that change as they run. Each kind of export is compared with the input, frame by frame.

#include "base/random.h"
#include "media/restamp.h"
#include "media/rung_label.h"
#include "media/table_writer.h"
#include "origin/export/gap_filler.h"
#include "origin/past/site_export.h"
#include "tests/recording/encoders.h"

namespace mixcast::testing::encoders {
namespace {

using ::testing::HasSubstr;

// When each picture is shown, from the first.
std::vector<std::int64_t> times_of(ByteView file) {
  std::vector<std::int64_t> times;
  for (const AccessUnit& unit : read_units(file)) {
    if (unit.pid == kVideoPid) times.push_back(unit.pts);
  }
  for (std::int64_t& time : times | std::views::reverse) time -= times.front();
  return times;
}

// As a browser plays them, one frame after the other.
void expect_sound_in_step(const Remux& remux, GapFiller::Ends ends) {
  std::map<std::size_t, std::int64_t> heard;
  std::int64_t worst = 0;
  GapFiller filler{remux, ends, [&](const Remux::Unit& unit) {
                     if (unit.group) return Result<>{};
                     std::int64_t& time = heard.try_emplace(unit.track, unit.dts + unit.shift).first->second;
                     worst = std::max(worst, std::abs(unit.dts + unit.shift - time));
                     time += unit.tables ? unit.duration
                                         : silence_like(remux.tracks()[unit.track].stream, unit.bytes)->ticks;
                     return Result<>{};
                   }};
  ASSERT_TRUE(filler.play());
  EXPECT_LE(worst, kTsTicksPerSecond * 45 / 1000);
}

void expect_site_has(const StreamPlayer& play, Tracks sent) {
  const Scratch scratch;
  ASSERT_EQ(past::export_site(play, scratch / "site"), Omissions{});
  std::set<Bytes> pictures;
  for (const auto& entry : std::filesystem::recursive_directory_iterator{scratch / "site"}) {
    if (entry.path().filename() != "live.m3u8") continue;
    Bytes all;
    const auto chunk = [&](int number) { return entry.path().parent_path() / fmt::format("{}.ts", number); };
    for (int number = 1; std::filesystem::exists(chunk(number)); ++number)
      all = join({all, contents(chunk(number))});
    for (const Bytes& picture : pictures_of(all)) pictures.insert(picture);
    for (const auto& [name, frames] : frames_of(all)) {
      if (frames == sent[name]) sent.erase(name);
    }
  }
  for (const auto& [name, frames] : sent)
    EXPECT_TRUE(std::ranges::all_of(frames, [&](const Bytes& frame) { return pictures.contains(frame); }))
        << name;
}

struct DrawnEvent {
  std::vector<Bytes> connections;
  Tracks sent;
  Frames highest;
  bool has_ladder = false;
  bool top_has_hole = false;
  std::map<std::string, std::size_t> late;  // By rung: the pictures that a connection had before it began.

  DrawnEvent(Random random, std::span<const Bytes> encoders) {
    for (auto left = 1 + random.below(4); left > 0; --left) {
      const Bytes& whole = encoders[random.below(encoders.size())];
      const int from = 25 * static_cast<int>(random.below(3));
      connections.push_back(
          without(whole, kVideoPid + 1 + static_cast<int>(random.below(8)), from, from + 25));
      add_frames(sent, connections.back());
      Tracks rungs = frames_of(connections.back());
      std::erase_if(rungs, [](const auto& track) { return !track.first.ends_with('p'); });
      std::ranges::copy(rungs.rbegin()->second, std::back_inserter(highest));
      has_ladder |= rungs.size() > 1;
      top_has_hole |= rungs.rbegin()->second.size() < 75;
      if (from > 0) continue;
      for (const auto& [name, pictures] : rungs) late[name] += 75 - pictures.size();
      late[""] += 75 - rungs.rbegin()->second.size();
    }
  }
};

void expect_rung(DrawnEvent& event, const std::string& rung) {
  SCOPED_TRACE(rung);
  const std::size_t moments = 75 * event.connections.size();
  const Frames& own = rung.empty() ? event.highest : event.sent[rung];
  const Exported got{event_of(event.connections), {.rung = rung}};
  ASSERT_EQ(got.outcome.has_value(), rung.empty() || (event.has_ladder && !own.empty()));
  if (!got.outcome) return;
  EXPECT_EQ(got.outcome->empty(), own.size() + event.late[rung] == moments);
  const Frames pictures = pictures_of(got.file);
  // Where the highest rung has a hole, a lower one's pictures lie among its own.
  auto next = own.begin();
  for (const Bytes& picture : pictures) next += next != own.end() && *next == picture ? 1 : 0;
  EXPECT_TRUE(next == own.end());
  EXPECT_LE(pictures.size(), rung.empty() && event.top_has_hole ? moments : own.size());
  if (rung.empty() && got.outcome->empty()) {
    EXPECT_EQ(pictures.size(), moments);
  }
  Tracks tracks = frames_of(got.file);
  for (const char* language : {"eng", "fra", "spa"})
    EXPECT_TRUE(tracks[language] == event.sent[language]) << language;
}

TEST(ChangingEvent, EveryExportHasEachFrameOfItsTracksOnceOrNamesTheHole) {
  const std::vector encoders{
      encoder({96, 48}, {"eng", "fra"}),
      encoder({48, 96}, {"fra", "eng"}, "-crf 30"),
      encoder({96, 64, 48}, {"eng"}, "-bf 0"),
      encoder({64, 48}, {"spa", "fra"}, "-crf 27 -mpegts_start_pid 259 -output_ts_offset 95441"),
      encoder({96}, {"fra"}, "-crf 32 -output_ts_offset 500"),
      encoder({96, 48}, {}, "-crf 34")};
  for (int seed = 0; seed < setting("ROUNDS", 500) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    DrawnEvent event{Random(seed), encoders};
    for (const char* rung : {"", "96p", "64p", "48p"}) expect_rung(event, rung);
    const StreamPlayer play = event_of(event.connections);
    expect_sound_in_step(Remux::plan(play, {}).value(), GapFiller::Ends::kOpen);
    expect_sound_in_step(Remux::plan(play, {.every_rung = true}).value(), GapFiller::Ends::kFilled);
    // A site syncs its whole file system.
    if (seed < setting("SITES", 4)) expect_site_has(play, event.sent);
  }
}

TEST(ChangingEvent, ANameIsThatOfEachStartOfTheOrigin) {
  const std::vector connections{encoder({96, 64, 48}, {"eng"}), encoder({96, 48}, {"eng"})};
  const auto namer = [](EventTime time) {
    return time == kShowBegins ? std::vector<std::string>{"hd", "mid", "low"}
                               : std::vector<std::string>{"hd", "low"};
  };
  const Exported low{event_of(connections), {.rung = "low", .namer = namer}};
  EXPECT_EQ(low.outcome, Omissions{});
  EXPECT_EQ(frames_of(low.file)["48p"].size(), 150);
  const Exported mid{event_of(connections), {.rung = "mid", .namer = namer}};
  EXPECT_TRUE(pictures_of(mid.file) == frames_of(connections[0])["64p"]);
  EXPECT_EQ(mid.outcome.value().size(), 1);
}

TEST(ChangingEvent, ALabelOutweighsHeightsAndThisServersNames) {
  const Bytes ladder = encoder({48, 96}, {"eng"});
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(ladder)) tables.observe(packet);
  ProgramMap program = tables.programs()[1];
  program.streams[0].descriptors = rung_label(std::vector<std::string>{"source", "small"});
  const Bytes labelled = edited(ladder, program.pmt_pid, [&](int counter, ByteSpan packet) {
    counter %= 16;
    copy_bytes(section_packets(program.pmt_pid, pmt_section(program, 0), counter), packet);
    return true;
  });
  const auto namer = [](EventTime) { return std::vector<std::string>{"source", "other", "small"}; };
  const Exported got{event_of({labelled}), {.rung = "source", .namer = namer}};
  EXPECT_TRUE(pictures_of(got.file) == frames_of(ladder)["48p"]);
}

TEST(ChangingEvent, ARungWithOtherKeyframesOrFewerFramesIsWhole) {
  for (const char* flags : {"-g:v:1 17", "-r:v:1 20", "-r:v:1 2 -bf 0"}) {
    const Bytes ladder = encoder({96, 48}, {"eng"}, flags);
    const Exported got{event_of({ladder}), {.rung = "48p"}};
    EXPECT_EQ(got.outcome.value(), Omissions{}) << flags;
    EXPECT_TRUE(pictures_of(got.file) == frames_of(ladder)["48p"]) << flags;
  }
}

TEST(ChangingEvent, StillsKeepTheirTimes) {
  const Bytes stills =
      encoder({48}, {}, R"x(-t 18 -vf "select='lt(t,3)+gte(t,16)+eq(n,150)+eq(n,250)'" -fps_mode vfr)x");
  EXPECT_EQ(times_of(Exported{event_of({stills})}.file), times_of(stills));
}

TEST(ChangingEvent, WronglyStampedPicturesMoveNothing) {
  const Bytes clip = encoder({48}, {"eng"});
  const Bytes odd = edited(clip, kVideoPid, [](int count, ByteSpan packet) {
    if (count == 20 || count == 40 || count == 41) shift_timestamps(packet, 9000 * kTsTicksPerSecond);
    return true;
  });
  EXPECT_TRUE(Exported{event_of({odd})}.file == Exported{event_of({clip})}.file);
}

TEST(ChangingEvent, AGapInAnMp4sSoundDecodesAsSilenceOfItsLength) {
  const auto seconds_of_sound = [](const Bytes& stream) {
    const Scratch scratch;
    EXPECT_EQ(export_recording(event_of({stream}), scratch / "all.mp4").value(), Omissions{});
    const Bytes samples =
        filter("ffmpeg -v error -xerror -i /dev/stdin -ac 1 -ar 1000 -f u8 -", contents(scratch / "all.mp4"));
    return static_cast<double>(samples.size()) / 1000;
  };
  for (const std::string codec : {"aac", "libmp3lame", "libmp3lame -ar 22050", "mp2", "libopus -ac 2"}) {
    const Bytes clip = encoder({48}, {"eng"}, "-c:a " + codec + " -b:a 64k");
    EXPECT_NEAR(seconds_of_sound(without(clip, kSoundPid, 30, 90)), seconds_of_sound(clip), 0.045) << codec;
  }
}

TEST(ChangingEvent, ASiteHasADiscontinuityWhereTheSoundChangesItsFormat) {
  const std::vector connections{encoder({48}, {"eng"}), encoder({48}, {"eng"}, "-ar 22050")};
  const Scratch scratch;
  ASSERT_EQ(past::export_site(event_of(connections), scratch / "site"), Omissions{});
  const Bytes playlist = contents(scratch / "site/r0/live.m3u8");
  EXPECT_THAT((std::string{playlist.begin(), playlist.end()}),
              HasSubstr("DISCONTINUITY\n#EXTINF:1.000,\n4.ts"));
  const auto chunk = [&](int number) { return contents(scratch / fmt::format("site/r0/{}.ts", number)); };
  EXPECT_TRUE(frames_of(join({chunk(4), chunk(5), chunk(6)})) == frames_of(connections[1]));
}

TEST(ChangingEvent, AnArchiveThatChangesBetweenTwoReadingsFailsTheExport) {
  const Bytes clip = encoder({48}, {"eng"});
  int readings = 0;
  const StreamPlayer play = [&](const SegmentVisitor& visit) {
    return event_of({without(clip, kSoundPid, 0, readings++)})(visit);
  };
  EXPECT_THAT(Exported{play}.outcome.error(), HasSubstr("changed during the export"));
}

}  // namespace
}  // namespace mixcast::testing::encoders
