// Joins real FFmpeg output at random places. An export is exact if it has every slice and every byte of audio
// once and in order, and named if it says that it may not have. SEED and ROUNDS choose other and more joins.

#include "base/random.h"
#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

const std::string kStill = "smptebars=s=160x90:r=25";
const std::string kSilence = "anullsrc=r=48000:cl=mono";
const std::string kSteady = "-c:v libx264 -qp 25 -tune zerolatency -c:a aac";
const std::string kShared = "shared";  // One muxer feeds every server that has this route.
const std::string kRtmp = "rtmp";
const std::string kWoven = " -metadata woven=1";

enum class Story { kTakeover, kLosses, kLossesAtOnce, kThreeTakes };
enum class Outcome { kExact, kNamed, kEither };

struct Case {
  std::string name;
  std::array<std::string, 2> routes;  // The options of each server's muxer.
  Show show;
  Outcome outcome = Outcome::kExact;
  Story story = Story::kTakeover;
  std::array<int, 2> connects{0, 4};  // At which keyframe the successor's input may begin.
  std::array<Duration, 2> dies{8s, 18s};
  Duration late = 1s;
  std::optional<Show> second_encoder;
  int seed = 1;
  int rounds = 12;
};

std::ostream& operator<<(std::ostream& out, const Case& each) { return out << each.name; }

Show with_audio(const std::string& codec) { return {.codecs = "-c:v libx264 -b:v 300k " + codec}; }

const Show kSlate{fmt::format("{}:d=8[a];{}[b];[a][b]concat[out0]", kMoving, kStill),
                  fmt::format("{}:d=8,apad", kNoise), kSteady};
const Show kSilentStill{kStill, kSilence, kSteady};
const Show kSilentLoop{
    kMoving, kSilence, kSteady, {0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1}};
const Show kShownTwice{
    kMoving, kSilence, kSteady, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}};
const Show kUneven{fmt::format(R"({},select='gt(random(0)\,0.3)')", kMoving), kNoise,
                   "-c:v libx264 -b:v 300k -fps_mode vfr -c:a aac"};
const Show kHevc{
    .codecs = "-c:v libx265 -b:v 300k -x265-params log-level=none:pools=none:open-gop=0:scenecut=0 -c:a aac"};

