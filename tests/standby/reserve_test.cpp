#include "origin/failover/reserve.h"

#include <gtest/gtest.h>

#include "platform/os/child.h"
#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

using standby::Reserve;
using Splice = Reserve::Splice;

class Splicing : public ::testing::Test {
 protected:
  void read(const Footage& input, int from, int to, Duration lag = {}) {
    for (const Cut& cut : input.cuts(input.starts[from], input.starts[to], lag)) reserve.add(cut);
  }
  // Returns the last segment's number.
  SegmentId publish(const Footage& input, int from, int to, Term term = 1, SegmentId previous = 0,
                    std::size_t more_packets = 0) {
    const std::size_t end = input.starts[to] + more_packets * kTsPacketBytes;
    const auto segments = numbered(input.cuts(input.starts[from], end), term, previous);
    for (const Segment& segment : segments) reserve.note_published(segment);
    return segments.back().id;
  }
  Splice splice() { return reserve.splice(0s, kLongAgo, false); }
  [[nodiscard]] bool goes_on_with(const Bytes& expected) {
    Bytes rest;
    while (const auto cut = reserve.poll_cut()) rest.insert(rest.end(), cut->media.begin(), cut->media.end());
    return rest == expected;
  }

  Footage show = film({});
  Reserve reserve;
};

TEST_F(Splicing, GoesOnWithTheVeryNextPacketEvenInsideAFrame) {
  for (std::size_t packets = 0; packets <= 11; ++packets) {
    reserve = {};
    read(show, 0, 60);
    const SegmentId last = publish(show, 0, 50, 1, 0, packets);
    ASSERT_EQ(splice(), Splice::kExact);
    EXPECT_TRUE(goes_on_with(show.bytes(show.starts[50] + packets * kTsPacketBytes, show.starts[60])))
        << packets;
    EXPECT_EQ(reserve.spliced_after(), last);
  }
}

TEST_F(Splicing, AnOriginLeavesNoCutOutHoweverMuchLaterTheNextIs) {
  read(show, 0, 60);
  publish(show, 0, 50);
  ASSERT_EQ(splice(), Splice::kExact);
  for (const Cut& cut : show.cuts(show.starts[60], show.starts[70], 31min)) reserve.add(cut, false, true);
  EXPECT_TRUE(goes_on_with(show.frames(50, 70)));
}

TEST_F(Splicing, DoesNotStepBackToWhereTheirsHasAGap) {
  read(show, 0, 100);
  std::vector<Cut> cuts = show.cuts(0, show.starts[77]);
  cuts.erase(cuts.begin() + 60, cuts.begin() + 75);
  for (const Segment& segment : numbered(cuts, 1)) reserve.note_published(segment);
  ASSERT_EQ(splice(), Splice::kExact);
  reserve.step_back(200ms);
  EXPECT_TRUE(goes_on_with(show.frames(77, 100)));
}

TEST_F(Splicing, ALateInputWaitsForWhatFollowedAGapAndAStepBack) {
  show = film({.first_stamp = 60s});
  const Footage again = film({});
  const SegmentId before = publish(show, 0, 60);
  for (const Segment& segment : numbered(again.cuts(again.starts[125], again.starts[130]), 2, before))
    reserve.note_published(segment);
  read(show, 0, 110, 4s);
  EXPECT_EQ(splice(), Splice::kNotYet);
  read(show, 110, 125, 4s);
  read(again, 125, 150, 4s);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(again.frames(130, 150)));
}

// As over RTMP.
TEST_F(Splicing, FindsTheSamePicturesInAnotherWrapping) {
  Footage remuxed = film({.first_stamp = 3001ms});
  for (std::size_t at = 3; at < remuxed.stream.size(); at += kTsPacketBytes)
    remuxed.stream[at] ^= 5;  // Continuity counters.
  read(remuxed, 0, 60);
  publish(show, 0, 40);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(remuxed.frames(40, 60)));
  read(remuxed, 60, 100);
  publish(show, 0, 80);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(remuxed.frames(80, 100)));
}

TEST_F(Splicing, AStillPictureWithOtherTimestampsIsPlacedByItsSound) {
  const Footage remuxed = film({.still = true, .first_stamp = 3s});
  read(remuxed, 0, 200, 700ms);
  publish(film({.still = true}), 0, 140);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(remuxed.frames(140, 200)));
}

TEST_F(Splicing, TimestampsMayWrap) {
  const Duration wrap{(std::int64_t{1} << 33) * 1'000'000 / kTsTicksPerSecond};
  show = film({.still = true, .silent = true, .first_stamp = wrap - 2s});
  read(show, 60, 200, 1s);
  publish(show, 0, 100);
  ASSERT_EQ(splice(), Splice::kLikely);
  EXPECT_TRUE(goes_on_with(show.frames(100, 200)));
}

