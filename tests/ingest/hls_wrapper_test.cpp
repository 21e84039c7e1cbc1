#include <gtest/gtest.h>

#include "base/random.h"
#include "media/cargo.h"
#include "origin/ingest/hls/framing.h"
#include "origin/ingest/hls/wrapper.h"
#include "tests/support/known_issue.h"

namespace mixcast::ingest::hls {
namespace {

constexpr Duration kSegment = 2s;
constexpr Duration kFrame = Wrapper::kFramePeriod;
constexpr int kFrames = 300;
const Lineup kTwoVariants{
    {{.program = 1, .height = 720, .rung_name = "720p"}, {.program = 2, .height = 360, .rung_name = "360p"}}};

// The frames of a server that gets each segment of two variants so long after it was made.
std::vector<Segment> carry(Duration lateness, bool is_spare = false) {
  const Instant start{1h};
  Wrapper wrapper{start, {}, kTwoVariants};
  std::vector<Segment> frames;
  Random random{1};
  for (int fetched = 0; std::ssize(frames) < kFrames;) {
    const Duration time = (std::ssize(frames) + 1) * kFrame;
    for (; fetched / 2 * kSegment + lateness <= time; ++fetched) {
      Bytes bytes(20'000);
      for (std::uint8_t& byte : bytes) byte = random.below(4);
      const std::string name = std::to_string(fetched / 2) + ".ts";
      EXPECT_TRUE(wrapper.add(start + time, {.track = fetched % 2U,
                                             .name = name,
                                             .url = fmt::format("http://site/v{}/{}", fetched % 2, name),
                                             .bytes = bytes,
                                             .duration = kSegment,
                                             .is_spare = is_spare}));
    }
    frames.push_back({.born = EventTime{time}, .media = wrapper.poll(start + time).at(0).packets});
  }
  return frames;
}

// `before` up to frame `seam`, and then `after` without the first `lost` ones.
std::vector<std::string> lacks_of(const std::vector<Segment>& before, const std::vector<Segment>& after,
                                  int seam, int lost = 0) {
  cargo::Inventory inventory;
  for (int i = 0; i < seam; ++i) inventory.add(before[i]);
  for (int i = seam + lost; i < kFrames; ++i) inventory.add(after[i]);
  EXPECT_TRUE(inventory.is_carried());
  std::vector<std::string> names;
  for (const auto& lack : inventory.incomplete()) names.push_back(lack.name);
  std::ranges::sort(names);
  return names;
}

TEST(Carrying, AFailoverLosesNothingThoughTheStandbyFetchesSooner) {
  const auto primary = carry(900ms);
  for (const Duration lateness : {0ms, 700ms, 1500ms}) {
    const auto standby = carry(lateness, true);
    for (int seam = 100; seam < 150; ++seam) EXPECT_TRUE(lacks_of(primary, standby, seam).empty()) << seam;
  }
}

TEST(Carrying, AKeyframeShowsItsCargoWhateverTheLabelSays) {
  const Bytes keyframe = carry(0ms).front().media;
  LatestTables latest;
  latest.observe(keyframe);
  EXPECT_TRUE(cargo::is_in(keyframe, latest.tables()));
  EXPECT_FALSE(cargo::is_in({}, latest.tables()));
}

TEST(Carrying, WhatAFailoverHasLeftOutIsNamed) {
  using Names = std::vector<std::string>;
  EXPECT_EQ(lacks_of(carry(200ms), carry(120ms), 120), (Names{"2.ts of track 0", "2.ts of track 1"}));
  // The primary had yet to get it, and the standby is past it.
  EXPECT_EQ(lacks_of(carry(2200ms), carry(280ms), 153), (Names{"2.ts of track 0", "2.ts of track 1"}));
}

TEST(KnownIssue, AFailoverKeepsWhatALatePrimaryHadYetToCarry) {
  const auto [primary, standby] = std::pair{carry(3400ms), carry(0ms, true)};
  known_issue([&] { EXPECT_TRUE(lacks_of(primary, standby, 150).empty()); });
}

TEST(Carrying, ASegmentThatIsCutOffWithTheInputIsNoHole) {
  const auto frames = carry(0ms);
  EXPECT_TRUE(lacks_of(frames, frames, 0, 71).empty());
  EXPECT_TRUE(lacks_of(frames, frames, 70, 73).empty());
}

// Carries the file `url` with that one byte in the first variant or the second, and returns the place that
// is announced for it.
Bytes place_for(Wrapper& wrapper, std::size_t track, const std::string& url, std::uint8_t content) {
  const Instant now = wrapper.next_wakeup();
  const std::string name = fmt::format("{}.ts", content / 10);
  EXPECT_TRUE(wrapper.add(now, {.track = track, .name = name, .url = url, .bytes = {content}}));
  const Bytes frame = wrapper.poll(now).at(0).packets;
  // The name's end, and the header of the place's record, in which an escape byte parts the zeros.
  const Bytes before{'t', 's', cargo::kPlace, 2 * cargo::kIdBytes, 0, 0, 3, 0};
  const auto found = std::ranges::find_end(frame, before);
  return found.empty() ? Bytes{} : Bytes{found.end(), found.end() + cargo::kIdBytes};
}

TEST(Carrying, VariantsMayShareASlate) {
  Wrapper wrapper{Instant{1h}, {}, kTwoVariants};
  EXPECT_FALSE(place_for(wrapper, 0, "http://site/1.ts?sign=a", 10).empty());
  EXPECT_FALSE(place_for(wrapper, 1, "http://site/1.ts?sign=b", 10).empty());
  EXPECT_FALSE(place_for(wrapper, 1, "http://site/2.ts", 20).empty());
}

TEST(Carrying, VariantsThatOnlyAQueryTellsApartGoOnWithoutAPlace) {
  Wrapper wrapper{Instant{1h}, {}, kTwoVariants};
  EXPECT_FALSE(place_for(wrapper, 0, "http://site/1.ts?v=0", 10).empty());
  EXPECT_FALSE(place_for(wrapper, 1, "http://site/1.ts?v=1", 11).empty());
  EXPECT_TRUE(place_for(wrapper, 0, "http://site/2.ts?v=0", 20).empty());
}

TEST(Carrying, AQueryThatMayTellATrackFromOneNotCarriedLeavesItWithoutAPlace) {
  const auto has_place = [](const std::string& first, const std::string& second) {
    Lineup lineup = kTwoVariants;
    lineup.tracks[1].has_rivals = true;
    Wrapper wrapper{Instant{1h}, {}, lineup};
    place_for(wrapper, 0, "http://site/v/1.ts?token=1", 10);
    place_for(wrapper, 1, "http://site/2.ts?" + first, 20);
    return !place_for(wrapper, 1, "http://site/3.ts?" + second, 30).empty();
  };
  EXPECT_FALSE(has_place("token=1&lang=en", "token=1&lang=en"));
  EXPECT_TRUE(has_place("token=1&sign=a", "token=1&sign=b"));
}

TEST(Carrying, EachRunNamesItsRootOtherwise) {
  Wrapper one{Instant{1h}, {}, kTwoVariants};
  Wrapper other{Instant{1h}, {}, kTwoVariants};
  EXPECT_NE(place_for(one, 0, "http://site/1.ts", 10), place_for(other, 0, "http://site/1.ts", 10));
}

// Of a segment of the last track that is carried from such a master playlist.
std::string place_in(const std::string& audios, const std::string& variant, const std::string& segment,
                     const std::string& moved_to = "") {
  const std::string url = "http://site/live/master.m3u8?key=1";
  const Master master =
      parse_master("#EXTM3U\n" + audios + "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\n" + variant).value();
  Lineup lineup = choose_lineup(master, url, {.is_carried = true}).value();
  survey(lineup, master, url);
  Track& track = lineup.tracks.back();
  track.uri = http::resolve_url(url, track.uri).value();
  const std::string playlist = moved_to.empty() ? track.uri : http::resolve_url(url, moved_to).value();
  const Place place =
      place_of({.url = http::resolve_url(playlist, segment).value(), .playlist_url = playlist}, track);
  EXPECT_EQ(track.has_rivals, !audios.empty());
  return track.has_twin ? "twin" : place.root + " " + place.folders;
}

std::string audios(const std::string& english, const std::string& spanish) {
  const std::string tag = R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",)";
  return fmt::format("{0}LANGUAGE=\"en\",URI=\"{1}\"\n{0}LANGUAGE=\"es\",URI=\"{2}\"\n", tag, english,
                     spanish);
}

TEST(Carrying, APlaceHasAllThatTellsASegmentFromTheSitesOthers) {
  EXPECT_EQ(place_in(audios("en/a/i.m3u8", "es/a/i.m3u8"), "v/i.m3u8", "1.ts?t=1"),
            "http://site/live/ en/a/");
  EXPECT_EQ(place_in(audios("T/en/i.m3u8", "T/es/i.m3u8"), "T/v.m3u8", "1.ts"), "http://site/live/T/ en/");
  EXPECT_EQ(place_in(audios("en.m3u8", "es.m3u8"), "v.m3u8", "//far/files/en/1.ts"), "http://far/ files/en/");
  EXPECT_EQ(place_in("", "v/i.m3u8", "/ads/7/0.ts"), "http://site/ ads/7/");
  EXPECT_EQ(place_in("", "v/i.m3u8", "1.ts"), "http://site/live/v/ ");
  EXPECT_EQ(place_in("", "i.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1\n//backup/live/i.m3u8", "1.ts"),
            "http://site/live/ ");
  EXPECT_EQ(place_in(audios("a.m3u8?l=en", "a.m3u8?l=es"), "v.m3u8", "1.ts?l=en"), "twin");
  EXPECT_EQ(place_in(audios("//en/a.m3u8", "//es/a.m3u8"), "v.m3u8", "1.ts"), "twin");
}

TEST(Carrying, APlaceIsThatWhichAPlayerSees) {
  const std::string backup = "\n#EXT-X-STREAM-INF:BANDWIDTH=1\n/backup/v/i.m3u8";
  const std::string folders = audios("en/i.m3u8", "es/i.m3u8");
  EXPECT_EQ(place_in(folders, "v/i.m3u8" + backup, "1.ts"), "http://site/live/ en/");
  EXPECT_EQ(place_in(folders, "v/i.m3u8", "1.ts", "S/en/i.m3u8"), "http://site/live/S/ en/");
  EXPECT_EQ(place_in(audios("en.m3u8", "es.m3u8"), "v.m3u8", "1.ts", "en/i.m3u8"), "http://site/live/ en/");
  EXPECT_EQ(place_in(audios("é/i.m3u8", "es/i.m3u8"), "v/i.m3u8", "1.ts"), "http://site/live/ é/");
  EXPECT_EQ(place_in(audios("i.m3u8", "es/i.m3u8"), "v/i.m3u8", "1.ts"), "twin");
}

TEST(Carrying, AnEndTakesAllThatWasFetched) {
  const Instant now{1h};
  Wrapper wrapper{now, {}, kTwoVariants};
  EXPECT_TRUE(
      wrapper.add(now, {.name = "1.ts", .bytes = Bytes(60'000, 0xaa), .duration = 6s, .is_spare = true}));
  std::ptrdiff_t carried = 0;
  for (const auto& [due, packets] : wrapper.flush(now)) carried += std::ranges::count(packets, 0xaa);
  EXPECT_GE(carried, 60'000);
  EXPECT_TRUE(wrapper.is_empty());
}

TEST(Carrying, AFileThatIsHalfWrittenWaitsForItsRest) {
  const Instant now{1h};
  const Entry ts{.duration = kSegment};
  const Entry mp4{.init = Resource{}, .duration = kSegment};
  const Entry secret{.media = {.key = Key{.method = "AES-128"}}, .duration = kSegment};
  Framing framing;
  EXPECT_FALSE(framing.pass(now, ts, {}));
  EXPECT_FALSE(framing.pass(now, ts, Bytes(4096, 0x47)));
  EXPECT_FALSE(framing.pass(now + kSegment, ts, Bytes(8192, 0x47)));
  EXPECT_TRUE(framing.pass(now + kSegment, ts, Bytes(18'800, 0x47)));
  EXPECT_FALSE(framing.pass(now, mp4, {0, 0, 0, 10, 'm', 'd', 'a', 't', 1}));
  EXPECT_TRUE(framing.pass(now, mp4, {0, 0, 0, 10, 'm', 'd', 'a', 't', 1, 2}));
  EXPECT_FALSE(framing.pass(now, secret, Bytes(188, 0x47)));
  EXPECT_TRUE(framing.pass(now, secret, Bytes(192, 0x47)));
}

TEST(Carrying, APackagerWhoseFilesAreAllRaggedIsWaitedForOnce) {
  const Instant now{1h};
  const Entry entry{.duration = kSegment};
  Framing framing;
  EXPECT_FALSE(framing.pass(now, entry, Bytes(200, 0x47)));
  EXPECT_TRUE(framing.pass(now + kSegment, entry, Bytes(200, 0x47)));
  EXPECT_TRUE(framing.pass(now + kSegment, entry, Bytes(400, 0x47)));
}

}  // namespace
}  // namespace mixcast::ingest::hls