const std::vector<Case> kCases{
    {"OneMuxer", {kShared, kShared}},
    {"TwoMuxers", {"", kPrompt}},
    {"EqualOptions", {"", ""}},
    {"Mp2", {"", ""}, with_audio("-c:a mp2 -b:a 128k")},
    {"Ac3", {"", kPrompt}, with_audio("-c:a ac3")},
    {"Opus", {"", kPrompt}, with_audio("-c:a libopus")},
    {"TwoAudioTracks", {"", "-pes_payload_size 1000"}, with_audio("-map 1 -c:a:0 aac -c:a:1 ac3")},
    {"ConstantRate", {"-muxrate 900k", kPrompt}},
    {"Silence", {"", "-muxdelay 0.5"}, {.audio = kSilence}},
    {"AudioInsidePictures", {kWoven, kPrompt + kWoven}},
    {"Hevc", {"", kPrompt}, kHevc},
    {"TimestampsWrap", {"-copyts -output_ts_offset 95433", "-output_ts_offset 95437"}},
    {"Rtmp", {kRtmp, kRtmp}},
    {"RtmpAndMpegTs", {kRtmp, kShared}},
    {.name = "RtmpDiesInASilentSlate",
     .routes{kRtmp, kRtmp},
     .show = kSlate,
     .connects{0, 3},
     .dies{12s, 19s}},
    {"RtmpStillWithLiveAudio", {kRtmp, kRtmp}, {kStill, kNoise, kSteady}},
    {.name = "ThreeTakes", .routes{"", kRtmp}, .story = Story::kThreeTakes},
    {.name = "LossesWithOneMuxer", .routes{kShared, kShared}, .story = Story::kLosses},
    {.name = "LossesInOtherBytes",
     .routes{kShared, kShared},
     .show{.codecs = "-c:v libx264 -b:v 300k -x264opts aq-strength=0.728:ipratio=1.34 -c:a aac"},
     .story = Story::kLosses},
    {.name = "LossesWithTwoMuxers", .routes{"", kPrompt}, .story = Story::kLosses},
    {.name = "LossesAtAVariableFrameRate",
     .routes{kShared, kShared},
     .show = kUneven,
     .story = Story::kLosses},
    {"LossesAtOnceWithOneMuxer", {kShared, kShared}, {}, Outcome::kEither, Story::kLossesAtOnce},
    {"LossesAtOnceWithTwoMuxers", {"", kPrompt}, {}, Outcome::kEither, Story::kLossesAtOnce},
    // In some of these rounds, a loss shows only at a picture that the export takes from the other input.
    {.name = "HiddenLossesWithOneMuxer",
     .routes{kShared, kShared},
     .outcome = Outcome::kEither,
     .story = Story::kLossesAtOnce,
     .seed = 8101,
     .rounds = 150},
    {.name = "HiddenLossesWithTwoMuxers",
     .routes{"", kPrompt},
     .outcome = Outcome::kEither,
     .story = Story::kLossesAtOnce,
     .seed = 8101,
     .rounds = 50},
    {"RtmpHasOnlyASilentStill", {kRtmp, kRtmp}, kSilentStill, Outcome::kNamed, Story::kTakeover, {2, 6}},
    {"RtmpHasOnlyASilentLoop", {kRtmp, kRtmp}, kSilentLoop, Outcome::kNamed, Story::kTakeover, {2, 6}},
    {"TwoMuxersHaveOnlyASilentStill", {"", ""}, kSilentStill, Outcome::kNamed, Story::kTakeover, {2, 6}},
    {.name = "TwoEncoders",
     .routes{kShared, kShared},
     .outcome = Outcome::kNamed,
     .second_encoder = Show{.codecs = "-c:v libx264 -b:v 250k -c:a aac -b:a 64k"}},
    {"TwoMuxersShareLittle",
     {"", kPrompt},
     {},
     Outcome::kEither,
     Story::kTakeover,
     {6, 6},
     {6200ms, 10s},
     100ms},
    {"RtmpSharesLittle",
     {kRtmp, kRtmp},
     {},
     Outcome::kEither,
     Story::kTakeover,
     {6, 6},
     {6200ms, 10s},
     100ms},
    {"AClipComesTwice", {kRtmp, kRtmp}, kShownTwice, Outcome::kNamed, Story::kTakeover, {10, 10}, {7s, 10s}},
};

class Trial : public ::testing::TestWithParam<Case> {
 protected:
  // What a server gets whose connection begins at that keyframe.
  const std::vector<Cut>& deliver(const Bytes& source, const std::string& route, int keyframe) {
    std::vector<Cut>& cuts = delivered_[{&source, route, keyframe}];
    if (!cuts.empty()) return cuts;
    const std::string copy = "ffmpeg -v error -i - -map 0:v -map 0:a -c copy";
    cuts = cuts_of(route == kShared ? filter(copy + " -f mpegts -", source) : source);
    cuts.erase(cuts.begin(),
               std::ranges::find_if(cuts, [&](const Cut& cut) { return cut.keyframe && keyframe-- == 0; }));
    if (route == kShared) return cuts;
    const std::string options =
        route != kRtmp
            ? route
            : fmt::format("-f flv - | {} {} -mpegts_transport_stream_id {}", copy, kPrompt, kRemuxedStreamId);
    const Bytes stream = filter(fmt::format("{} {} -f mpegts -", copy, options), bytes_of(cuts));
    return cuts = cuts_of(route.ends_with(kWoven) ? woven(stream) : stream,
                          cuts.front().born.time_since_epoch() - kShowBegins.time_since_epoch());
  }

