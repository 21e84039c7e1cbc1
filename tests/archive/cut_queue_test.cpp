#include "origin/archive/kept/cut_queue.h"

#include <gmock/gmock.h>

#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

// The keeper's clock is the host's, so the cuts are dated long ago by that.
class Queueing : public ::testing::Test {
 protected:
  static constexpr std::size_t kMemory = 400'000;

  void start(Retention retention = {}) {
    keeper.emplace(Keeper::Config{scratch / "", retention});
    queue.emplace(*keeper, kMemory);
  }
  void turn(bool waits = false) {
    queue->advance(host_now(), waits);
    std::this_thread::sleep_for(1ms);
  }
  // The cuts reach the keeper at once, and wait in the ingest for the queue.
  void read(const Footage& input) {
    std::vector<Cut> cuts = input.cuts(0, input.stream.size());
    for (Cut& cut : cuts) {
      cut.born -= kShowBegins.time_since_epoch() + 1h;
      cut.source = std::exchange(next, next.plus(cut.size));
      keeper->add_cut(cut);
    }
    for (const Cut& cut : cuts) {
      while (!queue->has_room()) turn(true);
      queue->add(cut);
    }
  }
  Bytes publish_all() {
    Bytes all;
    for (SegmentId id = 1; !queue->empty(); turn()) {
      for (; const auto cut = queue->poll(); ++id) {
        all.insert(all.end(), cut->media.begin(), cut->media.end());
        keeper->add_stored({.id = id, .size = cut->size, .source = cut->source});
      }
    }
    return all;
  }

  Footage show = film({}, 2000);  // Over three of the keeper's files.
  Scratch scratch;
  TakeOffset next{TakeId{1}};
  std::optional<KeeperThread> keeper;
  std::optional<CutQueue> queue;
};

// The keeper's first sweep after the cut has come must write it, however long the machine takes for that.
TEST_F(Queueing, InputThatHasWaitedForThreeTenthsOfASecondIsWritten) {
  start();
  Cut cut = show.cuts(0, show.stream.size()).front();
  cut.born = host_now() - 300ms;
  cut.source = next;
  keeper->add_cut(cut);
  for (int sweeps = 0; sweeps < 2; ++sweeps) {
    keeper->fetch(1, 0);
    while (!keeper->poll_fetched()) std::this_thread::yield();
  }
  EXPECT_TRUE(keeper->holds(1));
}

TEST_F(Queueing, ManyTimesItsMemoryComeBackInOrderAndThenLeaveTheDisk) {
  start();
  read(show);
  EXPECT_TRUE(publish_all() == show.stream);
  turn();
  ASSERT_TRUE(keeper->finish());
  EXPECT_THAT(list_kept(scratch / "").value(), ::testing::IsEmpty());
}

TEST_F(Queueing, FramesThatTheArchiveHasAlreadyAreNotLostIfTheEncoderSendsThemAgain) {
  start();
  const Footage loop = film({}, 500);
  for (int round = 0; round < 4; ++round) read(loop);
  EXPECT_TRUE(publish_all() == join({loop.stream, loop.stream, loop.stream, loop.stream}));
}

TEST_F(Queueing, AFileThatIsGoneDoesNotHoldUpTheRest) {
  start();
  read(show);
  std::filesystem::remove(list_kept(scratch / "").value().at(1));
  const Bytes published = publish_all();
  EXPECT_TRUE(queue->take_loss(host_now()));
  EXPECT_NEAR(show.stream.size() - published.size(), 1 << 20, 100'000);
  EXPECT_TRUE(std::ranges::equal(ByteView{published}.last(1 << 20), ByteView{show.stream}.last(1 << 20)));
  EXPECT_THAT(keeper->poll_warning().value_or(""), ::testing::HasSubstr("is not published"));
}

}  // namespace
}  // namespace mixcast::testing
