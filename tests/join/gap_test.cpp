// Both servers' inputs have a gap, and the two gaps overlap.

#include "base/random.h"
#include "media/restamp.h"
#include "origin/join/gap_cut.h"
#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

constexpr int kSecondVideoPid = 0x102;

Bytes ladder(const std::string& more = "") {
  return encode(
      {.codecs =
           "-map 0 -c:v libx264 -bf 0 -s:v:1 128x72 -c:a aac -program st=0:st=1 -program st=2:st=1 " + more});
}

std::map<int, std::vector<Bytes>> units_by_pid(ByteView stream) {
  std::map<int, std::vector<Bytes>> tracks;
  for (AccessUnit& unit : read_units(stream)) tracks[unit.pid].push_back(std::move(unit.bytes));
  return tracks;
}

// Without the PES packets from one count to another.
Bytes without(ByteView stream, int from, int to) {
  Bytes rest;
  std::map<int, int> counters;
  for (int count = 0; const TsPacket packet : ts_packets(stream)) {
    count += packet.pes_stream() ? 1 : 0;
    if (from <= count && count < to) continue;
    rest.insert(rest.end(), packet.bytes().begin(), packet.bytes().end());
    std::uint8_t& counter = rest[rest.size() - kTsPacketBytes + 3];
    if (!packet.payload().empty()) counter = (counter & 0xf0) | (counters[packet.pid()]++ & 15);
  }
  return rest;
}

// By that count.
std::vector<int> keyframes_of(ByteView stream) {
  std::vector<int> keyframes;
  for (int count = 0; const TsPacket packet : ts_packets(stream)) {
    count += packet.pes_stream() ? 1 : 0;
    if (packet.pid() == kVideoPid && packet.random_access()) keyframes.push_back(count);
  }
  return keyframes;
}

TEST(GapJoin, EveryTrackHasAllThatEitherInputGot) {
  const Bytes show = ladder("-t 10");
  const std::vector<int> keyframes = keyframes_of(show);
  Random random{1};
  for (int round = 0; round < setting("ROUNDS", 150); ++round) {
    const auto near = [&](int count) {
      return count + static_cast<int>(random.below(round % 2 == 0 ? 100 : 6));
    };
    const auto keyframe = [&] { return keyframes[5 + random.below(2)]; };
    const std::array gaps{near(300), keyframe(), near(300), keyframe()};
    const std::array inputs{cuts_of(without(show, gaps[0], gaps[1])),
                            cuts_of(without(show, gaps[2], gaps[3]))};
    Servers servers;
    servers.act(inputs[0]);
    servers.stand_by(inputs[1]);
    const Servers::Export result = servers.exported(joiner::Stamps::kContinued);
    SCOPED_TRACE(::testing::PrintToString(gaps));
    EXPECT_FALSE(result.fails);
    auto got = units_by_pid(result.stream);
    for (const auto& [pid, units] :
         units_by_pid(without(show, std::max(gaps[0], gaps[2]), std::min(gaps[1], gaps[3]))))
      EXPECT_TRUE(got[pid] == units) << "PID " << pid << " has " << got[pid].size() << " of " << units.size();
  }
}

// No export has the unpublished pictures between a gap and the next keyframe, since nothing decodes them.
TEST(GapJoin, TheSoundIsWholeWhereverTheInputsResume) {
  const Bytes show = ladder("-t 10");
  Random random{static_cast<std::uint64_t>(setting("SEED", 1))};
  for (int round = 0; round < setting("ROUNDS", 150); ++round) {
    const auto near = [&](int count) {
      return count + static_cast<int>(random.below(round % 2 == 0 ? 80 : 6));
    };
    const std::array gaps{near(300), near(420), near(300), near(420)};
    Servers servers;
    servers.act(cuts_of(without(show, gaps[0], gaps[1])));
    servers.stand_by(cuts_of(without(show, gaps[2], gaps[3])));
    const Servers::Export result = servers.exported(joiner::Stamps::kContinued);
    SCOPED_TRACE(::testing::PrintToString(gaps));
    EXPECT_FALSE(result.fails);
    const auto got = units_by_pid(result.stream)[kSoundPid];
    const auto sent =
        units_by_pid(without(show, std::max(gaps[0], gaps[2]), std::min(gaps[1], gaps[3])))[kSoundPid];
    EXPECT_TRUE(got == sent) << got.size() << " of " << sent.size();
  }
}

// The standby's line is down first. The primary's fails before that is back, and stays down for long.
TEST(GapJoin, SoundFromBehindALongGapKeepsItsPlace) {
  const Bytes show = ladder("-t 24");
  const std::vector<int> keyframes = keyframes_of(show);
  Random random{static_cast<std::uint64_t>(setting("SEED", 1))};
  for (int round = 0; round < setting("ROUNDS", 60); ++round) {
    const auto before = [&](int first, int count) {
      return keyframes[first + random.below(count)] - static_cast<int>(random.below(3));
    };
    const std::array gaps{before(8, 1) - 20, before(12, 7), before(3, 5) - 30, before(9, 3)};
    Servers servers;
    servers.act(cuts_of(without(show, gaps[0], gaps[1])));
    servers.stand_by(cuts_of(without(show, gaps[2], gaps[3])));
    const Servers::Export result = servers.exported(joiner::Stamps::kContinued);
    SCOPED_TRACE(::testing::PrintToString(gaps));
    EXPECT_FALSE(result.fails);
    const auto got = units_by_pid(result.stream)[kSoundPid];
    const auto sent = units_by_pid(without(show, gaps[0], gaps[3]))[kSoundPid];
    EXPECT_TRUE(got == sent) << got.size() << " of " << sent.size();
  }
}