  std::vector<Cut> late(std::vector<Cut> cuts) {
    const Duration by = random.between(-GetParam().late, GetParam().late);
    for (Cut& cut : cuts) cut.born += by;
    return cuts;
  }

  // It ends at any packet.
  std::vector<Cut> until(std::vector<Cut> cuts, Duration end) {
    std::erase_if(cuts, [&](const Cut& cut) {
      return cut.born.time_since_epoch() > kShowBegins.time_since_epoch() + end;
    });
    Cut& last = cuts.back();
    last.media.resize(last.size = kTsPacketBytes * (1 + random.below(last.size / kTsPacketBytes)));
    return cuts;
  }

  // Without a burst of 1 to 32 datagrams from that picture on.
  std::vector<Cut> with_loss(const std::vector<Cut>& cuts, std::size_t picture) {
    Bytes stream = bytes_of(cuts);
    const std::size_t at = bytes_of(std::span{cuts}.first(picture)).size() / 1316 * 1316;
    const std::size_t datagrams =
        std::array<std::size_t, 5>{1, 1, 2, 16, 1 + random.below(32)}[random.below(5)];
    stream.erase(stream.begin() + at, stream.begin() + at + 1316 * datagrams);
    return cuts_of(stream);
  }

  Servers::Export join_once(const Bytes& source, const Bytes& second_source) {
    const Case& how = GetParam();
    const std::size_t first = random.below(2);
    const auto input = [&](std::size_t server, int keyframe) {
      return deliver(server == 0 ? source : second_source, how.routes[(first + server) % 2], keyframe);
    };
    Servers servers;
    if (how.story == Story::kLosses || how.story == Story::kLossesAtOnce) {
      const std::size_t apart = how.story == Story::kLosses ? 75 : 0;
      const auto lossy = [&](std::size_t server) {
        const std::size_t at = 30 + apart * server;
        return with_loss(with_loss(input(server, 0), at + 150 + random.below(10)), at + random.below(10));
      };
      servers.act(lossy(0));
      servers.stand_by(late(lossy(1)));
      return servers.exported();
    }
    const Duration dies = random.between(how.dies[0], how.dies[1]);
    const int connects =
        how.connects[0] + static_cast<int>(random.below(how.connects[1] - how.connects[0] + 1));
    const std::size_t unheard = random.below(2) * random.below(4);
    servers.act(until(input(0, 0), dies));
    if (how.story == Story::kThreeTakes)
      servers.act(late(until(input(1, connects), dies + random.between(100ms, 1500ms))));
    servers.act(late(how.story == Story::kThreeTakes ? input(2, 3) : input(1, connects)), unheard);
    return servers.exported();
  }

  Random random{static_cast<std::uint64_t>(setting("SEED", GetParam().seed))};

 private:
  std::map<std::tuple<const Bytes*, std::string, int>, std::vector<Cut>> delivered_;
};

TEST_P(Trial, IsExactOrNamed) {
  const Case& how = GetParam();
  const bool hevc = how.show.codecs == kHevc.codecs;
  const Bytes source = encode(how.show);
  const Bytes second = how.second_encoder ? encode(*how.second_encoder) : Bytes{};
  const auto essence = essence_of(bytes_of(deliver(source, kShared, 0)), hevc);
  ASSERT_GE(essence.size(), 2);
  int named = 0;
  for (int round = 0; round < setting("ROUNDS", how.rounds); ++round) {
    const Servers::Export result = join_once(source, second.empty() ? source : second);
    named += result.named;
    const std::string wrong = differences(essence_of(result.stream, hevc), essence);
    EXPECT_TRUE(result.named || wrong.empty()) << "round " << round << " is silently wrong: " << wrong;
    EXPECT_NE(how.outcome, result.named ? Outcome::kExact : Outcome::kNamed) << "round " << round;
  }
  fmt::print("{}: {} named\n", how.name, named);
}

INSTANTIATE_TEST_SUITE_P(, Trial, ::testing::ValuesIn(kCases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace mixcast::testing
