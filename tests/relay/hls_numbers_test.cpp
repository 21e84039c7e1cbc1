#include <gmock/gmock.h>

#include <cmath>

#include "tests/support/marked_hls.h"
#include "tests/support/packed_segments.h"

namespace mixcast::testing {
namespace {

constexpr Duration kFrame = 40ms;
constexpr EventTime kStart{1'800'000'000s};

// 25 pictures a second.
Segment picture(int number, bool is_keyframe, Duration shift = {}) {
  const Bytes media =
      join({is_keyframe ? tables() : Bytes{}, frame(1, is_keyframe, 1h + number * kFrame + shift)});
  return {number, kStart + number * kFrame, is_keyframe, media.size(), media};
}

std::ptrdiff_t pictures_in(const Hls& hls) {
  return std::ranges::count(read_units(fetched_from(hls, 0)), kVideoPid, &AccessUnit::pid);
}

// Checks each version of one server's playlist against RFC 8216, 4.3.3.1, 6.2.1 and 6.2.2.
class Server {
 public:
  void add(const Segment& segment) {
    hls.add(segment);
    if (std::exchange(text_, hls.playlist()) == hls.playlist()) return;
    const std::vector<ListedChunk> now = listed_by(hls);
    double length = 0;
    for (const ListedChunk& chunk : now) {
      EXPECT_EQ(seen.try_emplace(chunk.sequence, chunk).first->second, chunk);
      EXPECT_EQ(chunk.target, seen.begin()->second.target);
      EXPECT_LE(std::round(chunk.seconds), chunk.target);
      length += chunk.seconds;
    }
    EXPECT_TRUE(now.front() == seen.begin()->second || length > 3 * now.front().target - 0.001);
    EXPECT_GE(now.front().sequence, first_.sequence);
    EXPECT_GE(now.front().discontinuities, first_.discontinuities);
    first_ = now.front();
  }

  Hls hls;
  std::map<std::int64_t, ListedChunk> seen;

 private:
  std::optional<std::string> text_;
  ListedChunk first_;
};

TEST(HlsNumbers, ServersAgreeWheneverTheyJoinThroughSceneCutsAndReconnects) {
  for (int seed = 0; seed < 20 && !HasFailure(); ++seed) {
    Random random(seed);
    Chunker origin;
    Server early;
    Server late;
    const int joins = static_cast<int>(random.below(1000));
    // Beyond 2 s, it is the first interval that sets the target duration.
    const int gop = seed % 2 == 0 ? 10 + static_cast<int>(random.below(41)) : 25 * (3 + seed % 7);
    Duration shift{};
    for (int number = 0, last_keyframe = -gop; number < 4000; ++number) {
      const bool reconnects = number > gop && random.chance(0.002);
      shift += reconnects ? 1min : 0s;
      if (reconnects || number == last_keyframe + gop || (number > gop && random.chance(0.01)))
        last_keyframe = number;
      const Segment segment = marked(origin, picture(number, number == last_keyframe, shift));
      early.add(segment);
      if (number >= joins) late.add(segment);
    }
    EXPECT_GE(listed_by(late.hls).size(), 8) << seed;
    EXPECT_EQ(listed_by(late.hls), listed_by(early.hls)) << seed;
  }
}

TEST(HlsNumbers, AChunkThatIsCutShortDoesNotTakeTheWholeChunksName) {
  Chunker origin;
  Hls healthy;
  Hls paused;
  for (int number = 0; number <= 125; ++number) {
    const Segment segment = marked(origin, picture(number, number % 25 == 0));
    healthy.add(segment);
    if (number < 35 || number >= 75) paused.add(segment);
  }
  ASSERT_EQ(paused.listed().size(), 4);
  EXPECT_EQ(paused.listed()[0].name, healthy.listed()[0].name);
  EXPECT_LT(paused.listed()[1].length, healthy.listed()[1].length);
  EXPECT_EQ(healthy.chunk(paused.listed()[1].name), nullptr);
}

TEST(HlsNumbers, ALongerKeyframeIntervalIsNotCutAndRaisesEveryServersTarget) {
  Chunker origin;
  Hls early;
  Hls late;
  for (int number = 0; number < 1200; ++number) {
    const Segment segment =
        marked(origin, picture(number, number % 25 == 0 && (number <= 50 || number >= 250)));
    ASSERT_EQ(segment.chunk.has_value(), segment.keyframe) << number;
    early.add(segment);
    if (number >= 500) late.add(segment);
  }
  EXPECT_EQ(listed_by(late).back().target, 8);
  EXPECT_EQ(listed_by(late), listed_by(early));
}

TEST(HlsNumbers, AfterOneLongKeyframeIntervalThreeChunksOutlastTheTarget) {
  MarkedHls hls;
  for (int number = 0; number < 2500; ++number)
    hls.add(picture(number, number % 25 == 0 && (number == 0 || number >= 150)));
  for (const ListedChunk& chunk : listed_by(hls))
    EXPECT_EQ(std::pair(chunk.seconds, chunk.target), std::pair(3.0, 6));
}

TEST(HlsNumbers, AStandbyThatJoinedLateGoesOnWithTheOriginsNumbers) {
  Chunker origin;
  Chunker standby;
  std::map<int, ChunkMark> under_way;
  for (int number = 0; number < 1000; ++number) {
    const Segment segment = picture(number, number % 25 == 0, number < 100 ? 0s : 1min);
    const auto mark = origin.mark(segment);
    if (number < 310) continue;
    const auto own = standby.mark(segment);
    if (mark && number < 500) under_way[number] = *mark;
    if (under_way.contains(number - 30)) standby.align(number - 30, under_way[number - 30]);
    ASSERT_TRUE(number < 400 || own == mark) << number;
  }
}

TEST(HlsNumbers, ASuccessorThatHasMissedChunksGivesNoNumberAgain) {
  Chunker origin;
  Chunker standby;
  Hls edge;
  Hls successor;
  for (int number = 0; number < 400; ++number) {
    Segment segment = picture(number, number % 25 == 0);
    segment.id += number < 180 ? 0 : 2 * kTermSpan;
    if (number < 90) std::ignore = standby.mark(segment);
    segment = marked(number < 180 ? origin : standby, segment);
    edge.add(segment);
    if (number >= 180) successor.add(segment);
  }
  EXPECT_EQ(listed_by(edge).back(), listed_by(successor).back());
}

TEST(HlsNumbers, AServerThatHasMissedChunksOrARestartAgreesAgain) {
  for (const bool restarts : {false, true}) {
    Chunker origin;
    Server hit;
    Server late;
    for (int number = 0; number < 1000; ++number) {
      if (restarts && number == 400) origin = {};
      const Segment segment = marked(origin, picture(number, number % 25 == 0));
      if (number < 310 || number >= 400) hit.add(segment);
      if (number >= 600) late.add(segment);
    }
    EXPECT_EQ(listed_by(hit.hls).back().sequence, listed_by(late.hls).back().sequence);
    const auto placeholders =
        std::erase_if(hit.seen, [](const auto& each) { return each.second.name.starts_with("missed"); });
    EXPECT_EQ(hit.seen.size(), 13 + 23) << "every chunk that it had was listed";
    EXPECT_EQ(placeholders, restarts ? 0 : 3) << "an origin without its last mark leaps";
    EXPECT_TRUE(!restarts || listed_by(hit.hls) == listed_by(late.hls));
  }
}

TEST(HlsNumbers, AServerThatMissesReconnectionsKeepsTheOriginsDiscontinuityNumbers) {
  for (const int missed : {100, 150, 300}) {
    Chunker origin;
    Server hit;
    Server whole;
    for (int number = 0; number < 1000; ++number) {
      // The encoder reconnects at pictures 400, 450 and 500.
      const Duration shift = std::clamp(number / 50 - 7, 0, 3) * 1min;
      const Segment segment = marked(origin, picture(number, number % 25 == 0, shift));
      if (number < 310 || number >= 310 + missed) hit.add(segment);
      whole.add(segment);
    }
    EXPECT_EQ(listed_by(hit.hls), listed_by(whole.hls)) << missed;
    EXPECT_EQ(hit.seen.size(), whole.seen.size()) << missed;
  }
}

TEST(HlsChunks, AMissedChunkIsAGapThatHasNoBytesAndCannotStartAPlayer) {
  Chunker origin;
  Hls hls;
  for (int number = 0; number <= 150; ++number) {
    const Segment segment = marked(origin, picture(number, number % 25 == 0));
    if (number < 10 || number >= 100) hls.add(segment);
    ASSERT_EQ(hls.is_playable(), number == 150) << number;
  }
  ASSERT_EQ(listed_by(hls).size(), 6);
  for (const ListedChunk& chunk : listed_by(hls)) {
    const bool is_gap =
        hls.playlist()->find("#EXT-X-GAP\n#EXTINF:0.001,\n" + chunk.name) != std::string::npos;
    EXPECT_EQ(hls.chunk(chunk.name) == nullptr, is_gap) << chunk.name;
  }
  EXPECT_EQ(hls.listed().size(), 3);
}

TEST(HlsChunks, ASmallStepBackInTimestampsCostsNoPicture) {
  MarkedHls hls;
  for (int number = 0; number < 200; ++number) {
    const Segment segment = picture(number, number % 50 == 0, number % 30 == 29 ? -42ms : 0ms);
    hls.add(segment);
  }
  hls.end();
  EXPECT_EQ(pictures_in(hls), 200);
  EXPECT_EQ(listed_by(hls).front().discontinuities, listed_by(hls).back().discontinuities);
}

TEST(HlsChunks, ANewTrackWaitsForTheDiscontinuityAtTheNextKeyframe) {
  const Bytes pat = table_packet(kPatPid, with_crc({0, 0xb0, 13, 0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0}));
  const Bytes pmt = table_packet(
      kPmtPid, with_crc({2, 0xb0, 18, 0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0}));
  MarkedHls hls;
  for (int number = 0; number <= 75; ++number) {
    Segment segment = picture(number, number % 25 == 0);
    segment.media =
        join({number < 30 ? join({pat, pmt}) : tables(), frame(1, segment.keyframe, number * kFrame)});
    hls.add(segment);
  }
  const std::vector<ListedChunk> chunks = listed_by(hls);
  ASSERT_EQ(chunks.size(), 3);
  for (const ListedChunk& chunk : chunks) {
    ProgramTables seen;
    const Bytes media{hls.chunk(chunk.name)->begin(), hls.chunk(chunk.name)->end()};
    for (const TsPacket each : ts_packets(media)) seen.observe(each);
    EXPECT_EQ(seen.streams().size(), chunk == chunks.back() ? 2 : 1);
    EXPECT_EQ(chunk.discontinuities - chunks.front().discontinuities, chunk == chunks.back() ? 1 : 0);
  }
  EXPECT_EQ(pictures_in(hls), 75);
}

std::vector<AccessUnit> sound_in(const Bytes& stream) {
  std::vector<AccessUnit> frames = read_units(stream);
  std::erase_if(frames, [](const AccessUnit& unit) { return unit.pid != kSoundPid; });
  return frames;
}

TEST(HlsChunks, AudioThatSilenceHasReplacedIsLeftOutWhenItComesAfterAll) {
  const CodedClip clip = encode_clip("-c:v libx264 -c:a aac", 6);
  std::vector<Packer::Timed> sent = Packer{clip, {}}.packets();
  for (Packer::Timed& each : sent) {
    if (TsPacket{each.packet}.pid() == kSoundPid && each.due > 90'000)
      each.due = std::max<std::int64_t>(each.due, 270'000);
  }
  std::ranges::stable_sort(sent, {}, &Packer::Timed::due);
  MarkedHls hls;
  for (const Segment& segment : segments_of(sent)) hls.add(segment);
  hls.end();
  EXPECT_TRUE(
      std::ranges::equal(sound_in(fetched_from(hls, 0)), clip.audio, {}, &AccessUnit::pts, &CodedFrame::pts));
}

TEST(HlsChunks, AudioThatComesSteadilyLateIsHeard) {
  const CodedClip clip = encode_clip("-c:v libx264 -c:a aac", 6);
  std::vector<Packer::Timed> sent = Packer{clip, {}}.packets();
  for (Packer::Timed& each : sent) each.due += TsPacket{each.packet}.pid() == kSoundPid ? 130'000 : 0;
  std::ranges::stable_sort(sent, {}, &Packer::Timed::due);
  SilenceFiller filler;
  Bytes out;
  for (const Packer::Timed& each : sent) std::ranges::copy(filler.pass(each.packet), std::back_inserter(out));
  const auto is_heard = [](const AccessUnit& each) { return each.bytes.size() > 30; };
  EXPECT_GE(std::ranges::count_if(sound_in(out), is_heard), clip.audio.size() * 5 / 6);
}

TEST(HlsChunks, SilenceThatOnlyOneServerHasAddedChangesNoLaterBytes) {
  const CodedClip clip = encode_clip("-c:v libx264 -c:a aac", 6);
  const std::vector<Packer::Timed> sent = Packer{clip, {}}.packets();
  SilenceFiller filler;
  for (const Packer::Timed& each : sent) {
    if (TsPacket{each.packet}.pid() == kSoundPid && each.due > 90'000 && each.due < 300'000) continue;
    const Bytes out = filler.pass(each.packet);
    ASSERT_TRUE(each.due < 350'000 || std::ranges::equal(out, each.packet));
  }
}

TEST(HlsChunks, ANewEncodersAudioStaysOutOfTheLastOnesChunk) {
  const CodedClip clip = encode_clip("-c:v libx264 -c:a aac", 3);
  const std::vector<Packer::Timed> sent = Packer{clip, {}}.packets();
  SilenceFiller filler;
  for (const Packer::Timed& each : sent) std::ignore = filler.pass(each.packet);
  const auto sound = std::ranges::find(sent, kSoundPid,
                                       [](const Packer::Timed& each) { return TsPacket{each.packet}.pid(); });
  EXPECT_TRUE(filler.pass(sound->packet).empty());
  Bytes next;
  for (const Packer::Timed& each : sent)
    std::ranges::copy(filler.pass(each.packet), std::back_inserter(next));
  EXPECT_GE(sound_in(next).size() + 2, clip.audio.size());
}

TEST(HlsChunks, AnAbsenceThatEndsWithoutAPictureDoesNotCountAsAChunksLength) {
  Hls hls;
  Chunker origin;
  for (int number = 0; number < 60; ++number) hls.add(marked(origin, picture(number, number % 25 == 0)));
  Segment later = picture(410, false);
  later.id += 2 * kTermSpan;
  hls.add({.id = later.id - 1, .born = later.born});
  hls.add(later);
  ASSERT_EQ(listed_by(hls).size(), 3);
  EXPECT_EQ(listed_by(hls).back().target, 2);
}

TEST(HlsChunks, ALaterTermThatIsJoinedInMidGopIsNotGluedToTheOpenChunk) {
  Hls hls;
  Chunker origin;
  for (int number = 0; number < 60; ++number) hls.add(marked(origin, picture(number, number % 25 == 0)));
  Segment later = picture(7, false);
  later.id += 2 * kTermSpan;
  later.born += 10s;
  hls.add(later);
  hls.end();
  EXPECT_EQ(pictures_in(hls), 60);
  EXPECT_THAT(listed_by(hls).back().name, ::testing::HasSubstr("-"));
}

TEST(HlsChunks, AGapInTheAudioIsFilledWithSilenceThatDecodes) {
  for (const int channels : {1, 2, 6}) {
    CodedClip clip = encode_clip(fmt::format("-c:v libx264 -c:a aac -ac {}", channels), 6);
    const std::vector<CodedFrame> whole = clip.audio;
    const std::vector<Packer::Timed> all = Packer{clip, {}}.packets();
    std::vector<Packer::Timed> sent;
    std::ranges::copy_if(all, std::back_inserter(sent), [](const Packer::Timed& each) {
      return TsPacket{each.packet}.pid() != kSoundPid || each.due < 90'000 || each.due > 400'000;
    });
    MarkedHls hls;
    for (const Segment& segment : segments_of(sent)) hls.add(segment);
    hls.end();

    std::vector<AccessUnit> frames = read_units(fetched_from(hls, 0));
    std::erase_if(frames, [](const AccessUnit& unit) { return unit.pid != kSoundPid; });
    EXPECT_TRUE(std::ranges::equal(frames, whole, {}, &AccessUnit::pts, &CodedFrame::pts));
    const Scratch folder;
    put(folder / "hls.ts", fetched_from(hls, 0));
    run_ffmpeg(folder, "-i hls.ts -map 0:a -f s16le audio.raw");
    const Bytes samples = contents(folder / "audio.raw");
    ASSERT_EQ(samples.size(), whole.size() * 2048 * channels);
    EXPECT_EQ(std::ranges::max(ByteView{samples}.subspan(samples.size() / 3, samples.size() / 3)), 0);
  }
}

}  // namespace
}  // namespace mixcast::testing
