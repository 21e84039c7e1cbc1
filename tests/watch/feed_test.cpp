#include "viewer/player/feed.h"

#include <gmock/gmock.h>

#include "tests/support/footage.h"
#include "viewer/player/progress.h"
#include "viewer/player/showing.h"

namespace mixcast {
namespace {

using ::testing::ElementsAre;

struct Client : http::Stream {
  // A null packet is told by its first byte, and a segment by its only one, which may follow a label.
  void send(std::shared_ptr<const Bytes> chunk) override {
    got.push_back(chunk->size() == 188 ? chunk->front() : chunk->back());
    bytes.insert(bytes.end(), chunk->begin(), chunk->end());
  }
  void end() override { ended = true; }

  std::vector<int> got;
  Bytes bytes;
  bool ended = false;
};

struct FeedTest : ::testing::Test {
  // Every tenth segment is a keyframe.
  void play(std::initializer_list<std::uint8_t> ids, Duration late = {}) {
    for (const std::uint8_t id : ids) {
      feed.play({}, {},
                {.id = id, .born = EventTime{id * 33ms + late}, .keyframe = id % 10 == 0, .media = {id}});
    }
  }

  PlayerFeed feed;
  std::shared_ptr<Client> client = std::make_shared<Client>();
};

TEST_F(FeedTest, APlayerIsKeptFromTimingOutInABreak) {
  feed.add_player(client);
  play({10});
  for (int second = 0; second < 4; ++second) feed.keep_alive();
  play({11});
  for (int second = 0; second < 10; ++second) feed.keep_alive();
  EXPECT_THAT(client->got, ElementsAre(10, 11, 0x47, 0x47));
}

TEST_F(FeedTest, APlayerBeginsAtTheNextKeyframeAndAgainAfterASkip) {
  play({0, 1, 2, 3, 4, 5, 6, 7, 8});
  feed.add_player(client);
  play({9, 10, 11, 18, 19, 20, 21});
  EXPECT_THAT(client->got, ElementsAre(10, 11, 20, 21));
  EXPECT_FALSE(client->ended);
}

TEST_F(FeedTest, APlayerBeginsWithTheTablesAlsoIfTheyComeOnATimer) {
  using namespace testing;
  feed.play({}, {}, {.id = 1, .media = join({tables(), frame(1)})});
  feed.add_player(client);
  for (const SegmentId id : {2, 3}) feed.play({}, {}, {.id = id, .keyframe = true, .media = frame(2, true)});
  EXPECT_EQ(client->bytes, join({tables(), frame(2, true), frame(2, true)}));
}

TEST_F(FeedTest, APageBeginsAtTheLastKeyframeAndEndsAtASkip) {
  play({9, 10, 11});
  feed.add_page({}, client);
  play({12, 20});
  EXPECT_THAT(client->got, ElementsAre(10, 11, 12));
  EXPECT_TRUE(client->ended);
}

TEST_F(FeedTest, AnEmptyVersionIsNoBreakAndOnlyAPageGetsItsLabel) {
  const auto player = std::make_shared<Client>();
  feed.add_player(player);
  feed.add_page({}, client);
  play({10});
  feed.play({}, {}, {.id = 11, .born = EventTime{11 * 33ms}});
  play({12});
  EXPECT_THAT(player->got, ElementsAre(10, 12));
  EXPECT_THAT(client->got, ElementsAre(10, 0, 12));
  EXPECT_EQ(client->bytes.size(), 3 * 24 + 2);
  EXPECT_FALSE(client->ended);
}

TEST_F(FeedTest, ATakeoverIsNoBreakIfItGoesOnWithTheNextPicture) {
  const testing::Footage show = testing::film({});
  for (const int resumes : {10, 11}) {
    feed = {};
    const auto player = std::make_shared<Client>(), page = std::make_shared<Client>();
    feed.add_player(player);
    feed.add_page({}, page);
    for (const auto [from, to, term] : {std::array{0, 10, 1}, std::array{resumes, 20, 2}}) {
      for (Segment& each :
           testing::numbered(show.cuts(show.starts[from], show.starts[to], term * 1400ms), term))
        feed.play({}, {}, std::move(each));
    }
    EXPECT_EQ(player->got.size(), resumes == 10 ? 20 : 10);
    EXPECT_EQ(page->ended, resumes != 10);
  }
}

TEST_F(FeedTest, ASilenceEndsThePageButCostsAPlayerNothing) {
  const auto page = std::make_shared<Client>();
  feed.add_player(client);
  feed.add_page({}, page);
  play({10, 11});
  play({12}, 3s);
  EXPECT_THAT(client->got, ElementsAre(10, 11, 12));
  EXPECT_THAT(page->got, ElementsAre(10, 11));
  EXPECT_TRUE(page->ended);
}

TEST_F(FeedTest, APageThatComesAfterASkipWaitsForAKeyframe) {
  play({10, 11, 19});
  feed.add_page({}, client);
  play({20});
  EXPECT_THAT(client->got, ElementsAre(20));
}

TEST_F(FeedTest, APageIsToldEachSegmentsNumberAndPresentAge) {
  struct Page : Client {
    void send(std::shared_ptr<const Bytes> chunk) override { bytes = *chunk; }
    Bytes bytes;
  };
  const auto page = std::make_shared<Page>();
  feed.play(Instant{1s}, 500ms, {.id = 7, .keyframe = true, .media = {42}});
  feed.add_page(Instant{9s}, page);
  Reader label{page->bytes};
  EXPECT_EQ(label.u64(), 7 | std::uint64_t{1} << 63);
  EXPECT_EQ(label.u64(), 9000);
  EXPECT_EQ(label.u32(), 8500);
  EXPECT_EQ(label.u32(), 1);
  EXPECT_EQ(label.u8(), 42);
}

TEST_F(FeedTest, APlayerMayLagOnlyUntilItsVideoIsSixSecondsOld) {
  struct Player : Client {
    void send_within(Duration most, std::shared_ptr<const Bytes> chunk) override {
      patience = most;
      bytes = *chunk;
    }
    Bytes bytes;
    std::optional<Duration> patience;
  };
  const auto player = std::make_shared<Player>();
  feed.add_player(player);
  feed.play({}, 1500ms, {.keyframe = true, .media = {1}});
  EXPECT_EQ(player->patience, 4500ms);
  EXPECT_EQ(player->bytes, Bytes{1}) << "only a page gets labels";
}

TEST(Showing, ASegmentThatHasGrownOldOnItsWayIsSkipped) {
  Showing showing{std::nullopt};
  const auto client = std::make_shared<Client>();
  showing.feed().add_player(client);
  showing.note(Instant{2s}, Played{{.id = 1, .keyframe = true, .media = {1}}, Instant{1s}});
  showing.note(Instant{2s}, Played{{.id = 2, .keyframe = true, .media = {2}}, Instant{3s}});
  EXPECT_THAT(client->got, ElementsAre(2));
}

TEST(Progress, TellsTheStoryOfAnEvening) {
  Progress progress;
  const auto at = [&](Duration time) { return name_of(progress.state(Instant{time})); };
  EXPECT_EQ(at(0s), "joining");
  progress.note(Instant{1s}, RetryLater{2s, "full"});
  EXPECT_EQ(at(2s), "retrying");
  progress.note(Instant{4s}, Played{});
  EXPECT_EQ(at(4500ms), "live");
  progress.note(Instant{4600ms}, Skipped{});
  EXPECT_EQ(at(4700ms), "skipping");
  EXPECT_EQ(at(10s), "paused");
  progress.note(Instant{11s}, Ended{});
  EXPECT_EQ(at(11s), "ended");
}

}  // namespace
}  // namespace mixcast