TEST_F(Splicing, TimestampsMayStepBackBeforeTheBeginningOfOurInput) {
  const Footage later = film({.first_stamp = 5s});
  std::ranges::copy(later.frames(0, 100), show.stream.begin());
  read(show, 50, 140);
  publish(show, 0, 125);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(show.frames(125, 140)));
}

TEST_F(Splicing, WaitsForInputThatHasNotYetReachedSuchAStep) {
  std::ranges::copy(film({.first_stamp = 5s}).frames(0, 100), show.stream.begin());
  read(show, 50, 95, 1s);
  publish(show, 0, 110);
  EXPECT_EQ(splice(), Splice::kNotYet);
  read(show, 95, 140, 1s);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(show.frames(110, 140)));
}

TEST_F(Splicing, WaitsForLateInputThatLiesBeforeAllThatWasPublishedAroundAStepBack) {
  std::ranges::copy(film({.first_stamp = 60s}).frames(0, 150), show.stream.begin());
  read(show, 0, 75, 5s);
  publish(show, 125, 175);
  EXPECT_EQ(splice(), Splice::kNotYet);
  read(show, 75, 200, 5s);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(show.frames(175, 200)));
}

TEST_F(Splicing, PicturesThatTwoTakesHaveBothPublishedAreNoLoop) {
  SegmentId last = 0;
  for (const auto& [term, from, to, lag] : {std::tuple{1U, 0, 75, 0s}, {2U, 50, 160, 4s}}) {
    for (Segment& segment : numbered(show.cuts(show.starts[from], show.starts[to], lag), term, last)) {
      segment.source.take = TakeId{term};
      reserve.note_published(segment);
      last = segment.id;
    }
  }
  read(show, 100, 300);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(show.frames(160, 300)));
}

// As over RTMP, after a handover.
TEST_F(Splicing, WhatWasPublishedMayHaveTimestampsFromTwoStarts) {
  const Footage other = film({.first_stamp = 1500ms});
  std::vector<Segment> successors =
      numbered(other.cuts(other.starts[60], other.starts[120]), 2, publish(show, 0, 60));
  successors.front().joint = Joint::kExact;
  for (const Segment& segment : successors) reserve.note_published(segment);
  read(show, 0, 140);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(show.frames(120, 140)));
}

TEST_F(Splicing, PicturesThatLoopUnderOtherSoundWereNotPublished) {
  show = film({.loop = 125});
  publish(show, 0, 100);
  read(show, 125, 240);
  ASSERT_EQ(splice(), Splice::kAtKeyframe);
  EXPECT_TRUE(goes_on_with(show.frames(125, 240)));
}

TEST_F(Splicing, OneSpoiltPictureDoesNotMakeAnotherEncoder) {
  publish(show, 0, 40);
  show.stream[show.starts[30] + 41] ^= 1;
  read(show, 0, 60);
  EXPECT_EQ(splice(), Splice::kExact);
}

TEST_F(Splicing, WaitsForInputThatIsBehind) {
  read(show, 0, 35, 2s);
  publish(show, 0, 55);
  EXPECT_EQ(splice(), Splice::kNotYet);
  read(show, 35, 60, 2s);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(show.frames(55, 60)));
}

TEST_F(Splicing, AfterAGapInOurInputItGoesOnAtAKeyframeThatWasNotPublished) {
  read(show, 0, 20, 2s);
  read(show, 60, 100, 2s);
  publish(show, 0, 55);
  ASSERT_EQ(splice(), Splice::kAtKeyframe);
  EXPECT_TRUE(goes_on_with(show.frames(75, 100)));
}

TEST_F(Splicing, AnotherEncodersStreamBeginsAtItsNextKeyframe) {
  const Footage other = film({.encoder = 2});
  read(other, 0, 45);
  publish(show, 0, 40);
  EXPECT_EQ(splice(), Splice::kNotYet);
  read(other, 45, 70);
  ASSERT_EQ(splice(), Splice::kOtherEncoder);
  EXPECT_TRUE(goes_on_with(other.frames(50, 70)));
}

TEST_F(Splicing, AnotherEncoderThatIsBackSoonGoesOnAfterItsPartnerAndNotAfterItself) {
  read(show, 0, 200);
  publish(film({.encoder = 2, .first_stamp = 1min}), 50, 140, 2, publish(show, 0, 40));
  ASSERT_EQ(splice(), Splice::kOtherEncoder);
  EXPECT_TRUE(goes_on_with(show.frames(150, 200)));
}

