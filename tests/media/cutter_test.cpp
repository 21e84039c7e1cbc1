#include "media/cutter.h"

#include <gmock/gmock.h>

#include "media/ts_framer.h"
#include "tests/support/known_issue.h"
#include "tests/support/packed_segments.h"
#include "tests/support/packets.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;

class Cutting : public ::testing::Test {
 protected:
  // Then time passes with no more input.
  void write(ByteView bytes, Duration then = 33ms) {
    framer.feed(now, bytes);
    while (const auto framed = framer.poll_packet()) cutter.handle_packet(now, framed->born, framed->packet);
    const Instant until = now + then;
    for (collect(); cutter.next_wakeup() < until; collect()) {
      now = std::max(now, cutter.next_wakeup());
      cutter.handle_wakeup(now);
    }
    now = until;
  }
  void end() {
    cutter.handle_end();
    collect();
  }
  void collect() {
    while (auto cut = cutter.poll_cut()) {
      waits.push_back(now - cut->born);
      keyframes.push_back(cut->keyframe);
      segments.push_back(cut->media);
      all.insert(all.end(), cut->media.begin(), cut->media.end());
    }
  }

  Instant now{1h};
  TsFramer framer;
  Cutter cutter;
  std::vector<Bytes> segments;
  std::vector<Duration> waits;
  std::vector<bool> keyframes;
  Bytes all;
};

TEST_F(Cutting, EachFrameIsASegmentOneMillisecondAfterItCame) {
  write(keyframe(50), 50ms);
  write(frame(10), 16ms);
  write(frame(11));

  EXPECT_THAT(segments, ElementsAre(keyframe(50), frame(10), frame(11)));
  EXPECT_THAT(keyframes, ElementsAre(true, false, false));
  EXPECT_THAT(waits, ElementsAre(1ms, 1ms, 1ms));
}

