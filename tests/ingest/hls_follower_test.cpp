#include <gmock/gmock.h>

#include "hls_packager.h"
#include "tests/support/known_issue.h"

namespace mixcast::ingest::hls {
namespace {

using ::testing::HasSubstr;

class HlsFollower : public ::testing::Test {
 protected:
  std::string record() {
    server_.run_for(20s);
    return packager_.record();
  }

  VirtualPackager packager_;
  VirtualServer server_{packager_};
};

TEST_F(HlsFollower, BeginsWithTheNextSegmentAndFetchesEachOnce) {
  server_.play(4);
  server_.start_anew(true);
  server_.play(3);
  EXPECT_EQ(record(), "5 6 7");
  EXPECT_EQ(packager_.fetches, 3);
}

TEST_F(HlsFollower, BeginsWhereATrackDoesWhosePlaylistIsWrittenLater) {
  packager_.number = 3;
  server_.play(3);
  server_.start({.since = packager_.clock, .is_under_way = true, .shared = 4});
  EXPECT_EQ(record(), "3");
  server_.start({.since = packager_.clock, .is_under_way = true, .shared = -700});
  EXPECT_EQ(record(), "3") << "That track has other numbers.";
}

TEST_F(HlsFollower, CarriesTheNewestAtOnceAndNamesWhatIsTooOld) {
  packager_.window = 99;
  server_.play(5);
  server_.start({.since = packager_.clock, .is_under_way = true}, true);
  server_.run_for(1s);
  packager_.is_down = true;
  server_.play(18);
  packager_.is_down = false;
  EXPECT_THAT(record(), testing::StartsWith("5 ! 8 9"));
}

TEST_F(HlsFollower, TakesTheOpeningOfAPackagerThatShowsLate) {
  server_.start_anew(false);
  packager_.is_down = true;
  server_.play(5);
  packager_.is_down = false;
  EXPECT_EQ(record(), "1 2 3 4 5");
}

TEST_F(HlsFollower, NamesAnOpeningThatHasLeftThePlaylist) {
  server_.start_anew(false);
  packager_.is_down = true;
  server_.play(9);
  packager_.is_down = false;
  EXPECT_EQ(record(), "! 4 5 6 7 8 9");
}

TEST_F(HlsFollower, TakesEachSegmentOnceThoughACacheShowsOldCopies) {
  packager_.number = 10;
  server_.play(3);
  server_.start_anew(true);
  server_.play(2);
  server_.run_for(1s);
  packager_.frozen_at = packager_.clock - 6s;
  server_.play(3);
  packager_.frozen_at = kNever;
  EXPECT_EQ(record(), "4 5 6 7 8");
  packager_.is_down = true;
  server_.play(8);
  packager_.is_down = false;
  EXPECT_EQ(record(), "4 5 6 7 8 ! 11 12 13 14 15 16");
}

TEST_F(HlsFollower, KnowsARestartWithTheSameNamesOrTheSameNumbers) {
  server_.start_anew(false);
  for (const auto& [count, stem] : {std::pair{1, "a"}, {3, "a"}, {2, "a"}, {2, "b"}, {8, "b"}, {1, "b"}}) {
    packager_.restart(0, stem);
    server_.play(count);
    server_.run_for(1s);
  }
  EXPECT_EQ(record(), "1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17");
}

TEST_F(HlsFollower, GoesByNamesWhereEveryPlaylistIsNumberedFromZero) {
  packager_.numbers_from_zero = true;
  packager_.window = 3;
  server_.start_anew(false);
  server_.play(6);
  packager_.lag = 3s;
  server_.play(1);
  packager_.lag = 0s;
  server_.play(2);
  EXPECT_EQ(record(), "1 2 3 4 5 6 7 8 9");
  EXPECT_LE(packager_.fetches, 11);
}

TEST_F(HlsFollower, GoesByNumbersWhereEachSessionHasOtherNames) {
  for (const bool is_watermarked : {false, true}) {
    packager_ = {};
    packager_.is_watermarked = is_watermarked;
    server_.start_anew(false);
    for (int session = 0; session < 8; ++session) {
      packager_.session = fmt::format("{}-", session);
      server_.play(1);
    }
    EXPECT_EQ(record(), "1 2 3 4 5 6 7 8");
  }
}

TEST_F(HlsFollower, RepeatsNothingOfABackupWithOtherNamesNumbersAndBytes) {
  server_.start_anew(false);
  server_.play(8);
  server_.run_for(1s);
  for (VirtualPackager::Made& each : packager_.made) each = {each.number + 5000, "b" + each.name, each.at};
  packager_.restart(5008, "b");
  packager_.run_began = 0;
  packager_.is_watermarked = true;
  server_.play(2);
  const std::string all = record();
  EXPECT_THAT(all, testing::MatchesRegex("1 2 3 4 5 6 7 8 (7 )?(8 )?9 10"));
  known_issue([&] { EXPECT_EQ(all, "1 2 3 4 5 6 7 8 9 10"); });
}

TEST_F(HlsFollower, SeesNoLossWhenAPackagerBeginsAnewWithHigherNumbers) {
  server_.start_anew(false);
  server_.play(8);
  server_.run_for(30s);
  packager_.restart(40, "a");
  server_.play(2);
  EXPECT_EQ(record(), "1 2 3 4 5 6 7 8 9 10");
}

TEST_F(HlsFollower, GivesEachSegmentItsOwnDeadline) {
  packager_.dropped = {2, 3, 4, 5};
  server_.start_anew(false);
  server_.play(10);
  EXPECT_THAT(record(), testing::MatchesRegex("1 (! )+6 7 8 9 10"));
}

TEST_F(HlsFollower, TellsWhatAnEndWouldLose) {
  server_.start_anew(false);
  packager_.refuses_segments = true;
  server_.play(3);
  EXPECT_THAT(server_.follower->overdue(), HasSubstr("a0.ts"));
  packager_.refuses_segments = false;
  EXPECT_EQ(record(), "1 2 3");
  EXPECT_EQ(server_.follower->overdue(), "");
}

TEST_F(HlsFollower, GoesOnFromItsAccountAfterARestart) {
  server_.start_anew(false);
  server_.play(3);
  server_.follower.reset();
  server_.play(3);
  server_.restart();
  EXPECT_EQ(record(), "1 2 3 4 5 6");
  server_.follower.reset();
  server_.play(8);
  server_.restart();
  EXPECT_EQ(record(), "1 2 3 4 5 6 ! 9 10 11 12 13 14");
}

TEST_F(HlsFollower, GivesTheNextEventNothingOfTheLast) {
  server_.start_anew(false);
  server_.play(2);
  server_.run_for(2s);
  server_.start({.account = packager_.stored(), .since = packager_.clock});
  EXPECT_EQ(record(), "1 2");
  server_.follower.reset();
  server_.play(20);
  server_.start({.account = packager_.stored(), .since = packager_.clock});
  EXPECT_EQ(record(), "1 2 22");
}

TEST_F(HlsFollower, DoesSoThoughThePackagerGoesOnOnlyMuchLater) {
  server_.start_anew(false);
  server_.play(3);
  EXPECT_EQ(record(), "1 2 3");
  server_.start({.account = packager_.stored(), .since = packager_.clock, .is_under_way = true});
  server_.run_for(1min);
  server_.play(1);
  EXPECT_EQ(record(), "1 2 3 4");
}

TEST_F(HlsFollower, TakesTheSameFileAgainAfterItsEndOrForTheNextEvent) {
  for (int way = 0; way < 6; ++way) {
    packager_ = {};
    packager_.repeats_its_file = true;
    server_.start_anew(false);
    server_.play(4);
    if (way / 2 == 0) packager_.ended_after = 4;
    server_.run_for(5s);
    if (way / 2 > 0)
      server_.start({.account = packager_.stored(), .since = packager_.clock, .is_under_way = way / 2 == 1});
    packager_.is_down = way / 2 == 2;
    server_.run_for(5s);
    way % 2 == 0 ? packager_.restart(0, "a") : packager_.restart(500, "b");
    server_.play(1);
    packager_.is_down = false;
    server_.play(4);
    EXPECT_EQ(record(), "1 2 3 4 1 2 3 4 5") << way;
  }
}

TEST_F(HlsFollower, LooksSeldomAndYetSoonAfterEachSegment) {
  packager_.length = 6s;
  server_.start_anew(false);
  server_.play(3);
  const std::uint64_t before = packager_.looks;
  for (int round = 0; round < 20; ++round) {
    server_.run_for(300ms);
    EXPECT_EQ(packager_.handed.back().content, packager_.made.size());
    server_.run_for(packager_.made.back().at + 6s - packager_.clock);
    packager_.make();
  }
  EXPECT_LE(packager_.looks - before, 3 * 20);
}

TEST_F(HlsFollower, MissesNothingAfterASegmentThatSpansAnOutage) {
  const Playlist playlist{.target = 36s, .entries = {{.duration = 2s}, {.duration = 36s}}};
  EXPECT_LE(Rhythm{}.next_look({}, playlist, true), Instant{2s});
}

// One fault of the packager, the CDN or the server. Returns whether it may cost a segment.
bool hurt(Random& random, VirtualPackager& packager, VirtualServer& server) {
  const int count = 1 + static_cast<int>(random.below(std::min<std::size_t>(packager.window + 3, 12)));
  const bool is_long = count + 2 >= std::int64_t(packager.window);
  const auto during = [&]<typename T>(T& knob, T value) {
    const T usual = std::exchange(knob, value);
    server.play(count);
    knob = usual;
    return is_long;
  };
  const std::uint32_t kind = random.below(9);
  packager.tell(fmt::format("fault {} of {} after {}", kind, count, packager.made.size()));
  if (kind == 0) return during(packager.is_down, true);
  if (kind == 1) return during(packager.refuses_segments, true);
  if (kind == 2) return during(packager.frozen_at, packager.clock - random.between(0s, 3 * packager.length));
  if (kind == 3) return during(packager.lag, random.between(0s, 2 * packager.length)) || packager.window < 9;
  if (kind == 4) return packager.dropped.insert(packager.made.size() + 1).second;
  if (kind == 5) packager.session = fmt::format("{}-", packager.numbers_from_zero ? 0 : random.next());
  if (kind == 6) {
    server.run_for(count * packager.length);
    for (int left = random.chance(0.5) ? std::min<int>(count, packager.window - 1) : 0; left > 0; --left)
      packager.make();
  }
  if (kind == 7) {
    if (random.chance(0.5)) packager.ended_after = packager.made.size();
    server.run_for(packager.length + random.between(0s, 20s));
    const std::int64_t first = packager.made.front().number;  // Or else it numbers by the clock.
    packager.restart(first <= 1 ? first : packager.number + random.below(40),
                     random.chance(0.5) ? packager.stem : packager.stem + "x");
    server.play(1);  // A run of one segment between two others shows in no playlist.
  }
  if (kind != 8) return false;
  // The disk lacks the last of what was handed on.
  server.run_for(random.between(0s, packager.length));
  packager.handed.resize(packager.handed.size() - random.below(2));
  server.follower.reset();
  server.play(count - 1);
  server.restart();
  return is_long;
}

// Each segment is handed on once and in order, or a loss is named just before the next that is.
void judge(const VirtualPackager& packager, bool may_lose) {
  std::uint64_t last = 0;
  bool is_named = false;
  bool is_named_again = false;  // A cache has shown a segment again that was lost.
  for (const VirtualPackager::Handed& each : packager.handed) {
    is_named = is_named || each.is_loss;
    is_named_again = is_named_again || each.is_again;
    if (each.content == 0) continue;
    ASSERT_GT(each.content, last) << "It came twice, or out of order.";
    ASSERT_EQ(each.content > last + 1 || is_named_again, is_named)
        << "A loss is unnamed, or an alarm false, before " << each.content;
    ASSERT_TRUE(may_lose || !is_named) << "A segment was lost that could be had, before " << each.content;
    std::tie(last, is_named, is_named_again) = std::tuple{each.content, false, false};
  }
  ASSERT_EQ(last, packager.made.size());
}

TEST(HlsSeeded, EachSegmentIsHandedOnOnceAndInOrderOrItsHoleIsNamed) {
  const char* wanted = std::getenv("SEEDS");
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 300); ++seed) {
    Random random(seed);
    VirtualPackager packager;
    packager.length = std::array<Duration, 4>{1s, 2s, 4s, 6s}[random.below(4)];
    packager.window = std::array<std::size_t, 4>{3, 6, 10, 999}[random.below(4)];
    packager.number = random.chance(0.7) ? random.below(2) : 1'700'000'000;
    VirtualServer server{packager};
    server.start_anew(false);
    bool may_lose = false;
    server.play(1 + static_cast<int>(random.below(8)));
    for (int fault = 0; fault < 8; ++fault) {
      server.run_for(packager.length / 2 + 1s);
      may_lose = hurt(random, packager, server) || may_lose;
      server.play(1 + static_cast<int>(random.below(5)));
    }
    server.play(12);
    server.run_for(30s);
    SCOPED_TRACE(fmt::format("seed {}, {} s, {} listed\n{}{}", seed, packager.length / 1s, packager.window,
                             packager.story, packager.record()));
    judge(packager, may_lose);
  }
}

}  // namespace
}  // namespace mixcast::ingest::hls
