// Exports of whole recordings whose encoders do unusual things.

#include "origin/past/site_export.h"
#include "tests/recording/encoders.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing::encoders {
namespace {

// What FFprobe says of the video of a successful export to MP4.
std::string probe_mp4(const Bytes& stream, const std::string& field) {
  const Scratch scratch;
  EXPECT_EQ(export_recording(event_of({stream}), scratch / "all.mp4").value(), Omissions{});
  const Bytes said =
      filter("ffprobe -v error -select_streams v -of csv=p=0 /dev/stdin -show_entries stream=" + field,
             contents(scratch / "all.mp4"));
  return {said.begin(), said.end()};
}

// Of the second and all further tracks.
std::vector<Frames> sounds_of(ByteView stream, int first_pid) {
  std::vector<Frames> sounds;
  for (AccessUnit& unit : read_units(stream)) {
    if (unit.pid < first_pid) continue;
    sounds.resize(std::max<std::size_t>(sounds.size(), unit.pid - first_pid + 1));
    sounds[unit.pid - first_pid].push_back(std::move(unit.bytes));
  }
  return sounds;
}

Bytes two_rungs_and_two_sounds(const std::string& programs) {
  return filter(
      "ffmpeg -v error -i - -map 0:v -map 0:a -c copy -pes_payload_size 0 " + programs + " -f mpegts -",
      encoder({96, 48}, {"eng", "eng"}));
}

// It fails at any flaw in the stream, as Chromium does.
Bytes decoded(const Bytes& file) {
  return filter(
      "ffmpeg -v error -xerror -err_detect explode -i /dev/stdin -map 0:v:0 -noautoscale -fps_mode "
      "passthrough "
      "-pix_fmt gray -f rawvideo -",
      file);
}

// Each picture by itself, so that one in the wrong place shows.
void expect_near(ByteView got, ByteView sent, std::size_t picture, std::size_t most_error) {
  ASSERT_EQ(got.size() / picture, sent.size() / picture);
  for (std::size_t at = 0; at < got.size(); at += picture) {
    std::size_t error = 0;
    for (std::size_t i = at; i < at + picture; ++i) error += std::abs(got[i] - sent[i]);
    EXPECT_LT(error, most_error * picture) << at / picture;
  }
}

TEST(OddEncoders, ACutFromOpenGopsDecodesFromItsKeyframeOn) {
  constexpr std::size_t kPicture = std::size_t{64} * 48;
  const Bytes whole = encoder({48}, {"eng"}, "-x264opts open-gop=1:b-adapt=0:bframes=3:keyint=24");
  const std::vector<Cut> cuts = cuts_of(whole);
  const auto second = std::ranges::find(cuts.begin() + 1, cuts.end(), true, &Cut::keyframe);
  const Bytes cut = bytes_of(std::span{second, cuts.end()});
  const Bytes sent = decoded(whole);
  const Scratch scratch;
  ASSERT_EQ(export_recording(event_of({cut, whole}), scratch / "all.mp4"), Omissions{});
  const Bytes got = decoded(contents(scratch / "all.mp4"));
  ASSERT_EQ(got.size() / kPicture, 51 + 75);
  expect_near(ByteView{got}.first(51 * kPicture), ByteView{sent}.last(51 * kPicture), kPicture, 3);
  EXPECT_TRUE(std::ranges::equal(ByteView{got}.last(sent.size()), sent)) << "an IDR picture is copied again";
  EXPECT_TRUE(pictures_of(Exported{event_of({cut})}.file) == pictures_of(cut))
      << "a .ts has the encoder's bytes";
}

TEST(OddEncoders, ACutFromIntraRefreshHasEveryPictureAndIsCleanAfterOneSweep) {
  constexpr std::size_t kPicture = std::size_t{64} * 48;
  const Bytes whole = encoder({48}, {"eng"}, "-x264opts intra-refresh=1:bframes=0:keyint=24");
  const std::vector<Cut> cuts = cuts_of(whole);
  const auto second = std::ranges::find(cuts.begin() + 1, cuts.end(), true, &Cut::keyframe);
  const Bytes cut = bytes_of(std::span{second, cuts.end()});
  const Bytes sent = decoded(whole);
  const Scratch scratch;
  EXPECT_EQ(past::export_site(event_of({cut}), scratch / "site"), Omissions{});
  ASSERT_EQ(export_recording(event_of({cut}), scratch / "all.mp4"), Omissions{});
  const Bytes got = decoded(contents(scratch / "all.mp4"));
  ASSERT_EQ(got.size() / kPicture, pictures_of(cut).size());
  expect_near(ByteView{got}.last(25 * kPicture), ByteView{sent}.last(25 * kPicture), kPicture, 3);
}

TEST(OddEncoders, AFileDecodesPastALossAndCopiesTheOtherKeyframeIntervals) {
  constexpr std::size_t kPicture = std::size_t{64} * 96;
  const Bytes whole = encoder({96}, {"eng"}, "-qp 8");
  const Bytes sent = decoded(whole);
  std::vector<Bytes> inputs{without(whole, kVideoPid, 31, 38)};
  for (const std::pair<int, int>& lost : {std::pair{25, 3}, {26, 0}, {30, 1}, {49, 1}}) {
    int seen = 0;
    inputs.push_back(edited(whole, kVideoPid, [&](int count, ByteSpan /*packet*/) {
      return count != lost.first || seen++ != lost.second;
    }));
  }
  for (const Bytes& input : inputs) {
    SCOPED_TRACE(&input - inputs.data());
    const Scratch scratch;
    ASSERT_EQ(export_recording(event_of({input}), scratch / "all.mp4"), Omissions{});
    const Bytes got = decoded(contents(scratch / "all.mp4"));
    ASSERT_GE(got.size() / kPicture, pictures_of(input).size() - 1);
    EXPECT_TRUE(std::ranges::equal(ByteView{got}.first(25 * kPicture), ByteView{sent}.first(25 * kPicture)));
    EXPECT_TRUE(std::ranges::equal(ByteView{got}.last(25 * kPicture), ByteView{sent}.last(25 * kPicture)));
  }
}

TEST(OddEncoders, AWholeFileOfOpenGopsIsCopiedButCannotBeSoughtIn) {
  const Bytes whole = encoder({48}, {"eng"}, "-x264opts open-gop=1:b-adapt=0:bframes=3:keyint=24");
  const Scratch scratch;
  ASSERT_EQ(export_recording(event_of({whole}), scratch / "all.mp4"), Omissions{});
  const Bytes file = contents(scratch / "all.mp4");
  EXPECT_TRUE(decoded(file) == decoded(whole));
  known_issue(
      [&] { filter("ffmpeg -v quiet -xerror -err_detect explode -ss 1.5 -i /dev/stdin -f null -", file); });
}

TEST(OddEncoders, EachChunkOfASiteOfOpenGopsDecodesByItself) {
  const Bytes whole = encoder({48}, {"eng"}, "-x264opts open-gop=1:b-adapt=0:bframes=3:keyint=24");
  const Scratch scratch;
  ASSERT_EQ(past::export_site(event_of({whole}), scratch / "site"), Omissions{});
  Bytes got;
  for (int chunk = 1; chunk <= 4; ++chunk)
    got = join({got, decoded(contents(scratch / fmt::format("site/r0/{}.ts", chunk)))});
  expect_near(got, decoded(whole), std::size_t{64} * 48, 3);
}

TEST(OddEncoders, ASiteHasTheLeadingPicturesOfAnOpenGopWhoseHeaderDiffers) {
  const Bytes whole = encoder({48}, {"eng"}, "-x264opts open-gop=1:b-adapt=0:bframes=3:keyint=24");
  Bytes changed = whole;
  const Bytes sps{0, 0, 1, 0x67};
  const auto first = std::ranges::search(changed, sps);
  ASSERT_FALSE(first.empty());
  ++first.end()[2];  // Its level.
  const Scratch scratch;
  ASSERT_EQ(past::export_site(event_of({changed}), scratch / "site"), Omissions{});
  Bytes got;
  for (int chunk = 1; chunk <= 4; ++chunk)
    got = join({got, decoded(contents(scratch / fmt::format("site/r0/{}.ts", chunk)))});
  const Bytes sent = decoded(whole);
  ASSERT_EQ(got.size(), sent.size());
  expect_near(got, sent, std::size_t{64} * 48, 3);
}

TEST(OddEncoders, AFileShowsEachPictureInItsShapeThoughThePixelsChangeTheirs) {
  for (const std::string codec :
       {"libx264", "libx265 -x265-params log-level=none:pools=none:open-gop=0", "mpeg2video"}) {
    SCOPED_TRACE(codec);
    const auto sent = [&](const char* shape) {
      return encoder({48}, {"eng"}, fmt::format("-c:v {} -aspect {}", codec, shape));
    };
    const Scratch scratch;
    for (const char* name : {"all.mp4", "all.mkv"}) {
      ASSERT_EQ(export_recording(event_of({sent("16:9"), sent("4:3"), sent("4:3")}), scratch / name),
                Omissions{});
      const Bytes said = filter(
          "ffprobe -v error -select_streams v -show_entries frame=width,sample_aspect_ratio "
          "-of csv=p=0 /dev/stdin | grep : | cut -d, -f1,2 | uniq -c | xargs",
          contents(scratch / name));
      EXPECT_EQ((std::string{said.begin(), said.end()}), "75 86,1:1 150 64,1:1\n") << name;
    }
  }
}

TEST(OddEncoders, TheLastPictureLastsAsLongAsTheOthers) {
  EXPECT_EQ(probe_mp4(encoder({48}, {}, "-vf fps=60 -bf 0"), "avg_frame_rate"), "60/1\n");
}

enum class Rest { kCopied, kEncodedAnew };

// The highest rung lacks all before its second keyframe.
void expect_every_picture(const std::string& flags, Rest rest) {
  constexpr std::size_t kPicture = std::size_t{64} * 96;
  const Bytes whole = encoder({96, 48}, {"eng"}, flags);
  std::vector<AccessUnit> top = read_units(whole);
  std::erase_if(top, [](const AccessUnit& each) { return each.pid != kVideoPid; });
  const auto keyframe = std::ranges::find(top.begin() + 1, top.end(), true, &AccessUnit::keyframe);
  const Bytes late = without(whole, kVideoPid, 0, static_cast<int>(keyframe - top.begin()));
  const std::size_t enlarged = (keyframe->pts - top[0].pts) * 25 / kTsTicksPerSecond;
  const Bytes sent = decoded(whole);
  for (const char* name : {"all.mp4", "all.mkv", "all.ts"}) {
    SCOPED_TRACE(flags + name);
    const Scratch scratch;
    ASSERT_EQ(export_recording(event_of({late}), scratch / name).value(), Omissions{});
    const Bytes got = decoded(contents(scratch / name));
    ASSERT_EQ(got.size(), 75 * kPicture);
    expect_near(ByteView{got}.subspan(enlarged * kPicture), ByteView{sent}.subspan(enlarged * kPicture),
                kPicture, 3);
    EXPECT_EQ(std::ranges::equal(ByteView{got}.subspan(enlarged * kPicture),
                                 ByteView{sent}.subspan(enlarged * kPicture)),
              rest == Rest::kCopied);
    std::size_t error = 0;
    for (std::size_t i = 0; i < enlarged * kPicture; ++i) error += std::abs(got[i] - sent[i]);
    EXPECT_LT(error, 10 * enlarged * kPicture);
  }
}

TEST(OddEncoders, AFileHasEveryPictureAtFullSizeThoughTheHighestRungBeginsASecondLate) {
  for (const char* flags : {"", "-bf 0 -profile:v baseline", "-g:v:1 50",
                            "-c:v libx265 -x265-params log-level=none:pools=none:open-gop=0:scenecut=0"})
    expect_every_picture(flags, Rest::kCopied);
}

TEST(OddEncoders, AFileHasEveryPictureThoughTheHighestRungBeginsLateAtAnOpenGop) {
  for (const char* more : {"-g 12", "-g 24", "-g 32", "-g 24 -b-pyramid 0", "-g 24 -flags:v:0 +ildct",
                           "-g 24 -pix_fmt yuv444p10"})
    expect_every_picture(fmt::format("-x264opts open-gop=1:b-adapt=0:bframes=3 {}", more),
                         Rest::kEncodedAnew);
  expect_every_picture(
      "-g 24 -c:v libx265 -x265-params log-level=none:pools=none:scenecut=0:b-adapt=0:bframes=3",
      Rest::kEncodedAnew);
}

TEST(OddEncoders, AFileHasEveryPictureThoughTheHighestRungOfAnOlderCodecBeginsLate) {
  for (const char* more : {"", "-g 24 -bf 2", "-g 24 -bf 2 -flags +cgop", "-c:v mpeg4"})
    expect_every_picture(fmt::format("-c:v mpeg2video -sc_threshold 1000000000 {}", more),
                         Rest::kEncodedAnew);
}

TEST(OddEncoders, AnEnlargedOpeningSpoilsNothingOfTheHighestRung) {
  const auto late = [](const std::string& flags) {
    return without(encoder({96, 48}, {"eng"}, flags), kVideoPid, 0, 21);
  };
  EXPECT_EQ(probe_mp4(late("-s:v:0 170x96 -s:v:1 86x48 -aspect:v:0 170:96 -aspect:v:1 86:48"),
                      "sample_aspect_ratio"),
            "1:1\n");
  for (const char* flags : {"-x264opts open-gop=1:b-adapt=0:bframes=3:keyint=24", "-c:v mpeg2video"})
    EXPECT_THAT(probe_mp4(late(flags), "r_frame_rate,nb_read_frames -count_frames"),
                ::testing::StartsWith("25/1,75"))
        << flags;
}

TEST(OddEncoders, SlidesThatARungLacksCountForAsLongAsTheyAreShown) {
  const Bytes slides = encoder({96, 48}, {},
                               "-vf 'select=not(between(n\\,25\\,64)*mod(n-25\\,10))' -fps_mode passthrough "
                               "-bf 0 -force_key_frames 0,1,2.6");
  for (const int end : {29, 100}) {
    const Exported got{
        event_of({without(without(slides, kVideoPid, end == 29 ? 100 : 29, 100), kVideoPid + 1, 25, end)}),
        {.rung = "r1"}};
    EXPECT_THAT(got.outcome.value(),
                ::testing::ElementsAre(::testing::HasSubstr(end == 29 ? "1.60 s" : "1.24 s")));
  }
}

TEST(OddEncoders, ASiteFollowsAChangeOfCodec) {
  for (const char* flags :
       {"-c:a libmp3lame", "-c:v libx265 -x265-params log-level=none:pools=none:open-gop=0:scenecut=0"}) {
    SCOPED_TRACE(flags);
    const std::vector connections{encoder({64}, {"eng"}), encoder({64}, {"eng"}, flags)};
    const Scratch scratch;
    ASSERT_EQ(past::export_site(event_of(connections), scratch / "site"), Omissions{});
    const Bytes playlist = contents(scratch / "site/r0/live.m3u8");
    EXPECT_THAT((std::string{playlist.begin(), playlist.end()}),
                ::testing::ContainsRegex("DISCONTINUITY\n[^\n]*\n4.ts"));
    for (int number = 0; const Bytes& connection : connections) {
      Tracks got;
      for (int chunk = 0; chunk < 3; ++chunk)
        add_frames(got, contents(scratch / fmt::format("site/r0/{}.ts", ++number)));
      for (const auto& [name, frames] : frames_of(connection))
        EXPECT_FALSE(std::ranges::search(got[name], frames).empty()) << name << " up to " << number;
    }
  }
}

TEST(OddEncoders, TwoSoundsOfOneProgramAreNoCopies) {
  const Bytes ladder = two_rungs_and_two_sounds("-program st=0:st=2 -program st=1:st=2:st=3");
  const Exported got{event_of({ladder}), {.rung = "r1"}};
  EXPECT_EQ(got.outcome, Omissions{});
  EXPECT_TRUE(sounds_of(got.file, kSoundPid) == sounds_of(ladder, kVideoPid + 2));
}

TEST(OddEncoders, ARungKeepsItsOwnSoundThoughAnotherProgramsHasNoPause) {
  const Bytes whole = two_rungs_and_two_sounds("-program st=0:st=2 -program st=1:st=3");
  for (const int which : {0, 1}) {
    const Bytes ladder = without(whole, kVideoPid + 2 + which, 30, 100);
    const Exported got{event_of({ladder}), {.rung = which == 0 ? "" : "r1"}};
    EXPECT_EQ(got.outcome, Omissions{});
    EXPECT_TRUE(sounds_of(got.file, kSoundPid) ==
                std::vector<Frames>{sounds_of(ladder, kVideoPid + 2)[which]});
  }
}

TEST(OddEncoders, EqualCopiesOfTheSoundFillEachOthersGaps) {
  const Bytes whole = filter(
      "ffmpeg -v error -i - -map 0:v -map 0:a -map 0:a -c copy -pes_payload_size 0 "
      "-program st=0:st=2 -program st=1:st=3 -f mpegts -",
      encoder({96, 48}, {"eng"}, "-b:a 96k"));
  const Bytes ladder = without(without(whole, kVideoPid + 2, 70, INT32_MAX), kVideoPid + 3, 10, 40);
  for (const char* rung : {"", "r1"}) {
    const Exported got{event_of({ladder}), {.rung = rung}};
    EXPECT_EQ(got.outcome, Omissions{});
    EXPECT_TRUE(sounds_of(got.file, kSoundPid) == sounds_of(whole, kVideoPid + 3)) << rung;
  }
}

}  // namespace
}  // namespace mixcast::testing::encoders