TEST(TsFramer, PacketsOf192Or204BytesAreUnwrappedHoweverTheyAreRead) {
  const Bytes plain = join({keyframe(20), frame(20)});
  // The timestamp's bytes look like a sync byte.
  for (const auto& [before, after] :
       {std::pair{Bytes{0x47, 0x47, 2, 1}, Bytes{}}, {Bytes{}, Bytes(16, 0x48)}}) {
    Bytes wrapped;
    for (const TsPacket packet : ts_packets(plain))
      wrapped = join({wrapped, before, {packet.bytes().begin(), packet.bytes().end()}, after});
    for (const auto medium : {TsFramer::Medium::kPipe, TsFramer::Medium::kNetwork}) {
      for (const std::size_t step : {7, 190, 1316, 100'000}) {
        TsFramer framer{medium};
        Bytes framed;
        for (std::size_t at = 0; at < wrapped.size(); at += step) {
          framer.feed({}, ByteView{wrapped}.subspan(at, std::min(step, wrapped.size() - at)));
          while (const auto each = framer.poll_packet())
            std::ranges::copy(each->packet.bytes(), std::back_inserter(framed));
        }
        EXPECT_TRUE(framed == plain) << before.size() << ' ' << step;
        EXPECT_EQ(framer.junk_bytes(), 0);
      }
    }
  }
}

TEST_F(Cutting, StartsAtAKeyframeFromTheMiddleOfAPacket) {
  write(ByteView{join({frame(9), sound(), tables(), frame(5), sound()})}.subspan(77));
  write(keyframe(5));

  EXPECT_THAT(segments, ElementsAre(keyframe(5)));
  EXPECT_EQ(framer.junk_bytes(), 0);
}

// One frame of AAC at 8 kHz, which lasts 128 ms.
Bytes timed_sound(int counter) {
  Bytes bytes =
      packet(kSoundPid, {0,    0,    1,    0xc0, 0,        176,  0x80, 0x80, 5, 0x21, 0, 1, 0, 1,  //
                         0xff, 0xf1, 0x6c, 0x80, 168 >> 3, 0x1f, 0xfc});
  bytes[3] |= counter % 16;
  return join({tables(), bytes});
}

TEST_F(Cutting, WhatComesBeforeTheFirstKeyframeIsCounted) {
  write(join({tables(), frame(1)}));
  for (int i = 0; i < 20; ++i) write(timed_sound(i), 1ms);
  write(keyframe(5));

  EXPECT_EQ(all, keyframe(5));
  EXPECT_EQ(cutter.left_out().sound, 20 * 128ms);
  EXPECT_EQ(cutter.left_out().pictures, 1);
}

TEST_F(Cutting, TheSoundOfAnEncoderThatIsJoinedMidwayIsKept) {
  cutter.begin_stream();
  const Bytes first = timed_sound(0);
  write(join(
      {packet(kSoundPid), {first.end() - kTsPacketBytes, first.end()}, frame(1)}));  // Before any tables.
  for (int i = 1; i < 20; ++i) write(join({timed_sound(i), frame(1, false, i * 128ms)}), 1ms);
  write(keyframe(5));

  EXPECT_EQ(all, keyframe(5));
  Bytes kept;
  for (const Cut& cut : cutter.take_early_sound()) kept = join({kept, cut.media});
  const std::vector<AccessUnit> units = read_units(kept);
  EXPECT_EQ(units.size(), 20);
  EXPECT_EQ(std::ranges::count(units, kSoundPid, &AccessUnit::pid), 20);
  EXPECT_EQ(cutter.left_out().sound, 0s);
}

TEST_F(Cutting, TheSoundOfAStreamThatMustStayAsItIsIsKeptAndMarked) {
  write(join({tables(), frame(1)}));
  for (int i = 0; i < 20; ++i) write(timed_sound(i), 128ms);
  write(keyframe(5));

  Bytes kept;
  for (const Cut& cut : cutter.take_early_sound()) {
    EXPECT_TRUE(LeadIn::is_marked(cut.media));
    kept = join({kept, cut.media});
  }
  EXPECT_EQ(read_units(kept).size(), 20);
  EXPECT_EQ(cutter.left_out().sound, 0s);
}

TEST_F(Cutting, OfLongSoundWithoutAPictureTheLastMinuteIsKept) {
  write(tables());
  for (int i = 0; i < 750; ++i) write(timed_sound(i), 128ms);
  write(keyframe(5));

  Bytes kept;
  for (const Cut& cut : cutter.take_early_sound()) kept = join({kept, cut.media});
  EXPECT_NEAR(to_seconds(std::ssize(read_units(kept)) * 128ms), 60, 1);
  EXPECT_NEAR(to_seconds(cutter.left_out().sound), 36, 1);
}

TEST_F(Cutting, AKeyframeTakesItsTablesFromTheEndOfTheWriteBefore) {
  write(keyframe(5));
  write(join({frame(4), tables()}));
  write(frame(6, true));

  EXPECT_THAT(segments, ElementsAre(keyframe(5), frame(4), keyframe(6)));
  EXPECT_THAT(waits, ElementsAre(1ms, 1ms, 34ms));
}

TEST_F(Cutting, AKeyframeKeepsItsTablesAcrossTheStuffingOfAConstantRate) {
  Bytes stuffed = tables();
  for (int count = 0; count < 200; ++count) stuffed = join({stuffed, packet(0x1fff)});
  Bytes clock = packet(kVideoPid);
  clock[3] = 0x20;
  stuffed = join({stuffed, clock, frame(6, true)});
  write(keyframe(5));
  write(stuffed);

  EXPECT_THAT(segments, ElementsAre(keyframe(5), stuffed));
}

TEST_F(Cutting, APlaceToStartPlayingHasTablesAlsoIfTheyComeOnATimer) {
  write(keyframe(5));
  write(join({tables(), frame(4)}));
  write(frame(6, true));
  ASSERT_THAT(keyframes, ElementsAre(true, false, true));
  known_issue([&] { EXPECT_EQ(TsPacket{ByteView{segments.back()}.first(kTsPacketBytes)}.pid(), kPatPid); });
}

TEST_F(Cutting, TablesThatLeadNowhereAreNotHeldForever) {
  write(join({keyframe(5), tables()}), 1s);
  EXPECT_THAT(segments, ElementsAre(keyframe(5), tables()));
}

TEST_F(Cutting, SoundIsNoKeyframeAndRidesWithTheNextFrame) {
  write(keyframe(5), 10ms);
  write(sound(), 21ms);
  write(sound(), 2ms);
  write(frame(3));

  EXPECT_THAT(segments, ElementsAre(keyframe(5), join({sound(), sound(), frame(3)})));
}

TEST_F(Cutting, AKeyframeWhoseTablesWereMissedIsNoPlaceToStartPlaying) {
  write(frame(5, true));
  write(keyframe(5));
  EXPECT_THAT(keyframes, ElementsAre(false, true));
}

TEST_F(Cutting, FindsKeyframesBehindTablesThatSayNothing) {
  const Bytes start = join({packet(kPatPid, {0xff}), packet(kPmtPid, {0xff}), frame(3, true)});
  write(join({sound(), start, frame(2), sound(), start}));

  EXPECT_THAT(segments, ElementsAre(join({start, frame(2), sound()}), start));
  EXPECT_THAT(keyframes, ElementsAre(true, true));
}

TEST_F(Cutting, ALargeKeyframeIsSplit) {
  write(keyframe(700));

  EXPECT_EQ(all, keyframe(700));
  EXPECT_THAT(keyframes, ElementsAre(true, false, false));
  EXPECT_EQ(segments[0].size(), kMaxSegmentBytes);
}

TEST_F(Cutting, InputThatComesAllAtOnceIsStillCutEverySecond) {
  write(join({keyframe(2), frame(2, false, 1s), frame(2, false, 2s)}));
  EXPECT_EQ(segments.size(), 3);
}

TEST_F(Cutting, ASourceThatTricklesGivesAboutFortySegmentsASecond) {
  write(keyframe(3));
  for (const Duration gap : {600us, 1'500us, 4'000us, 16'667us}) {
    waits.clear();
    for (int i = 0; i < 10s / gap; ++i) write(packet(kVideoPid), gap);

    EXPECT_GE(waits.size(), 300) << gap.count();
    EXPECT_LE(waits.size(), 405) << gap.count();
    EXPECT_LE(std::ranges::max(waits), 30ms) << gap.count();
  }
}

TEST_F(Cutting, NothingIsLeftOutHoweverTheInputIsSplit) {
  Random random{1};
  Bytes input = keyframe(3);
  for (int i = 0; i < 400; ++i) {
    const int packets = 1 + static_cast<int>(random.below(400));
    const Bytes part = std::array{tables(), sound(), frame(packets / 20), keyframe(packets)}[random.below(4)];
    input.insert(input.end(), part.begin(), part.end());
  }
  for (ByteView rest = input; !rest.empty();) {
    const std::size_t size = std::min<std::size_t>(rest.size(), 1 + random.below(1 << random.below(16)));
    write(rest.first(size), random.between(0ms, 5ms));
    rest = rest.subspan(size);
  }
  end();

  EXPECT_EQ(all, input);
  for (std::size_t i = 0; i < segments.size(); ++i) {
    ASSERT_LE(segments[i].size(), kMaxSegmentBytes);
    for (std::size_t at = 0; at < segments[i].size(); at += kTsPacketBytes) {
      const TsPacket packet{ByteView{segments[i]}.subspan(at, kTsPacketBytes)};
      if (packet.pid() != kVideoPid || !packet.random_access()) continue;
      EXPECT_TRUE(keyframes[i] && at == tables().size()) << "segment " << i;
    }
  }
}

TEST(Cutter, EachKeyframeBeginsASegmentInEveryPacking) {
  const CodedClip clip = encode_clip("-c:v libx264 -c:a aac");
  for (int seed = 0; seed < 100; ++seed) {
    const Packer packer{clip, Packing::draw(seed)};
    Bytes all;
    int keyframes = 0;
    for (const Segment& segment : segments_of(packer.packets())) {
      all.insert(all.end(), segment.media.begin(), segment.media.end());
      keyframes += segment.keyframe ? 1 : 0;
    }
    ASSERT_EQ(all, packer.stream()) << seed;
    ASSERT_EQ(keyframes, 3) << seed;
  }
}

TEST_F(Cutting, WithSeveralVideoProgramsEachPictureIsASegment) {
  const Scratch folder;
  put(folder / "one.ts", encode_clip("-c:v libx264 -c:a aac", 2).muxed);
  run_ffmpeg(folder, "-i one.ts -map 0 -map 0:v -c copy -program st=0:st=1 -program st=2:st=1 two.ts");
  write(contents(folder / "two.ts"));
  end();

  EXPECT_EQ(segments.size(), 120);
  EXPECT_EQ(std::ranges::count(keyframes, true), 2);
}

TEST_F(Cutting, GoesOnAfterJunkBetweenPackets) {
  write(join({keyframe(5), Bytes(100, 1), keyframe(6)}));

  EXPECT_THAT(segments, ElementsAre(keyframe(5), keyframe(6)));
  EXPECT_EQ(framer.junk_bytes(), 100);
}

TEST_F(Cutting, NoiseIsNotTs) {
  write(noise(2'000, 1));
  EXPECT_TRUE(framer.lost());
}

TEST_F(Cutting, SurvivesPacketsFullOfNoise) {
  for (int seed = 0; seed < 20'000; ++seed) {
    Bytes bytes = noise(kTsPacketBytes, seed);
    std::ranges::copy(ByteView{tables()}.subspan(seed % 2 * kTsPacketBytes, 3 + seed % 23), bytes.begin());
    write(bytes, 1ms);
  }
  EXPECT_EQ(framer.packets(), 20'000);
}

}  // namespace
}  // namespace mixcast::testing