// Each line is down for longer than a seam's surroundings last, and one fails just before the other is back.
// As by RTMP, a new connection's timestamps begin anew.
TEST(GapJoin, LongOutagesThatBarelyOverlapAreALossAndNoDoubt) {
  const std::vector<Cut> cuts = cuts_of(ladder("-t 24 -pes_payload_size 0"));
  ASSERT_GE(cuts.size(), 580);
  std::vector<Segment> parts;
  const auto clip = [&](int from, int to, int connected) {
    Segment& part = parts.emplace_back();
    part.id = std::ssize(parts);
    part.media = bytes_of(std::span{cuts}.first(to).subspan(from));
    for (std::size_t at = 0; at < part.media.size(); at += kTsPacketBytes)
      shift_timestamps(ByteSpan{part.media}.subspan(at, kTsPacketBytes),
                       -connected * kTsTicksPerSecond / kGop);
    return Clip::all_of(part, 0);
  };
  const Clip stopping = clip(150, 292, 0);
  Clip resuming = clip(300, 430, 300);
  resuming.seam = std::make_shared<const Seam>(
      Seam{{stopping}, {clip(450, 580, 450)}, {clip(0, 130, 0)}, {resuming}, 6 * kTsTicksPerSecond});
  const auto read = [&](const Clip& each) { return parts[each.segment - 1]; };
  Bytes stream;
  joiner::Stitcher stitcher{joiner::Stamps::kAsRead, read, [&](const Segment& each) {
                              stream.insert(stream.end(), each.media.begin(), each.media.end());
                              return Result<>{};
                            }};
  ASSERT_TRUE(stitcher.add(stopping, read(stopping)) && stitcher.add(resuming, read(resuming)) &&
              stitcher.finish());
  EXPECT_TRUE(stitcher.unproved().empty());
  EXPECT_FALSE(stitcher.losses().empty());
  EXPECT_TRUE(units_by_pid(stream) == units_by_pid(join({read(stopping).media, read(resuming).media})));
}

TEST(GapJoin, InputsThatOverlapOrGoOnDoNotOnlyMeet) {
  const std::vector<Cut> cuts = cuts_of(ladder("-t 10 -pes_payload_size 0"));
  const auto frames = [&](int from, int to) { return bytes_of(std::span{cuts}.first(to).subspan(from)); };
  EXPECT_TRUE(joiner::only_meets(kSoundPid, {frames(0, 111)}, {{}, frames(120, 240)}));
  EXPECT_FALSE(joiner::only_meets(kSoundPid, {frames(0, 111)}, {{}, frames(90, 240)}));
  EXPECT_FALSE(joiner::only_meets(kSoundPid, {frames(0, 111), frames(111, 240)}, {{}, frames(120, 240)}));
  EXPECT_FALSE(joiner::only_meets(kSoundPid, {frames(0, 111)}, {frames(114, 120), frames(120, 240)}));
}

// An earlier seam has let the old input begin behind the gap. What lies before that is another muxer's.
TEST(GapJoin, ASecondCutTakesBackNothingThatTheFirstHasLeft) {
  const std::vector<Cut> cuts = cuts_of(ladder("-t 10"));
  const auto frames = [&](int from, int to) { return bytes_of(std::span{cuts}.first(to).subspan(from)); };
  const Bytes resumed = frames(110, 116);
  const auto written = std::ranges::count(ts_packets(resumed), kSecondVideoPid, &TsPacket::pid);
  const joiner::AudioCut cut =
      joiner::cut_audio(kSecondVideoPid, {join({frames(0, 88), resumed}), frames(116, 240)},
                        {frames(0, 88), frames(116, 240)}, 0, written, true);
  EXPECT_LE(cut.dropped, written);
  EXPECT_EQ(cut.dropped * kTsPacketBytes, cut.old_rest.size() + cut.new_lead.size());
}

TEST(GapJoin, ACutIsAtItsOwnGapThoughAWiderOneFollows) {
  const std::vector<Cut> cuts = cuts_of(ladder("-t 10"));
  const auto frames = [&](int from, int to) { return bytes_of(std::span{cuts}.first(to).subspan(from)); };
  const joiner::AudioCut cut =
      joiner::cut_audio(kSoundPid, {frames(0, 88), join({frames(100, 112), frames(140, 240)})},
                        {frames(0, 88), join({frames(98, 112), frames(142, 240)})}, 0, INT32_MAX, true);
  EXPECT_EQ(cut.dropped + cut.old_rest.size() + cut.new_lead.size() + cut.skipped, 0);
}

TEST(GapJoin, KeyframesOfTwoConnectionsAreNotPairedByTheirTimestamps) {
  const std::vector<Cut> first = cuts_of(ladder("-t 5"));
  const Bytes second = ladder("-t 5 -b:v:1 50k");
  const joiner::AudioCut cut = joiner::cut_audio(kSecondVideoPid, {bytes_of(first)}, {{}, second}, 0);
  EXPECT_EQ(cut.dropped + cut.skipped, 0);
}

TEST(GapJoin, ATranscodedRungChangesAtAKeyframeThatIsLongAgo) {
  const std::vector<Cut> one = cuts_of(ladder("-g 250 -b:v:1 100k"));
  const Bytes other = ladder("-g 250 -b:v:1 120k");
  Servers servers;
  servers.act({one.begin(), one.begin() + 470});
  servers.act(cuts_of(other));
  const Servers::Export result = servers.exported(joiner::Stamps::kContinued);
  auto expected = units_by_pid(other);
  std::copy_n(units_by_pid(bytes_of(one))[kSecondVideoPid].begin(), 250, expected[kSecondVideoPid].begin());
  EXPECT_FALSE(result.named);
  EXPECT_TRUE(units_by_pid(result.stream) == expected);
}

}  // namespace
}  // namespace mixcast::testing
