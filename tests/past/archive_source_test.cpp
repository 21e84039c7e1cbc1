// What an origin offers of its archive.

#include <gmock/gmock.h>

#include "media/cutter.h"
#include "origin/archive/rung_names.h"
#include "origin/past/rung_slicer.h"
#include "tests/past/recorded.h"
#include "tests/support/coded_ladder.h"

namespace mixcast::testing {
namespace {

using past::slot_at;

class Past : public ::testing::Test, protected Recorded {
 protected:
  Footage show = film({}, 500);
};

TEST_F(Past, SlicesHoldEveryByteOnceUpToTheNewestSlotAndAfterTheEndAll) {
  const std::vector<Segment> run = run_of(frames_of(show, 0, 490));
  store(std::span{run}.first(260));
  EXPECT_EQ(played(), show.frames(0, 250));
  EXPECT_FALSE(slice_at(10s));

  store(std::span{run}.subspan(260));
  EXPECT_EQ(played(), show.frames(0, 450));
  end_after(run.back());
  EXPECT_TRUE(head().ended);
  EXPECT_EQ(played(), show.frames(0, 490));
}

TEST_F(Past, SlicesSpanChunksWithAndWithoutTheIndex) {
  Footage large;
  for (int i = 0; i < 500; ++i)
    large.add(
        join({i % kGop == 0 ? tables() : Bytes{}, frame(100 + i % 200, i % kGop == 0, i * kFrameTime)}));
  const std::vector<Segment> run = run_of(frames_of(large, 0, 500));
  for (std::size_t from = 0; from < run.size(); from += 40) {
    store(std::span{run}.subspan(from, std::min<std::size_t>(40, run.size() - from)));
    own.end_chunk();
  }
  EXPECT_EQ(played(), large.frames(0, 450));
  ASSERT_TRUE(std::filesystem::remove(folder / "index"));
  open();
  EXPECT_EQ(played(), large.frames(0, 450));
}

TEST_F(Past, NothingOlderThanTheWindowIsServed) {
  open(5s);
  store(run_of(frames_of(show, 0, 490)));
  EXPECT_EQ(head().from, kShowBegins + 14s);
  EXPECT_TRUE(slice_at(14s));
  EXPECT_FALSE(slice_at(13s));
}

TEST_F(Past, ARehearsalIsServedNeitherBeforeNorDuringTheNextEvent) {
  const std::vector<Segment> rehearsal = run_of(frames_of(show, 0, 210));
  store(rehearsal);
  const past::SliceName secret{head().event, "r0", slot_at(kShowBegins)};
  end_after(rehearsal.back());
  const EventTime ended = head().to;
  open(24h, kShowBegins - 1h);  // This machine's clock has been set back.
  EXPECT_EQ(head().event, "");
  EXPECT_GT(head().to, ended);
  EXPECT_FALSE(slice(secret));

  event = {2, 0xdef};
  store(run_of(frames_of(show, 225, 490, 500ms), 1, rehearsal.back().id, Joint::kFollowsEnd));
  EXPECT_EQ(played(), show.frames(225, 450));
  EXPECT_EQ(slice_at(9s)->previous, past::kNoSlot);
  EXPECT_FALSE(slice(secret));
  EXPECT_FALSE(slice_at(0s));
}

TEST_F(Past, ASlotInABreakNamesTheSlicesOnEitherSide) {
  const std::vector<Segment> first = run_of(frames_of(show, 0, 110));
  store(first);
  store(run_of(frames_of(show, 150, 300, 10min), 1, first.back().id, Joint::kLoose));
  const past::Slice gap = slice_at(5min).value();
  EXPECT_TRUE(gap.segments.empty() && gap.is_final);
  EXPECT_EQ(gap.previous, slot_at(kShowBegins + 4s));
  EXPECT_EQ(gap.next, slot_at(kShowBegins + 10min + 6s));
  EXPECT_EQ(played(), join({show.frames(0, 110), show.frames(150, 250)}));
}

TEST_F(Past, WhatAReplacedOriginStoredBeyondATakeoverIsLeftOut) {
  const std::vector<Segment> first = run_of(frames_of(show, 0, 240), 1);
  const std::vector<Segment> second =
      run_of(frames_of(show, 110, 400, 700ms), 2, first[109].id, Joint::kExact);
  copy(first);
  copy(second);
  store(run_of(frames_of(show, 300, 490, 700ms), 3, second[180].id, Joint::kLoose));
  EXPECT_EQ(played(), show.frames(0, 450));
}

TEST_F(Past, ASliceIsFinalOnlyOnceAStandbyHasCopiedAllOfIt) {
  const std::vector<Segment> run = run_of(frames_of(show, 0, 490), 1);
  copy(std::span{run}.first(110));
  copy(std::span{run}.subspan(310));
  EXPECT_EQ(played(), join({show.frames(0, 110), show.frames(325, 450)}));
  EXPECT_TRUE(slice_at(2s)->is_final);
  EXPECT_FALSE(slice_at(4s)->is_final);
  EXPECT_FALSE(slice_at(8s)->is_final);
  EXPECT_FALSE(slice_at(12s)->is_final);
  EXPECT_TRUE(slice_at(14s)->is_final);

  copy(std::span{run}.subspan(110, 200));
  EXPECT_EQ(played(), show.frames(0, 450));
  EXPECT_TRUE(slice_at(4s)->is_final);
}

TEST_F(Past, AfterADamagedRecordItGoesOnWithAKeyframe) {
  store(run_of(frames_of(show, 0, 490)));
  const Path chunk = list_chunks(folder)->front();
  Bytes bytes = contents(chunk);
  bytes[read_chunk(chunk)->offsets[110] + 100] ^= 1;
  put(chunk, bytes);
  EXPECT_EQ(played(), join({show.frames(0, 110), show.frames(125, 450)}));
  EXPECT_FALSE(slice_at(4s)->is_final);
}

TEST_F(Past, AKeyframeGetsTheTablesThatAnEncoderSendsOnATimer) {
  Footage timed;
  for (int i = 0; i < 200; ++i)
    timed.add(join({frame(8, i % kGop == 0, i * kFrameTime), i % 12 == 5 ? tables() : Bytes{}}));
  store(run_of(frames_of(timed, 0, 200)));
  const past::Slice got = slice_at(4s).value();
  ProgramTables known;
  for (const TsPacket packet : ts_packets(ByteView{got.segments.front().media}.first(2 * kTsPacketBytes)))
    known.observe(packet);
  EXPECT_TRUE(known.complete());
}

std::vector<Cut> cut_by_timestamps(const Bytes& stream) {
  Cutter cutter;
  Instant now{kShowBegins.time_since_epoch()};
  for (const TsPacket packet : ts_packets(stream)) {
    if (const auto dts = packet.dts(); dts && packet.pid() == kVideoPid)
      now = Instant{kShowBegins.time_since_epoch() + Duration{1s} * *dts / kTsTicksPerSecond};
    cutter.handle_packet(now, now, packet);
  }
  cutter.handle_end();
  std::vector<Cut> cuts;
  while (auto cut = cutter.poll_cut()) cuts.push_back(std::move(*cut));
  return cuts;
}

TEST_F(Past, EachRungOfALadderHasItsOwnPicturesAndAllLanguages) {
  const Bytes stream = encode_ladder();
  const std::vector<Segment> run = run_of(cut_by_timestamps(stream));
  store(run);
  end_after(run.back());
  EXPECT_EQ(head().rungs, (Ladder{{"r0", 144}, {"r1", 96}, {"r2", 48}, {"audio", 0}}));
  for (const int rung : {0, 1, 2})
    EXPECT_EQ(frame_hashes(played(fmt::format("r{}", rung)), "-map 0:v"),
              frame_hashes(stream, fmt::format("-map 0:v:{}", rung)));
  EXPECT_EQ(frame_hashes(played("audio"), "-map 0:a:1"), frame_hashes(stream, "-map 0:a:1"));
}

// As when an encoder reconnects with a backlog.
TEST_F(Past, NoPictureIsTornOrRepeatedIfASlotEndsBetweenTheRungsKeyframes) {
  const Bytes whole = encode_ladder();
  Bytes stream;
  Bytes held;
  int begun = 0;  // Of the top rung's pictures.
  for (const TsPacket packet : ts_packets(whole)) {
    const bool is_lower = packet.pid() == kVideoPid + 1 || packet.pid() == kVideoPid + 2;
    std::ranges::copy(packet.bytes(), std::back_inserter(is_lower && begun < 3 ? held : stream));
    if (packet.pid() == kVideoPid && packet.starts_unit() && ++begun == 3)
      std::ranges::copy(held, std::back_inserter(stream));
  }
  std::vector<Cut> cuts = cut_by_timestamps(stream);
  const Duration shift = past::start_of(slot_at(kShowBegins) + 2).time_since_epoch() - 10ms -
                         cuts.front().born.time_since_epoch();
  for (Cut& cut : cuts) cut.born += &cut == cuts.data() ? shift : shift + 20ms;
  const std::vector<Segment> run = run_of(cuts);
  store(run);
  end_after(run.back());
  for (const int rung : {0, 1, 2})
    EXPECT_EQ(frame_hashes(played(fmt::format("r{}", rung)), "-map 0:v"),
              frame_hashes(whole, fmt::format("-map 0:v:{}", rung)));
}

TEST_F(Past, ARestartWithOtherRungsChangesNoOldSlice) {
  ASSERT_TRUE(note_rung_names(folder, kShowBegins, {"high", "middle", "low"}));
  std::vector<Cut> cuts = cut_by_timestamps(encode_ladder());
  const std::vector<Segment> run = run_of(cuts);
  store(run);
  const past::SliceName name{head().event, "low", slot_at(head().from)};
  const past::Answer before = source->fetch_slice("", name, {}, {});
  ASSERT_TRUE(before.is_final);

  ASSERT_TRUE(note_rung_names(folder, kShowBegins + 1min, {"high", "low", "least"}));
  for (Cut& cut : cuts) cut.born += 1min;
  store(run_of(cuts, 1, run.back().id, Joint::kRestarts));
  ASSERT_GT(head().to, kShowBegins + 1min);
  EXPECT_TRUE(source->fetch_slice("", name, {}, {}).file == before.file);
}

// As after a failover to a server whose transcoder was running.
TEST_F(Past, AnotherRungStandsInUntilOneThatBeginsInMidGopHasAKeyframe) {
  Bytes stream;
  int pictures = 0;
  for (const Bytes whole = encode_ladder(); const TsPacket packet : ts_packets(whole)) {
    const bool is_lowest = packet.pid() == kVideoPid + 2;
    pictures += is_lowest && packet.starts_unit() ? 1 : 0;
    if (!is_lowest || pictures > 37) std::ranges::copy(packet.bytes(), std::back_inserter(stream));
  }
  std::vector<std::vector<Segment>> gops;
  for (const Segment& segment : run_of(cut_by_timestamps(stream)))
    (segment.keyframe || gops.empty() ? gops.emplace_back() : gops.back()).push_back(segment);
  const auto shown = [&](std::size_t gop, const char* rung) {
    Bytes media;
    for (const Segment& each : past::RungSlicer{{}, gops.at(gop - 1), gops.at(gop)}.versions_of(rung))
      std::ranges::copy(each.media, std::back_inserter(media));
    return media;
  };
  EXPECT_TRUE(shown(1, "r2") == shown(1, "r1"));
  EXPECT_FALSE(shown(2, "r2") == shown(2, "r1"));
  for (const std::size_t gop : {1, 2}) EXPECT_EQ(frame_hashes(shown(gop, "r2"), "-map 0:v").size(), 30);
}

TEST_F(Past, AFileIsRefusedIfAnyByteOrItsNameOrItsKeyDiffers) {
  store(run_of(frames_of(show, 0, 200)));
  const past::SliceName name{head().event, "r0", slot_at(kShowBegins)};
  past::Slice brief = slice(name).value();
  brief.segments.resize(2);
  for (Segment& each : brief.segments) each.media.resize(20);
  const std::string file = past::sign_slice(key, name, brief);
  ASSERT_TRUE(past::verify_slice(key.channel, name, file));

  for (std::size_t at = 0; at < file.size(); ++at) {
    std::string altered = file;
    altered[at] ^= 1;
    EXPECT_FALSE(past::verify_slice(key.channel, name, altered)) << at;
    EXPECT_FALSE(past::verify_slice(key.channel, name, file.substr(0, at))) << at;
  }
  EXPECT_FALSE(past::verify_slice(key.channel, name, file + "x"));
  EXPECT_FALSE(past::verify_slice(key.channel, {"2-0000000000000abc", name.rung, name.slot}, file));
  EXPECT_FALSE(past::verify_slice(key.channel, {name.event, "r1", name.slot}, file));
  EXPECT_FALSE(past::verify_slice(key.channel, {name.event, name.rung, name.slot + 1}, file));
  EXPECT_FALSE(past::verify_slice(real_crypto().event_key({2}).channel, name, file));
  EXPECT_FALSE(past::verify_head(key.channel, file));
}

}  // namespace
}  // namespace mixcast::testing
