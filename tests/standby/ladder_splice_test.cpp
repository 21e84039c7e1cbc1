// Two servers align one encoder's ladder, and one of them has had a gap.

#include <gtest/gtest.h>

#include "media/cutter.h"
#include "origin/failover/reserve.h"
#include "origin/ingest/keyframe_aligner.h"
#include "tests/support/coded_ladder.h"
#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

using Splice = standby::Reserve::Splice;

std::vector<Cut> read_as_server(const Bytes& input) {
  ingest::KeyframeAligner aligner;
  Cutter cutter;
  Instant now{kShowBegins.time_since_epoch()};
  for (const Bytes aligned = aligner.pass(input); const TsPacket packet : ts_packets(aligned)) {
    if (const auto dts = packet.dts(); dts && packet.pid() == kVideoPid)
      now = Instant{kShowBegins.time_since_epoch() + Duration{1s} * *dts / kTsTicksPerSecond};
    cutter.handle_packet(now, now, packet);
  }
  cutter.handle_end();
  std::vector<Cut> cuts;
  while (auto cut = cutter.poll_cut()) cuts.push_back(std::move(*cut));
  return cuts;
}

// From its first picture with that DTS or a later one.
Bytes track_from(const Bytes& stream, int pid, std::int64_t dts) {
  Bytes track;
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() == pid && (!track.empty() || packet.dts() >= dts))
      std::ranges::copy(packet.bytes(), std::back_inserter(track));
  }
  return track;
}

class LadderSplice : public ::testing::Test {
 protected:
  static constexpr int kKeyframe = 120;
  static constexpr const char* kOneRate = "-r 60 -fps_mode cfr";

  void encode(const std::string& options = "") {
    stream = encode_ladder("-bf 2 -force_key_frames 'expr:gte(t,n_forced)' " + options);
    for (const TsPacket packet : ts_packets(stream)) {
      if (packet.pid() == kVideoPid && packet.dts()) pictures.push_back(packet);
    }
  }

  [[nodiscard]] Bytes with_gap_until(int picture, std::size_t more_packets = 0) const {
    Bytes input{stream.data(), pictures[picture - 50].bytes().data()};
    input.insert(input.end(), pictures[picture].bytes().data() + more_packets * kTsPacketBytes,
                 stream.data() + stream.size());
    return input;
  }

  // Hands over at each cut near the keyframe. Returns how many of the splices were not exact.
  [[nodiscard]] int hand_over(const Bytes& primary, const Bytes& successor, int resumed) const {
    const std::vector<Cut> theirs = read_as_server(primary);
    const std::vector<Cut> ours = read_as_server(successor);
    const std::int64_t from = *pictures[resumed].dts();
    int tried = 0;
    int loose = 0;
    for (auto end = theirs.begin() + 1; end != theirs.end(); ++end) {
      Bytes out;
      for (const Cut& cut : std::span{theirs.begin(), end})
        std::ranges::copy(cut.media, std::back_inserter(out));
      if (track_from(out, kVideoPid, from).empty()) continue;
      if (!track_from(out, kVideoPid, *pictures[kKeyframe + 12].dts()).empty()) break;
      SCOPED_TRACE(++tried);
      standby::Reserve reserve;
      for (Cut cut : ours) {
        reserve.align_timestamps(cut);
        reserve.add(cut);
      }
      for (const Segment& segment : numbered({theirs.begin(), end}, 1)) reserve.note_published(segment);
      const Splice splice = reserve.splice(0s, kLongAgo, false);
      EXPECT_TRUE(splice == Splice::kExact || splice == Splice::kAtKeyframe);
      loose += static_cast<int>(splice != Splice::kExact);
      while (const auto cut = reserve.poll_cut()) std::ranges::copy(cut->media, std::back_inserter(out));
      for (const int pid : {kVideoPid, kVideoPid + 1, kVideoPid + 2}) {
        expect_no_repeat(out, pid);
        const std::int64_t whole = pid == kVideoPid ? from : *pictures[kKeyframe].dts();
        EXPECT_TRUE(splice != Splice::kExact || track_from(out, pid, whole) == track_from(stream, pid, whole))
            << pid;
      }
    }
    EXPECT_GE(tried, 3);
    return loose;
  }

  static void expect_no_repeat(const Bytes& out, int pid) {
    std::vector<std::int64_t> times;
    for (const TsPacket packet : ts_packets(out)) {
      if (packet.pid() == pid && packet.dts()) times.push_back(*packet.dts());
    }
    EXPECT_TRUE(std::ranges::adjacent_find(times, std::greater_equal{}) == times.end()) << pid;
  }

  Bytes stream;
  std::vector<TsPacket> pictures;
};

TEST_F(LadderSplice, IsExactAfterAGapThatEndsAtAKeyframe) {
  encode(kOneRate);
  EXPECT_EQ(hand_over(stream, with_gap_until(kKeyframe), kKeyframe), 0);
  EXPECT_EQ(hand_over(with_gap_until(kKeyframe), stream, kKeyframe), 0);
}

// At a lower frame rate, their keyframes come before the top rung's.
TEST_F(LadderSplice, NoLowerRungIsLostOrRepeatedIfOneServerLostItsKeyframe) {
  encode();
  EXPECT_EQ(hand_over(stream, with_gap_until(kKeyframe), kKeyframe), 0);
  EXPECT_LE(hand_over(with_gap_until(kKeyframe), stream, kKeyframe), 8);
}

TEST_F(LadderSplice, RepeatsNoLowerRungIfTheSuccessorLostTheTopKeyframe) {
  encode(kOneRate);
  EXPECT_LE(hand_over(stream, with_gap_until(kKeyframe, 1), kKeyframe + 1), 8);
}

TEST_F(LadderSplice, LosesNoLowerRungIfThePredecessorLostTheTopKeyframe) {
  encode(kOneRate);
  EXPECT_EQ(hand_over(with_gap_until(kKeyframe, 1), stream, kKeyframe + 1), 0);
}

TEST_F(LadderSplice, IsExactWithoutAGap) {
  encode();
  EXPECT_EQ(hand_over(stream, stream, kKeyframe - 10), 0);
}

}  // namespace
}  // namespace mixcast::testing
