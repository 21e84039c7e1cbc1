// The encoder is killed and started again. Each RTMP connection ends at a message of its own.

#include "base/random.h"
#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

Bytes by_rtmp(const Bytes& show, double start_s) {
  return filter(
      fmt::format(
          "ffmpeg -v error -i - -c copy {} -output_ts_offset {} -mpegts_transport_stream_id {} -f mpegts -",
          kPrompt, start_s, kRemuxedStreamId),
      show);
}

Bytes first_pes_packets(ByteView stream, std::size_t count) {
  Bytes part;
  std::size_t end = 0;
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pes_stream() && count-- == 0) break;
    part.insert(part.end(), packet.bytes().begin(), packet.bytes().end());
    if (packet.pid() == kVideoPid || packet.pid() == kSoundPid) end = part.size();
  }
  part.resize(end);
  return part;
}

TEST(AudioCut, KeepsTheLastAudioBeforeAReconnectionThoughItLiesBehindTheSeam) {
  const Bytes first = encode({});
  const Bytes second = encode({.audio = "anoisesrc=r=48000:seed=2"});
  const Bytes both = join({first_pes_packets(first, 606), second});
  const std::size_t seam = first_pes_packets(first, 600).size();
  const joiner::AudioCut cut = joiner::cut_audio(
      kSoundPid, {ByteView{both}.first(seam), ByteView{both}.subspan(seam)}, {{}, second}, 0);
  EXPECT_EQ(cut.verdict, joiner::AudioCut::Verdict::kExact);
  EXPECT_TRUE(essence_of(join({first_pes_packets(first, 600), cut.old_rest, second}), false)[kSoundPid] ==
              essence_of(both, false).at(kSoundPid));
}

TEST(AudioCut, LeavesOutWhatTheNewInputGotAsItsGapBegan) {
  const std::vector<Cut> cuts = cuts_of(encode({}));
  const auto frames = [&](int from, int to) { return bytes_of(std::span{cuts}.first(to).subspan(from)); };
  const Bytes stale = frames(158, 159);
  const joiner::AudioCut cut =
      joiner::cut_audio(kSoundPid, {frames(200, 316)}, {frames(50, 150), join({stale, frames(350, 450)})}, 0);
  EXPECT_EQ(cut.verdict, joiner::AudioCut::Verdict::kLostInBoth);
  EXPECT_EQ(cut.skipped, std::ranges::count(ts_packets(stale), kSoundPid, &TsPacket::pid));
}

TEST(Reconnection, ATimestampThatHappensToGoOnJoinsNoTwoShows) {
  const std::vector<Cut> before = cuts_of(by_rtmp(encode({}), 0));
  const std::vector<Cut> after = cuts_of(by_rtmp(encode({.picture = "testsrc=s=160x90:r=25"}), 0), 9s);
  for (const int stops : {125, 129}) {
    std::vector<Cut> whole{before.begin(), before.begin() + stops};
    std::vector<Cut> with_outage = whole;
    whole.insert(whole.end(), after.begin(), after.end());
    with_outage.insert(with_outage.end(), after.begin() + stops, after.end());
    Cut& first = with_outage[stops];
    first.media = join({tables(kRemuxedStreamId), first.media});
    first.size = first.media.size();
    Servers servers;
    servers.act(with_outage);
    if (stops % kGop == 0) {
      servers.stand_by(whole);
    } else {
      servers.depose_after(stops);
      servers.act(whole);
    }
    const Servers::Export result = servers.exported();
    EXPECT_FALSE(result.named) << stops;
    EXPECT_TRUE(essence_of(result.stream, false) == essence_of(bytes_of(whole), false)) << stops;
  }
}

class Reconnect : public ::testing::TestWithParam<const char*> {};

TEST_P(Reconnect, TheExportHasAllThatEitherServerGotAndNamesNothing) {
  const Bytes before = encode({.audio = GetParam()});
  const Bytes after = encode({.picture = "testsrc=s=160x90:r=25", .audio = GetParam()});
  const std::array firsts{by_rtmp(before, 0), by_rtmp(before, 3)};
  const std::array seconds{by_rtmp(after, 0), by_rtmp(after, 0.08), by_rtmp(after, 60)};
  Random random{1};
  for (int round = 0; round < 60; ++round) {
    std::array<std::size_t, 2> ends{600 + random.below(5), 600 + random.below(5)};
    if (random.chance(0.3)) ends[random.below(2)] -= 200;
    const auto input = [&](int server, const Bytes& second) {
      std::vector<Cut> cuts = cuts_of(first_pes_packets(firsts[server], ends[server]));
      std::ranges::copy(cuts_of(second, 15s), std::back_inserter(cuts));
      return cuts;
    };
    Servers servers;
    servers.act(input(0, seconds[0]));
    servers.stand_by(input(1, seconds[round % 3]));
    const Servers::Export result = servers.exported();
    SCOPED_TRACE(fmt::format("round {}, ends {} and {}", round, ends[0], ends[1]));
    EXPECT_FALSE(result.named);
    const Bytes sent = join({first_pes_packets(firsts[0], std::max(ends[0], ends[1])), seconds[0]});
    EXPECT_TRUE(essence_of(result.stream, false) == essence_of(sent, false));
  }
}

// The same stream, with the continuity counters of one PID turned so that they end at `last`.
Bytes counted_up_to(Bytes stream, int pid, int last) {
  for (std::size_t end = stream.size(); end > 0; end -= kTsPacketBytes) {
    const ByteSpan bytes = ByteSpan{stream}.first(end).last(kTsPacketBytes);
    if (TsPacket{bytes}.pid() == pid) bytes[3] = (bytes[3] & 0xf0) | (last-- & 15);
  }
  return stream;
}

// A new connection counts from 0, which looks like no jump after 15, and like a repeat after 0. Where the
// counters stop depends on the encoder's bytes.
TEST_P(Reconnect, NamesNothingWhereverTheContinuityCountersStop) {
  const Bytes first = by_rtmp(encode({.audio = GetParam()}), 0);
  const Bytes second = by_rtmp(encode({.picture = "testsrc=s=160x90:r=25", .audio = GetParam()}), 0);
  constexpr std::array kStops{15, 0, 7};
  for (int round = 0; round < 54; ++round) {
    const std::map<int, int> stops{
        {kVideoPid, kStops[round % 3]}, {kSoundPid, kStops[round / 3 % 3]}, {kPatPid, kStops[round / 9 % 3]}};
    const std::array<std::size_t, 2> ends{round < 27 ? 402U : 601U, 601};
    const auto input = [&](int server) {
      Bytes stream = first_pes_packets(first, ends[server]);
      for (const auto& [pid, last] : stops) stream = counted_up_to(std::move(stream), pid, last);
      std::vector<Cut> cuts = cuts_of(stream);
      std::ranges::copy(cuts_of(second, 15s), std::back_inserter(cuts));
      return cuts;
    };
    Servers servers;
    servers.act(input(0));
    servers.stand_by(input(1));
    const Servers::Export result = servers.exported();
    EXPECT_FALSE(result.named) << round;
    const Bytes sent = join({first_pes_packets(first, ends[1]), second});
    EXPECT_TRUE(essence_of(result.stream, false) == essence_of(sent, false)) << round;
  }
}

INSTANTIATE_TEST_SUITE_P(, Reconnect, ::testing::Values(kNoise, "anullsrc=r=48000:cl=mono"),
                         [](const auto& each) { return each.index == 0 ? "Noise" : "Silence"; });

}  // namespace
}  // namespace mixcast::testing
