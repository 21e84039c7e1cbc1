#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

int waiting(Mesh& mesh, int viewers) {
  int count = 0;
  for (int viewer = 0; viewer < viewers; ++viewer) count += mesh.stats(viewer).waiting;
  return count;
}

// Promise 3 gives a joiner 15 s. The unluckiest of thousands takes several seconds longer than any of these.
TEST(Overload, JoinersGetTheirTurnWithSecondsToSpare) {
  Mesh mesh({.viewers = 150, .duration = 32s, .toml = R"(overload_s = [8, 32]
    event = [{at_s = 8, action = 'throttle', share = 0.8, factor = 0.35, for_s = [24, 24]},
             {at_s = 12, over_s = 6, action = 'join', share = 0.1}])"});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("first_play_p99_ms"), 9500);
}

// Joiners too are owed a picture or a reason all along, and their turn once there is room.
TEST(Overload, IsShedAndAllAreLetInSoonAfterItEnds) {
  Mesh mesh({.viewers = 150, .duration = 56s, .toml = R"(overload_s = [8, 32]
    event = [{at_s = 8, action = 'throttle', share = 0.8, factor = 0.35, for_s = [24, 24]},
             {at_s = 12, over_s = 6, action = 'join', share = 0.1}])"});
  mesh.run_for(30s);
  EXPECT_GE(waiting(mesh, 165), 30);

  mesh.run_for(2s + 9500ms);

  EXPECT_EQ(waiting(mesh, 165), 0);
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("start_p99_ms"), 20'000 + 9500);  // The first joins 20 s before there is room.
  EXPECT_GE(mesh.figure("whole_share"), 0.35);
  EXPECT_LE(mesh.figure("patchy_share"), 0.1);
}

TEST(Overload, GiversWatchAndARelayOfTheAdvisedSizeLetsTheOthersIn) {
  // Upload is 0.8 of the stream, and the relay brings 1.2 streams for each of 30 viewers.
  Mesh mesh({.viewers = 60, .duration = 36s, .toml = R"(overload_s = [0, 36]
    audience.class = [{name = 'giver', share = 0.3, upload_kbps = [4500, 4500]},
                      {name = 'weak', share = 0.7, upload_kbps = [1000, 1000]},
                      {name = 'relay', share = 0, behavior = 'relay', upload_kbps = [100000, 100000]}]
    event = [{at_s = 20, action = 'join', share = 0.017, pick = 'class:relay'}])"});
  mesh.run_for(20s);
  int givers_waiting = 0;
  for (int viewer = 0; viewer < 60; ++viewer)
    givers_waiting += mesh.stats(viewer).waiting && mesh.stats(viewer).uplink > Rate::kbps(3000);
  EXPECT_EQ(givers_waiting, 0);
  EXPECT_GE(waiting(mesh, 60), 15);

  mesh.run_for(10s);

  EXPECT_EQ(waiting(mesh, 60), 0);
}

}  // namespace
}  // namespace mixcast::lab
