#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// The latecomers, and their NAT.
class PhonesAtALoneOrigin : public testing::TestWithParam<std::tuple<int, std::string>> {};

// The origin's line carries three copies of the stream, and three phones have them.
TEST_P(PhonesAtALoneOrigin, KeepTheirPictureWhoeverComesLater) {
  const auto& [latecomers, nat] = GetParam();
  const std::string toml = fmt::format(R"(overload_s = [8, 45]
    origin = {{own_tracker = true, trackers = 1, min_upload_kbps = 12000}}
    audience.class = [{{client = 'phone', nat = 'port_restricted'}},
                      {{name = 'late', share = 0, client = 'phone', nat = '{}'}}]
    event = [{{at_s = 8, over_s = 12, action = 'join', share = {}, pick = 'class:late'}}])",
                                       nat, latecomers / 3.0);
  Mesh mesh({.viewers = 3, .toml = toml, .own_delays = true});
  mesh.run_for(44s);

  for (int viewer = 0; viewer < 3; ++viewer) {
    EXPECT_EQ(mesh.stats(viewer).skipped, 0);
    EXPECT_GE(mesh.stats(viewer).played, 38 * 30);
  }
}

INSTANTIATE_TEST_SUITE_P(Mesh, PhonesAtALoneOrigin,
                         testing::Combine(testing::Values(1, 3, 9, 30),
                                          testing::Values("port_restricted", "symmetric")));

// Nobody has vouched for the relay yet, and it needs all six of the places that the phones hold.
TEST(Phones, MakeWayForARelayThatThenServesThemAll) {
  for (std::uint32_t shuffle = 0; shuffle < 4; ++shuffle) {
    Mesh mesh({.viewers = 8,
               .duration = 32s,
               .toml = R"(overload_s = [0, 32]
      origin.min_upload_kbps = 7500
      audience.class = [{uploads = false},
                        {name = 'relay', share = 0, behavior = 'relay', upload_kbps = [1e5, 1e5]}]
      event = [{at_s = 12, action = 'join', share = 0.125, pick = 'class:relay'}])",
               .options = {.shuffle = shuffle}});
    mesh.run_for(31s);

    for (int viewer = 0; viewer < 8; ++viewer) EXPECT_GT(mesh.stats(viewer).delay, 0ms);
  }
}

}  // namespace
}  // namespace mixcast::lab
