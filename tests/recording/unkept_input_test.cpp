#include <gtest/gtest.h>

#include <fstream>

#include "origin/archive/kept/keeper_thread.h"
#include "tests/support/packets.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

TEST(UnkeptInput, AServerWithPartnersMarksAllTheTimeForWhichItsDiskRefusedIt) {
  const Scratch scratch;
  const Path data = scratch / "";
  std::ofstream{kept_in(data)}.close();  // In the folder's place.
  KeeperThread keeper{{.data = data, .alone = false}};
  const Instant began = host_now() - 1min;
  for (Duration time = 0s; time <= 30s; time += 1s)
    keeper.add_cut({.born = began + time, .size = 3 * kTsPacketBytes, .media = frame(3)});
  EXPECT_FALSE(keeper.finish());

  std::filesystem::remove(kept_in(data));
  const auto losses = read_kept(data, [](const Path&, std::span<const Segment>, bool) {}).value();
  ASSERT_EQ(losses.size(), 1);
  EXPECT_EQ(losses[0].held.first.born, keeper.date(began));
  EXPECT_GE(losses[0].held.last.born, keeper.date(began + 28s));
}

}  // namespace
}  // namespace mixcast::testing
