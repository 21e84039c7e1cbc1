#include "media/log_rest.h"

#include <gtest/gtest.h>

#include "media/connection.h"
#include "media/pes_writer.h"
#include "media/restamp.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

using enum ConnectionMark::Kind;
constexpr Instant kFirst{1h};
constexpr Instant kSecond = kFirst + 10s;

// Ten a second, of three packets, with a keyframe each second. Those of a still differ only in their time.
Bytes pictures(int from, int to, bool is_still = false) {
  Bytes all;
  for (int index = from; index < to; ++index) {
    Bytes picture = frame(3, index % 10 == 0, 100ms * (index + 1));
    for (int packet = 0; packet < 3; ++packet) {
      picture[packet * kTsPacketBytes + 3] |= (3 * index + packet) % 16;
      if (!is_still) picture[packet * kTsPacketBytes + 100] = index;
    }
    all = join({all, index % 10 == 0 ? tables() : Bytes{}, picture});
  }
  return all;
}

Bytes mark(ConnectionMark::Kind kind, Instant at = kFirst) { return ConnectionMark{kind, at}.packet(); }

Bytes rest_of_log(const StreamEnd& end, ByteView log) {
  Bytes whole = LogRest{end, log}.pass(log);
  LogRest rest{end, log};
  const std::size_t half = log.size() / kTsPacketBytes / 2 * kTsPacketBytes;
  const Bytes first = rest.pass(log.first(half));
  EXPECT_EQ(join({first, rest.pass(log.subspan(half))}), whole);
  return whole;
}

Bytes later(Bytes packets) {
  for (std::size_t at = 0; at < packets.size(); at += kTsPacketBytes)
    shift_timestamps(ByteSpan{packets}.subspan(at, kTsPacketBytes), 7 * kTsTicksPerSecond);
  return packets;
}

TEST(LogRest, ItGoesOnFromTheVeryPacketAfterTheLastThatWasStored) {
  const Bytes all = pictures(0, 30);
  const Bytes log = join({mark(kBegan), all});
  for (std::size_t had = 3 * kTsPacketBytes; had <= all.size(); had += kTsPacketBytes) {
    const ByteView stored = ByteView{all}.first(had);
    if (const int pid = TsPacket{stored.last(kTsPacketBytes)}.pid(); pid != kVideoPid) continue;
    EXPECT_EQ(join({{stored.begin(), stored.end()}, rest_of_log({stored, kFirst}, log)}), all) << had;
  }
}

TEST(LogRest, ALogThatIsBehindAddsNothingEvenIfThePictureStandsStill) {
  for (const bool is_still : {false, true}) {
    for (int logged = 1; logged < 45; ++logged) {
      const Bytes log = join({mark(kBegan), pictures(0, logged, is_still)});
      EXPECT_EQ(rest_of_log({pictures(0, 45, is_still), kFirst}, log), Bytes{}) << logged;
      EXPECT_EQ(rest_of_log({later(pictures(0, 45, is_still)), kFirst}, log), Bytes{}) << logged;
    }
  }
}

TEST(LogRest, TimestampsThatAStandbyHasMovedGoOn) {
  EXPECT_EQ(rest_of_log({later(pictures(0, 15)), kFirst}, pictures(5, 30)), later(pictures(15, 30)));
}

TEST(LogRest, AnEncoderOfWhichNothingWasStoredIsThereWhole) {
  const Bytes second = join({mark(kBegan, kSecond), pictures(0, 20)});
  EXPECT_EQ(rest_of_log({}, second), second);
  EXPECT_EQ(rest_of_log({pictures(50, 60), kFirst}, second), second);
  // The same clip, sent again.
  EXPECT_EQ(rest_of_log({pictures(0, 15), kFirst}, join({mark(kBegan), pictures(0, 20), second})),
            join({pictures(15, 20), second}));
}

TEST(LogRest, AClipThatIsSentAgainIsNotTakenForItsFirstTime) {
  const Bytes had = join({pictures(0, 20), pictures(0, 15)});
  const Bytes log = join({mark(kBegan), pictures(0, 20), mark(kBegan, kSecond), pictures(0, 14)});
  EXPECT_EQ(rest_of_log({had, kSecond}, log), Bytes{});
  EXPECT_EQ(rest_of_log({had, kSecond}, join({log, pictures(14, 18)})), pictures(15, 18));
}

// Its mark is older than the last stored birth, as when the encoder before it had waited for a transcoder.
TEST(LogRest, AnEncoderThatBeginsLikeTheLastIsNotTakenForIt) {
  const Bytes second = join({mark(kBegan), pictures(0, 18)});
  EXPECT_EQ(rest_of_log({pictures(0, 40), kFirst + 1s}, join({pictures(35, 40), second})), second);
  EXPECT_EQ(rest_of_log({pictures(0, 15), kFirst + 1s}, join({pictures(10, 15), second})), second);
}