TEST_F(Splicing, AnEncoderThatComesBackToUsAfterAWhileIsNoOtherEncoder) {
  read(film({.first_stamp = 1h}), 0, 25, -1min);
  publish(show, 0, 100);
  read(film({.encoder = 2}), 0, 50, 5s);
  EXPECT_EQ(splice(), Splice::kAtKeyframe);
}

TEST_F(Splicing, WhatIsPublishedAgainIsCutAsItWasAndOnlyIfTheBytesAreOurs) {
  for (const Cut& cut : show.cuts(0, show.starts[60], {}, 4)) reserve.add(cut);
  publish(show, 0, 45, 1, 0, 3);
  ASSERT_EQ(splice(), Splice::kExact);
  reserve.step_back(200ms);
  for (int frame = 41; frame < 45; ++frame)
    EXPECT_EQ(reserve.poll_cut()->media, show.frames(frame, frame + 1));
  EXPECT_TRUE(goes_on_with(show.frames(45, 60)));

  reserve = {};
  read(show, 0, 60);
  publish(film({.first_stamp = 4s}), 0, 45);
  ASSERT_EQ(splice(), Splice::kExact);
  reserve.step_back(200ms);
  EXPECT_TRUE(goes_on_with(show.frames(45, 60)));
}

TEST_F(Splicing, KeyframesThatAreCloseTogetherPromiseNothingUntilTheyHaveLongBeenEven) {
  show = film({}, 1000);
  read(show, 0, 400);
  EXPECT_EQ(reserve.keyframe_interval(), 2s);
  read(show, 400, 900);
  EXPECT_EQ(reserve.keyframe_interval(), 1s);
  read(show, 900, 1000, 500ms);
  EXPECT_EQ(reserve.keyframe_interval(), 2s);
}

TEST_F(Splicing, APacketThatIsLostInsideAFrameIsABreakToo) {
  const auto adds = [&](int frame, int first_counter, bool by_packets) {
    Cut cut = show.cuts(show.starts[frame], show.starts[frame + 1]).front();
    for (int i = 0; i < 8; ++i) cut.media[i * kTsPacketBytes + 3] |= (first_counter + i) % 16;
    return reserve.add(cut, by_packets);
  };
  EXPECT_FALSE(adds(1, 0, true) || adds(2, 8, true));
  EXPECT_TRUE(adds(3, 1, true));
  EXPECT_FALSE(adds(4, 12, false));
}

TEST_F(Splicing, AStillPictureInSilenceWithOtherTimestampsIsNoProof) {
  read(film({.still = true, .silent = true, .first_stamp = 1min}), 0, 150, 1s);
  publish(film({.still = true, .silent = true}), 0, 110);
  EXPECT_EQ(splice(), Splice::kLikely);
}

TEST_F(Splicing, ATieFromBeforeASlateKeepsItsLength) {
  const auto with_slate = [](Duration start) {
    Footage input = film({.still = true, .silent = true, .first_stamp = start, .remuxed = true}, 1000);
    std::ranges::copy(film({.first_stamp = start, .remuxed = true}).stream, input.stream.begin());
    return input;
  };
  const Footage theirs = with_slate(1s), ours = with_slate(1min);
  for (int frame = 0; const Segment& segment : numbered(theirs.cuts(0, theirs.starts[900]), 1)) {
    reserve.note_published(segment);
    if (++frame > kGop) read(ours, frame - kGop - 1, frame - kGop, 1s);
    reserve.keep_tie(0s);
  }
  read(ours, 900 - kGop, 1000, 1s);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(ours.frames(900, 1000)));
}

TEST_F(Splicing, OnlyAStandbyByRtmpTakesOnThePublishedTimestamps) {
  for (const auto& [start, remuxed] :
       {std::pair{1000ms, true}, {29'920ms, true}, {30'040ms, true}, {100'000ms, true}, {100'000ms, false}}) {
    reserve = {};
    const Footage theirs = film({.first_stamp = 30s, .remuxed = true});
    const Footage ours = film({.first_stamp = start, .remuxed = remuxed});
    const std::vector<Segment> published = numbered(theirs.cuts(0, theirs.starts[160]), 1);
    for (std::size_t frame = 0; Cut & cut : ours.cuts(0, ours.stream.size())) {
      reserve.align_timestamps(cut);
      reserve.add(cut);
      if (frame < published.size()) reserve.note_published(published[frame++]);
      reserve.keep_tie(0s);
      ASSERT_TRUE(frame == 1 ? !reserve.is_tied() : frame < 150 || reserve.is_tied());
    }
    ASSERT_EQ(splice(), Splice::kExact);
    EXPECT_TRUE(goes_on_with((remuxed ? theirs : ours).frames(160, 300)));
  }
}

