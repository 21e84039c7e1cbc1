#include "platform/portmap/port_mapper.h"
#include "tests/system/miniupnpd.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

class PortMapping : public Homes, public ::testing::WithParamInterface<const char*> {
 protected:
  [[nodiscard]] std::string link() const { return fmt::format("mixcast://{}/{}", tracker_address, channel); }
};
INSTANTIATE_TEST_SUITE_P(By, PortMapping, ::testing::Values(kNatPmp, kUpnp),
                         [](const auto& each) { return each.param == kUpnp ? "Upnp" : "NatPmp"; });

// Two symmetric NATs cannot punch through each other, and trackers see neither at its mapped port.
TEST_P(PortMapping, OpensAViewerToOneWhoCanReachNobodyElse) {
  const std::array homes{&add_home(Nat::kSymmetric, Home::kUnreserved), &add_home(Nat::kSymmetric),
                         &add_home(Nat::kSymmetric)};
  const Miniupnpd router{*homes[0], GetParam()};
  start_origin();
  const auto mapped = run_at(*homes[0], {"watch", link(), "--events", lab::kEventsPath});
  ASSERT_TRUE(run_until([&] { return mapped->errors().find("the router passes UDP") != std::string::npos; }))
      << mapped->errors();
  ASSERT_TRUE(plays(*mapped, 60));

  homes[1]->block(origin_address);
  homes[2]->block(origin_address);
  EXPECT_TRUE(plays(watch_at(*homes[1]), 30));
  EXPECT_TRUE(plays(watch_at(*homes[2]), 30));
  EXPECT_TRUE(run_until([&] { return mapped->events("stats").back()["open"] == true; }));

  mapped->signal(SIGTERM);
  EXPECT_EQ(mapped->wait(), 0);
  EXPECT_FALSE(router.has_mapping());
}

TEST_P(PortMapping, ComesBackAfterTheRouterRestartsOrMoves) {
  Home& home = add_home(Nat::kUsual, Home::kUnreserved);
  std::optional<Miniupnpd> router{std::in_place, home, GetParam()};
  // libnatpmp reads the routes of the main thread's namespace, so that thread stays in it.
  home.laptop.visit([&] {
    const PortMapper mapper{{Home::kPort}, 200ms};
    const auto first = mapper.await(30s).outer;
    ASSERT_TRUE(first) << mapper.state().story;
    EXPECT_EQ(first->port, Home::kPort);

    router.reset();
    home.change_address();
    router.emplace(home, GetParam());
    EXPECT_TRUE(run_until([&] { return mapper.state().outer.value_or(*first) != *first; }))
        << mapper.state().story;
    EXPECT_TRUE(router->has_mapping());
  });
}

TEST_P(PortMapping, StaysOpenWhicheverOfTwoProgramsLeaves) {
  const Home& home = add_home(Nat::kUsual, Home::kUnreserved);
  const Miniupnpd router{home, GetParam()};
  home.laptop.visit([&] {
    std::optional<PortMapper> earlier{std::in_place, Port{Home::kPort}, 1h};
    ASSERT_TRUE(earlier->await(30s).outer);
    ASSERT_TRUE(PortMapper(Port{Home::kPort}, 1h).await(30s).outer);
    EXPECT_TRUE(router.has_mapping());

    const PortMapper later{{Home::kPort}, 1h};
    ASSERT_TRUE(later.await(30s).outer);
    earlier.reset();
    EXPECT_TRUE(run_until([&] { return router.has_mapping(); }));
  });
}

using Asking = PortMapping;

TEST_F(Asking, IsLeftOutByViewAndWhenRefusedButDoneOnRequest) {
  const Home& home = add_home(Nat::kUsual, Home::kUnreserved);
  const Miniupnpd router{home, kNatPmp};
  start_origin();
  const auto refusing = run_at(home, {"watch", link(), "--no-port-mapping"});
  ASSERT_TRUE(plays(watch_at(home), 30));
  EXPECT_FALSE(router.has_mapping());

  lab::Command command = view_command("0.0.0.0:7001");
  command.emplace_back("--port-mapping");
  const auto asking = run_at(home, command);
  EXPECT_TRUE(run_until([&] { return router.has_mapping(); }));
}

TEST_F(Asking, ARouterThatHangsHoldsUpNeitherThePictureNorTheExit) {
  const Home& home = add_home(Nat::kUsual, Home::kUnreserved);
  const Miniupnpd router{home, kUpnp};
  start_origin();
  const auto viewer = run_at(home, {"watch", link(), "--log-json", "--events", lab::kEventsPath});
  ASSERT_TRUE(run_until([&] { return router.has_mapping(); }));
  router.freeze();
  EXPECT_TRUE(plays(*viewer, 30));
  viewer->signal(SIGTERM);
  EXPECT_EQ(viewer->wait(), 0);
  EXPECT_THAT(viewer->errors(),
              HasSubstr("stopped"));  // By itself, and not by the alarm that ends a stuck process.
}

}  // namespace
}  // namespace mixcast::testing