TEST(LogRest, SoundShowsThePlaceWhileThePictureStands) {
  Bytes all;
  int counter = 0;
  for (std::int64_t ticks = 0; ticks < 30 * 1920; ticks += 1920)
    append_pes(all, kSoundPid, counter, {0xc0, {.stamps = {{ticks, ticks}}}, Bytes(20, 1)});
  const auto sounds = [&](std::ptrdiff_t from, std::ptrdiff_t to) {
    return Bytes{all.begin() + from * std::ssize(all) / 30, all.begin() + to * std::ssize(all) / 30};
  };
  const Bytes rest = join({sounds(20, 30), pictures(10, 11)});
  EXPECT_EQ(rest_of_log({join({pictures(0, 1), sounds(0, 20)}), kFirst}, join({sounds(15, 20), rest})), rest);
}

TEST(LogRest, ALogThatBeginsBeyondTheEndIsKeptBehindTheMarkOfALoss) {
  EXPECT_EQ(rest_of_log({pictures(0, 15), kFirst}, pictures(20, 30)),
            join({mark(kInputMissing), mark(kBegan), pictures(20, 30)}));
}

TEST(LogRest, AnEndThatMayLieInADamagedPartOfTheLogIsALoss) {
  const Bytes gap = mark(kInputMissing);
  EXPECT_EQ(rest_of_log({pictures(0, 15), kFirst}, join({pictures(5, 12), gap})), gap);
  const Bytes rest = rest_of_log({pictures(0, 15), kFirst}, join({pictures(5, 12), gap, pictures(18, 20)}));
  EXPECT_TRUE(std::ranges::search(rest, gap) && std::ranges::search(rest, pictures(18, 20)));
}

TEST(LogRest, ALogThatEndsBeforeTheFirstKeyframeIsNoLoss) {
  EXPECT_EQ(rest_of_log({pictures(10, 15), kFirst + 1s}, join({mark(kBegan), pictures(5, 8)})), Bytes{});
}

TEST(LogRest, ItEndsBeforeWhatAPowerCutLeftUnwritten) {
  const Bytes log = join({pictures(0, 20), packet(kVideoPid), Bytes(kTsPacketBytes), pictures(21, 25)});
  EXPECT_EQ(rest_of_log({pictures(0, 15), kFirst}, log), pictures(15, 20));
}

TEST(LogRest, ItIsCutAndDatedAsTheOriginWouldHave) {
  const Bytes had = pictures(53, 55);
  const Bytes rest = join({pictures(55, 65), mark(kLeft), mark(kBegan, kSecond), pictures(5, 20)});
  Bytes all;
  std::vector<Instant> keyframes;
  for (const Cut& cut : RestCutter{{had, kFirst}, true}.add(rest, true)) {
    all = join({all, cut.media});
    if (cut.keyframe) keyframes.push_back(cut.born);
  }
  EXPECT_EQ(all, join({pictures(55, 65), pictures(10, 20)}));
  ASSERT_EQ(keyframes.size(), 2);
  EXPECT_LE(abs(keyframes[0] - (kFirst + 500ms)), 100ms);
  EXPECT_LE(abs(keyframes[1] - (kSecond + 500ms)), 100ms);
}

Bytes filtered(const Bytes& input) {
  Bytes taken;
  ReplayFilter filter;
  for (const TsPacket packet : ts_packets(input))
    filter.add(packet,
               [&](const TsPacket& each) { std::ranges::copy(each.bytes(), std::back_inserter(taken)); });
  return taken;
}

TEST(LogRest, AReplayPassesOnEachPacketAndMarkOnce) {
  const Bytes log =
      join({mark(kBegan), pictures(0, 12), mark(kLeft), mark(kBegan, kSecond), pictures(0, 12)});
  const Bytes replay = join({mark(kReplayBegins), log, mark(kReplayEnds)});
  for (std::size_t had = 0; had <= log.size(); had += kTsPacketBytes) {
    const Bytes read{log.begin(), log.begin() + static_cast<std::ptrdiff_t>(had)};
    EXPECT_EQ(filtered(join({read, replay})), log) << had / kTsPacketBytes;
    // The successor crashes too, in its replay or after it.
    EXPECT_EQ(filtered(join({read, mark(kReplayBegins), read, replay, replay})), log) << had / kTsPacketBytes;
  }
}

}  // namespace
}  // namespace mixcast::testing