TEST_F(Splicing, ADeposedOriginGoesOnAfterItsOwnLastFrame) {
  read(show, 0, 40);
  ASSERT_EQ(splice(), Splice::kAtKeyframe);
  ASSERT_TRUE(goes_on_with(show.frames(0, 40)));
  publish(show, 0, 40);
  read(show, 40, 60);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(show.frames(40, 60)));
}

TEST_F(Splicing, NothingIsPublishedAgainThatAnEarlierTermHas) {
  read(show, 0, 200);
  const SegmentId furthest = publish(show, 0, 150);
  publish(show, 40, 90, 2, furthest - 110);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_EQ(reserve.spliced_after(), furthest);
  EXPECT_TRUE(goes_on_with(show.frames(150, 200)));
}

TEST_F(Splicing, AnEarlierTieShowsThatTheInputIsLateAndNotAnotherEncoders) {
  show = film({.first_stamp = 60s}, 500);
  const Footage again = film({.encoder = 2});
  const SegmentId before = publish(show, 0, 200);
  read(show, 0, 100, 4s);
  reserve.keep_tie(0s);
  ASSERT_TRUE(reserve.is_tied());
  for (const Segment& segment : numbered(again.cuts(0, again.starts[60], 20s), 2, before))
    reserve.note_published(segment);
  read(show, 100, 490, 4s);
  EXPECT_EQ(splice(), Splice::kNotYet);
  read(again, 0, 70, 24s);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(again.frames(60, 70)));
}

TEST_F(Splicing, AMinuteOfInputThatNobodyPublishedIsKeptButNotMuchMore) {
  show = film({}, 4000);
  read(show, 0, 1600);
  publish(show, 0, 60);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_TRUE(goes_on_with(show.frames(60, 1600)));
  read(show, 1600, 4000);
  EXPECT_GT(reserve.oldest_birth(), Instant{kShowBegins.time_since_epoch() + 30s});
}

// Eight seconds of what x264 makes of a picture, with sound. Nothing without FFmpeg.
std::optional<Footage> x264(const std::string& picture, const std::string& options) {
  const Scratch scratch;
  const std::string command = fmt::format(
      "ffmpeg -v error -f lavfi -i {}=s=160x90:r=25 -f lavfi -i sine -t 8 -threads 1 -pix_fmt yuv420p "
      "-c:v libx264 -preset veryfast -g 25 -sc_threshold 0 {} -c:a aac {}",
      picture, options, (scratch / "x264.ts").string());
  if (!Child::start({.words = {"sh", "-c", command}})->wait().ok()) return std::nullopt;
  Footage footage{contents(scratch / "x264.ts"), {}};
  for (std::size_t at = 0, after_media = 0; at < footage.stream.size(); at += kTsPacketBytes) {
    const TsPacket packet{ByteView{footage.stream}.subspan(at, kTsPacketBytes)};
    if (packet.pid() == kVideoPid && packet.starts_unit()) footage.starts.push_back(after_media);
    if (packet.pid() == kVideoPid || packet.pid() == kSoundPid) after_media = at + kTsPacketBytes;
  }
  footage.starts.push_back(footage.stream.size());
  return footage;
}

class X264 : public Splicing, public ::testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(X264, IsSplicedExactlyWithInputsUpToTwoSecondsApart) {
  const auto footage = x264(GetParam().first, GetParam().second);
  if (!footage) GTEST_SKIP() << "it needs FFmpeg with x264";
  for (const Duration lag : {-2000ms, -80ms, 0ms, 80ms, 2000ms}) {
    for (int published = 70; published < 130; published += 5) {
      SCOPED_TRACE(fmt::format("lag {} ms, {} frames published", lag / 1ms, published));
      reserve = {};
      publish(*footage, 0, published);
      const int arrived = published - static_cast<int>(lag / kFrameTime);
      read(*footage, 0, arrived, lag);
      ASSERT_EQ(splice(), arrived < published ? Splice::kNotYet : Splice::kExact);
      read(*footage, arrived, 190, lag);
      ASSERT_EQ(splice(), Splice::kExact);
      ASSERT_TRUE(goes_on_with(footage->frames(published, 190)));
    }
  }
}

constexpr const char* kConstantBitrate = "-b:v 600k -maxrate 600k -bufsize 600k -x264-params nal-hrd=cbr";
constexpr const char* kNames[] = {"ConstantBitrate", "StillAtAConstantBitrate", "Still"};
INSTANTIATE_TEST_SUITE_P(, X264,
                         ::testing::Values(std::pair{"testsrc", kConstantBitrate},
                                           std::pair{"smptebars", kConstantBitrate},
                                           std::pair{"smptebars", "-crf 23"}),
                         [](const auto& info) { return kNames[info.index]; });

}  // namespace
}  // namespace mixcast::testing
