// An origin that has been replaced may go on for a while, so two terms can carry the same frames.
#include <gtest/gtest.h>

#include "media/ts_packet.h"
#include "tests/mesh/screen.h"
#include "tests/support/known_issue.h"

namespace mixcast {
namespace {

constexpr Duration kFrame = 40ms;
// The encoder's clock wraps at frame 98.
constexpr std::int64_t kWrapping = (std::int64_t{1} << 33) - 98 * 3600;

// One packet for each frame. The pictures recur with that period.
Bytes frames(int from, int until, std::int64_t first_dts = kWrapping, int period = 256) {
  Bytes media;
  for (int frame = from; frame < until; ++frame) {
    const std::int64_t dts = first_dts + frame * 3600;
    for (const std::int64_t byte : std::initializer_list<std::int64_t>{
             0x47, 0x41, 0, 0x10, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x21 | (dts >> 29 & 0x0e), dts >> 22,
             dts >> 14 | 1, dts >> 7, dts << 1 | 1, frame % period})
      media.push_back(static_cast<std::uint8_t>(byte));
    media.resize((frame - from + 1) * kTsPacketBytes);
  }
  return media;
}

class TwoTerms : public testing::Test {
 protected:
  explicit TwoTerms(int period = 256) : period_(period) {
    for (int frame = 25; frame < 100; ++frame)
      screen.deliver_as(frame, frame * kFrame, 200ms, frames(frame, frame + 1, kWrapping, period_));
  }

  // The successor publishes from frame `from` on, and reads each `lag` later than the first origin.
  void take_over(int from, Duration lag, std::int64_t first_dts = kWrapping) {
    for (int frame = from; frame < 400; ++frame)
      screen.deliver_as(kTermSpan + frame, frame * kFrame + lag, 200ms,
                        frames(frame, frame + 1, first_dts, period_));
  }

  // The first of the successor's frames that was played.
  SegmentId goes_on_with() {
    screen.run_until(30s);
    return screen.ages.lower_bound(kTermSpan)->first - kTermSpan;
  }

  Screen screen;

