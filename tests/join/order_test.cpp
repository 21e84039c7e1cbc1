// Whatever the cuts at a seam have made of it, an export that repeats a frame says so.

#include "tests/join/servers.h"
#include "tests/join/studio.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing {
namespace {

// Whether the stitcher names the change from one take, before that picture, to another at its `next`. The
// seam knows only what the first has before it and the second behind it, so no cut can mend anything.
bool is_named(const std::vector<Cut>& one, int end, const std::vector<Cut>& other, int next) {
  const std::array takes{numbered(one, 0, 0), numbered(other, 0, 0)};
  const auto read = [&](const Clip& clip) {
    return *std::ranges::lower_bound(takes[clip.stretch], clip.segment, {}, &Segment::id);
  };
  joiner::Stitcher stitcher{joiner::Stamps::kContinued, read, [](const Segment&) { return Result<>{}; }};
  for (const Segment& each : std::span{takes[0]}.first(end))
    std::ignore = stitcher.add(Clip::all_of(each, 0), each);
  for (const Segment& each : std::span{takes[1]}.subspan(next)) {
    Clip clip = Clip::all_of(each, 1);
    if (&each == &takes[1][next]) clip.seam = std::make_shared<Seam>();
    std::ignore = stitcher.add(clip, each);
  }
  std::ignore = stitcher.finish();
  return !stitcher.unproved().empty();
}

Bytes remuxed(const Bytes& stream, const std::string& flags) {
  return filter("ffmpeg -v error -i - -map 0 -c copy " + flags + " -f mpegts -", stream);
}

TEST(Order, PicturesThatRepeatOrStepBackAreNamed) {
  const std::vector<Cut> cuts = cuts_of(encode({.codecs = "-t 8 -c:v libx264 -an"}));
  EXPECT_FALSE(is_named(cuts, 110, cuts, 110));
  for (const int next : {109, 99, 50}) EXPECT_TRUE(is_named(cuts, 110, cuts, next)) << next;
}

TEST(Order, AudioThatRepeatsIsNamed) {
  for (const char* codec : {"aac", "mp2", "ac3", "libopus"}) {
    const Bytes show = encode({.codecs = fmt::format("-t 8 -c:v libx264 -bf 0 -c:a {}", codec)});
    const std::vector<Cut> prompt = cuts_of(show);
    std::vector<Cut> lagging = prompt;
    for (std::size_t i = 0; i < prompt.size(); ++i) {
      lagging[i].media.clear();
      for (const bool is_sound : {false, true}) {
        for (const TsPacket packet : ts_packets(prompt[is_sound && i > 0 ? i - 1 : i].media)) {
          if ((packet.pid() == kSoundPid) == is_sound)
            lagging[i].media.insert(lagging[i].media.end(), packet.bytes().begin(), packet.bytes().end());
        }
      }
    }
    EXPECT_FALSE(is_named(prompt, 110, prompt, 110)) << codec;
    EXPECT_TRUE(is_named(prompt, 110, lagging, 110)) << codec;
  }
}

// The encoder begins anew with a second language, and the servers change around then.
TEST(Order, ANewAudioTrackHasEachFrameOnce) {
  const Bytes first = encode({.codecs = "-t 8 -c:v libx264 -c:a aac"});
  const Bytes second = encode({.picture = "testsrc=s=160x90:r=25",
                               .audio = "anoisesrc=r=48000:seed=2",
                               .codecs = "-map 1 -t 8 -c:v libx264 -c:a aac -b:a:1 32k"});
  const auto input = [&](const std::string& flags) {
    std::vector<Cut> cuts = cuts_of(remuxed(first, flags));
    std::ranges::copy(cuts_of(remuxed(second, flags), 8s), std::back_inserter(cuts));
    return cuts;
  };
  const std::array inputs{input(kPrompt), input("")};
  const auto sent = essence_of(bytes_of(inputs[0]), false);
  int false_alarms = 0;
  for (int pair = 0; pair < 4; ++pair) {
    for (const int begins : {0, 190, 200}) {
      for (int dies = 201; dies < 216; ++dies) {
        SCOPED_TRACE(fmt::format("muxers {}, from {}, until {}", pair, begins, dies));
        Servers servers;
        servers.act({inputs[pair / 2].begin(), inputs[pair / 2].begin() + dies});
        servers.act({inputs[pair % 2].begin() + begins, inputs[pair % 2].end()});
        const Servers::Export result = servers.exported();
        EXPECT_EQ(differences(essence_of(result.stream, false), sent), "");
        false_alarms += result.fails ? 1 : 0;
      }
    }
  }
  EXPECT_LE(false_alarms, 2);
  known_issue([&] { EXPECT_EQ(false_alarms, 0); });
}

}  // namespace
}  // namespace mixcast::testing
