// Only the source is the recording. Each server transcodes what it has got of it, with its gaps and damage.

#include "media/pes_writer.h"
#include "media/rung_label.h"
#include "media/table_writer.h"
#include "origin/past/site_export.h"
#include "tests/join/servers.h"
#include "tests/recording/encoders.h"

namespace mixcast::testing::encoders {
namespace {

constexpr int kRungPid = 0x1e00;
constexpr int kInterval = 50;
constexpr int kPictures = 8 * kInterval;
constexpr const char* kScrolling = "testsrc2=s=160x90:r=25,scroll=h=0.01";

Bytes source(const std::string& flags = "-bf 0", const std::string& picture = kScrolling, int seconds = 16) {
  return encode({.picture = picture,
                 .audio = fmt::format("anoisesrc=r=48000:seed={}", seconds),
                 .codecs = fmt::format("-c:v libx264 -qp 20 -c:a aac -g 50 -t {} {}", seconds, flags)});
}

// It lacks one TS packet of each of those pictures.
Bytes damaged(ByteView stream, const std::set<int>& pictures) {
  std::map<int, int> packets;
  return edited(stream, kVideoPid, [&](int picture, ByteSpan /*packet*/) {
    return ++packets[picture] != (picture % kInterval == 0 ? 3 : 2) || !pictures.contains(picture);
  });
}

// The ladder that a server makes of that input, laid out as by RungMerger.
Bytes transcoded(const Bytes& input, int kbps = 200, std::pair<int, int> skipped = {}) {
  std::vector<AccessUnit> rung = read_units(filter(
      fmt::format(
          "ffmpeg -v quiet -copyts -threads 1 -i - -c:a copy -vf scale=-2:72 -threads 1 -preset veryfast "
          "-c:v libx264 -tune zerolatency -force_key_frames source -forced-idr 1 -b:v {}k "
          "-x264-params keyint=infinite:scenecut=0 -fps_mode passthrough "
          "-enc_time_base:v 1/90000 -mpegts_copyts 1 -f mpegts -",
          kbps),
      input));
  std::erase_if(rung, [](const AccessUnit& each) { return each.pid != kVideoPid; });
  rung.erase(rung.begin() + skipped.first, rung.begin() + std::min<int>(skipped.second, std::ssize(rung)));
  Bytes ladder;
  std::map<int, int> counters;
  const auto append = [&](ByteView bytes) { ladder.insert(ladder.end(), bytes.begin(), bytes.end()); };
  auto next = rung.begin();
  const auto append_rung = [&](std::int64_t until) {
    for (; next != rung.end() && next->pts < until; ++next)
      append_pes(ladder, kRungPid, counters[kRungPid],
                 {PesPacket::kVideoStream, {{{next->pts, next->pts}}, next->keyframe}, next->bytes});
  };
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(input)) {
    tables.observe(packet);
    if (tables.is_table(packet)) continue;
    const auto time = packet.pid() == kVideoPid ? packet.dts() : std::nullopt;
    const bool is_keyframe = time && packet.random_access();
    const auto keyframe = std::ranges::find(next, rung.end(), true, &AccessUnit::keyframe);
    const std::int64_t next_keyframe = keyframe != rung.end() ? keyframe->pts : INT64_MAX;
    if (time) append_rung(is_keyframe ? next_keyframe : std::min(*time + 1, next_keyframe));
    if (is_keyframe) {
      const Bytes label = rung_label(std::vector<std::string>{"source", "72p"});
      const std::vector<ProgramMap> programs{
          tables.main(), {2, kRungPid + 1, kRungPid, {{kRungPid, 0x1b, label}, tables.streams()[1]}}};
      append(section_packets(kPatPid, pat_section(1, 0, programs), counters[kPatPid]));
      for (const ProgramMap& each : programs)
        append(section_packets(each.pmt_pid, pmt_section(each, 0), counters[each.pmt_pid]));
    }
    append(packet.bytes());
    if (is_keyframe && next_keyframe < *time + kTsTicksPerSecond) append_rung(next_keyframe + 1);
  }
  append_rung(INT64_MAX);
  return ladder;
}

Frames units_of(ByteView stream, int pid) {
  Frames units;
  for (AccessUnit& unit : read_units(stream)) {
    if (unit.pid == pid) units.push_back(std::move(unit.bytes));
  }
  return units;
}

// It fails at any flaw in the stream, as Chromium does.
Bytes thumbnails(const Bytes& file, int track = 0) {
  return filter(
      fmt::format(
          "ffmpeg -v error -xerror -err_detect explode -i /dev/stdin -map 0:v:{} -fps_mode passthrough "
          "-vf scale=32:18:flags=area,format=gray -f rawvideo -",
          track),
      file);
}

void expect_alike(const Bytes& got, const Bytes& sent) {
  constexpr std::size_t kPixels = std::size_t{32} * 18;
  ASSERT_EQ(got.size() / kPixels, sent.size() / kPixels);
  std::map<std::size_t, int> wrong;  // By picture.
  for (std::size_t i = 0; i < got.size(); ++i) wrong[i / kPixels] += std::abs(got[i] - sent[i]) > 24 ? 1 : 0;
  std::erase_if(wrong, [](const auto& each) { return each.second < 4; });
  EXPECT_THAT(wrong, ::testing::IsEmpty());
}

// Returns the rung's pictures.
Frames expect_whole_rung(const StreamPlayer& play, const Bytes& sent) {
  const Exported rung{play, {.rung = "72p"}};
  EXPECT_EQ(rung.outcome, Omissions{});
  expect_alike(thumbnails(rung.file), thumbnails(sent));
  EXPECT_THAT(frames_of(rung.file), ::testing::Contains(::testing::Key("72p")));
  std::int64_t last = 0;
  for (const AccessUnit& unit : read_units(rung.file)) {
    if (unit.pid != kVideoPid) continue;
    EXPECT_GT(unit.dts, std::exchange(last, unit.dts));
  }
  return pictures_of(rung.file);
}

// Returns the stream as stdout has it.
Bytes expect_joined(const Servers& servers, const Bytes& sent) {
  const Servers::Export joined = servers.exported(joiner::Stamps::kContinued);
  EXPECT_FALSE(joined.named);
  for (const int pid : {kVideoPid, kSoundPid})
    EXPECT_TRUE(units_of(joined.stream, pid) == units_of(sent, pid));
  expect_whole_rung(
      [&](const SegmentVisitor& visit) {
        for (const Segment& clip : joined.clips) std::ignore = visit(clip);
        return Result<>{};
      },
      sent);
  return servers.exported().stream;
}

Bytes expect_mended(const Bytes& sent, const std::set<int>& at_primary, const std::set<int>& at_standby) {
  SCOPED_TRACE(::testing::PrintToString(std::pair{at_primary, at_standby}));
  Servers servers;
  servers.act(cuts_of(transcoded(damaged(sent, at_primary))));
  servers.stand_by(cuts_of(transcoded(damaged(sent, at_standby), 220)));
  return expect_joined(servers, sent);
}

TEST(TranscodedRung, HasNoFlawWhereOneServerHadTheIntervalWhole) {
  const Bytes sent = source();
  for (const int picture : {150, 151, 175, 190, 199}) {
    const Bytes stream = expect_mended(sent, {picture}, {130, 220});
    expect_alike(thumbnails(stream, 1), thumbnails(sent));
  }
}

TEST(TranscodedRung, HasNoFlawThoughBothServersHadDamageInOneInterval) {
  for (const char* flags : {"-bf 0", "-bf 2", "-x264opts open-gop=1:b-adapt=0:bframes=3"}) {
    SCOPED_TRACE(flags);
    const Bytes sent = source(flags);
    expect_mended(sent, {160}, {181});
    expect_mended(sent, {181}, {160});
  }
}

TEST(TranscodedRung, IsWholeAfterAFailover) {
  const Bytes sent = source();
  const std::vector<Cut> primary = cuts_of(transcoded(sent));
  for (const int dies : {200, 201, 230, 249}) {
    SCOPED_TRACE(dies);
    Servers servers;
    servers.act({primary.begin(), primary.begin() + dies});
    servers.act(cuts_of(transcoded(sent, 220)));
    expect_alike(thumbnails(expect_joined(servers, sent), 1), thumbnails(sent));
  }
}

// After a reconnect, timestamps begin anew. After a transcoder's crash they go on.
TEST(TranscodedRung, IsWholeThoughTheTranscodersResumeApart) {
  const std::vector parts{source("-bf 0", kScrolling, 6),
                          source("-bf 0", kScrolling + std::string{",hflip"}, 10)};
  for (const std::vector<Bytes>& connections : {parts, std::vector<Bytes>{source()}}) {
    const Bytes sent = Exported{event_of(connections)}.file;
    const auto input = [&](int kbps, int missing) {
      std::vector<Cut> cuts;
      for (const Bytes& each : connections) {
        const int from = cuts.empty() ? 3 * kInterval : 0;
        const Bytes ladder = transcoded(each, kbps, {from, from + missing * kInterval});
        std::ranges::copy(cuts_of(ladder, std::ssize(cuts) * 40ms), std::back_inserter(cuts));
      }
      return cuts;
    };
    for (const auto& [first, second, dies] : {std::tuple{2, 1, 220}, {1, 2, 220}, {0, 3, 176}, {2, 2, 260}}) {
      SCOPED_TRACE(fmt::format("{} connections: {} {} {}", connections.size(), first, second, dies));
      Servers servers;
      const std::vector<Cut> primary = input(200, first);
      servers.act({primary.begin(), primary.begin() + dies});
      servers.act(input(220, second));
      expect_joined(servers, sent);
    }
  }
}

TEST(TranscodedRung, OnlyAShortIntervalIsMadeAgain) {
  for (const char* flags : {"-bf 0", "-bf 2", "-x264opts open-gop=1:b-adapt=0:bframes=3"}) {
    const Bytes sent = source(flags);
    const Bytes ladder = transcoded(sent);
    const Frames stored = units_of(ladder, kRungPid);
    for (const auto& [from, to] : {std::pair{0, 100}, {102, 150}, {kPictures - 1, kPictures}}) {
      SCOPED_TRACE(fmt::format("{} from {}", flags, from));
      const Frames got = expect_whole_rung(event_of({without(ladder, kRungPid, from, to)}), sent);
      ASSERT_EQ(got.size(), kPictures);
      for (int at = 0; at < kPictures; ++at)
        ASSERT_EQ(got[at] == stored[at], at < from - from % kInterval || at >= to) << at;
    }
  }
}

TEST(TranscodedRung, SlidesThatNoTranscoderKeptUpWithAreInEveryExport) {
  const Bytes sent = source("-bf 0 -g 4", "testsrc2=s=160x90:r=2");
  const StreamPlayer play = event_of({without(transcoded(sent), kRungPid, 0, kPictures)});
  expect_whole_rung(play, sent);
  const Scratch scratch;
  EXPECT_EQ(export_recording(play, scratch / "rung.mp4", {.rung = "72p"}), Omissions{});
  expect_alike(thumbnails(contents(scratch / "rung.mp4")), thumbnails(sent));
  EXPECT_EQ(past::export_site(play, scratch / "site"), Omissions{});
  const Bytes site = filter(
      fmt::format("ffmpeg -v error -i {} -c copy -f mpegts -", (scratch / "site/72p/live.m3u8").string()));
  EXPECT_EQ(frames_of(site)["72p"].size(), 32);
}

// Input that is adopted after a crash has no rungs and no tables, and may hold a later connection.
TEST(TranscodedRung, IsMadeOfInputThatNoTranscoderHasSeen) {
  const Bytes first = source("-bf 2", kScrolling, 6);
  const Bytes second = source("-bf 0", kScrolling + std::string{",hflip"}, 4);
  const Bytes adopted = without(without(second, kPatPid, 0, INT32_MAX), kPmtPid, 0, INT32_MAX);
  expect_whole_rung(event_of({transcoded(first, 200, {120, kPictures}), adopted, transcoded(first)}),
                    Exported{event_of({first, second, first})}.file);
}

TEST(TranscodedRung, WithoutRoomToMakeItAgainItIsCopiedAndItsHoleNamed) {
  const Bytes ladder = without(transcoded(source()), kRungPid, 102, 150);
  const Exported got{event_of({ladder}), {.rung = "72p", .neighbor = "/no/such/folder/file"}};
  EXPECT_THAT(got.outcome.value(), ::testing::ElementsAre(::testing::HasSubstr("could not be encoded anew"),
                                                          ::testing::HasSubstr("has no video for 1.92 s")));
  EXPECT_TRUE(pictures_of(got.file) == units_of(ladder, kRungPid));
}

}  // namespace
}  // namespace mixcast::testing::encoders