 private:
  int period_;
};

struct TwoTermsOfAStill : TwoTerms {
  TwoTermsOfAStill() : TwoTerms(25) {}
};

TEST_F(TwoTerms, AStandbyWhoseInputIsLateRepeatsNoFrame) {
  take_over(90, 2s);
  EXPECT_EQ(goes_on_with(), 100);
}

TEST_F(TwoTerms, NorDoesOneWhoseInputIsAsLateAsASpliceAllows) {
  take_over(90, 8s);
  EXPECT_EQ(goes_on_with(), 100);
}

TEST_F(TwoTerms, NorDoesItWithTimestampsFromAnotherStart) {
  take_over(90, 8s, kWrapping + 60 * kTsTicksPerSecond);
  EXPECT_EQ(goes_on_with(), 100);
}

TEST_F(TwoTerms, TimestampsThatSteppedBackJustBeforeAFailoverHideNoRepeat) {
  for (int frame = 100; frame < 110; ++frame)
    screen.deliver_as(frame, frame * kFrame, 200ms,
                      frames(frame, frame + 1, kWrapping - 20 * kTsTicksPerSecond));
  take_over(90, 2s);
  EXPECT_EQ(goes_on_with(), 110);
}

// x264 begins its first picture with some 700 bytes of its own settings.
TEST_F(TwoTerms, APictureThatOnlyBeginsLikeOneThatWasShownIsPlayed) {
  const auto picture = [](std::uint8_t last_byte) {
    Bytes media = frames(100, 101);
    for (int packet = 2; packet <= 5; ++packet) {
      media.insert(media.end(), {0x47, 0x01, 0, 0x10});
      media.resize(packet * kTsPacketBytes);
    }
    media.back() = last_byte;
    return media;
  };
  screen.deliver_as(100, 100 * kFrame, 200ms, picture(1));
  screen.deliver_as(kTermSpan + 100, 100 * kFrame + 2s, 200ms, picture(2));
  take_over(101, 2s);

  const SegmentId first = goes_on_with();
  ASSERT_TRUE(screen.ages.contains(100));
  EXPECT_EQ(first, 100);
}

TEST_F(TwoTerms, NorDoesItAfterASegmentOfManyFrames) {
  screen.deliver_as(100, 100 * kFrame, 200ms, frames(100, 106));
  take_over(103, 0ms);
  EXPECT_EQ(goes_on_with(), 106);
}

TEST_F(TwoTerms, AfterAnExactSpliceTheVeryNextFrameIsPlayed) {
  screen.deliver_as(100, 100 * kFrame, 200ms, frames(100, 101));
  take_over(101, 0ms, kWrapping + 60 * kTsTicksPerSecond);
  EXPECT_EQ(goes_on_with(), 101);
}

TEST_F(TwoTerms, SoIsItIfTheSuccessorBeginsALittleEarlier) {
  screen.deliver_as(100, 100 * kFrame, 200ms, frames(100, 101));
  for (int frame = 97; frame < 110; ++frame)
    screen.deliver_as(kTermSpan + frame, std::max(frame, 102) * kFrame + frame * 1us, 600ms,
                      frames(frame, frame + 1));
  EXPECT_EQ(goes_on_with(), 101);
}

TEST_F(TwoTerms, AFrameThatWasSkippedIsNotPlayedAfterItsSuccessors) {
  screen.deliver_as(100, 101 * kFrame, 200ms, frames(101, 104));
  take_over(90, 1500ms);
  EXPECT_EQ(goes_on_with(), 104);
}

TEST_F(TwoTerms, NorIsOneFromBeforeItsFirstPictureHoweverLateTheInputIs) {
  take_over(10, 4s);
  EXPECT_EQ(goes_on_with(), 100);
}

TEST_F(TwoTerms, TheRestOfARepeatedFrameIsNotPlayedEither) {
  screen.deliver_as(kTermSpan + 98, 5s, 200ms, frames(99, 100));
  screen.deliver_as(kTermSpan + 99, 5s, 200ms, Bytes(kTsPacketBytes));
  take_over(100, 1040ms);
  EXPECT_EQ(goes_on_with(), 100);
}

TEST_F(TwoTerms, AViewerThatStartsOverRemembersWhatItHasShown) {
  take_over(75, 2s);
  screen.run_until(4800ms);
  screen.joiner.suspend(true);
  screen.joiner.suspend(false);
  EXPECT_EQ(goes_on_with(), 100);
}

// Over RTMP, each connection counts from its own start.
TEST_F(TwoTerms, TimestampsThatAreOnlyBehindHoldNothingUp) {
  take_over(110, 0ms, kWrapping - 2 * kTsTicksPerSecond);
  EXPECT_EQ(goes_on_with(), 110);
}

TEST_F(TwoTerms, TimestampsThatAreAheadHideNoRepeat) {
  take_over(90, 1s, kWrapping + 60 * kTsTicksPerSecond);
  EXPECT_EQ(goes_on_with(), 100);
}

TEST_F(TwoTerms, ASourceThatLoopsIsNoRepeat) {
  screen.deliver_as(100, 100 * kFrame, 200ms, frames(100, 280));
  screen.deliver_as(kTermSpan + 300, 110 * kFrame, 200ms, frames(300, 301));
  screen.run_until(10s);
  EXPECT_TRUE(screen.ages.contains(kTermSpan + 300));
}

TEST_F(TwoTerms, ASecondOriginWithoutTermsRepeatsNoFrameEither) {
  constexpr SegmentId kRun = 4000;
  for (int frame = 75; frame < 200; ++frame)
    screen.deliver_as(kRun + frame, frame * kFrame + 500ms, 200ms, frames(frame, frame + 1));
  screen.run_until(20s);
  EXPECT_EQ(screen.ages.lower_bound(kRun)->first - kRun, std::prev(screen.ages.lower_bound(kRun))->first + 1);
}

TEST_F(TwoTerms, AnotherEncoderThatIsLateRepeatsNoMoment) {
  for (int frame = 90; frame < 200; ++frame)
    screen.deliver_as(kTermSpan + frame, frame * kFrame + 1s, 200ms,
                      frames(frame, frame + 1, 900'000'000, 7));
  const SegmentId first = goes_on_with();
  EXPECT_LE(first, 100) << "It may repeat frames, but skip none.";
  known_issue([&] { EXPECT_GE(first, 100); });
}

TEST(TwoTermsOfALoop, WhoseTimestampsBeginAgainRepeatNothingHoweverLateTheInputIs) {
  Screen screen;
  const auto looped = [](int frame) { return frames(frame % 25, frame % 25 + 1); };
  for (int frame = 25; frame < 100; ++frame) screen.deliver_as(frame, frame * kFrame, 200ms, looped(frame));
  for (int frame = 90; frame < 200; ++frame)
    screen.deliver_as(kTermSpan + frame, frame * kFrame + 4s, 200ms, looped(frame));
  screen.run_until(20s);
  ASSERT_TRUE(screen.ages.contains(kTermSpan + 199));
  const SegmentId first = screen.ages.lower_bound(kTermSpan)->first - kTermSpan;
  EXPECT_LE(first, 100) << "It may repeat frames, but skip none.";
  known_issue([&] { EXPECT_GE(first, 100); });
}

TEST_F(TwoTermsOfAStill, PicturesThatLookAlikeAreToldByTheirTimestamps) {
  take_over(90, 1s);
  EXPECT_EQ(goes_on_with(), 100);
}

}  // namespace
}  // namespace mixcast
