#include <gtest/gtest.h>

#include "lab/network/network.h"

namespace mixcast::lab {
namespace {

constexpr HostId kOutsider = 0;

// Hosts 1 and 2 are one site, and 3 and 4 another. Host 0 is open.
class Offices {
 public:
  explicit Offices(LanSpec lan, Client client = Client::kNative)
      : network({.network{.jitter = 0ms}, .audience{.classes{{}, {.lan = lan}}}},
                {{.upload = kFast, .queue = 1s},
                 desk(client, {}),
                 desk(client, 1),
                 desk(client, {}),
                 desk(client, 3)}) {}

  // The last leg, if the packet gets through.
  std::optional<Flight> send(HostId from, Endpoint to) {
    auto flight = network.send(0s, from, to, 1000).flight;
    while (flight && flight->leg != Leg::kToReceiver) {
      if (!network.cross_shared_line(*flight)) return std::nullopt;
    }
    return flight && network.receive(*flight) ? flight : std::nullopt;
  }
  [[nodiscard]] Endpoint public_side(HostId host) const {
    return {host, static_cast<std::uint16_t>(network.addresses().ports_of(host).fixed)};
  }
  bool punch(HostId a, HostId b) {
    send(a, public_side(b));
    return send(b, public_side(a)).has_value();
  }

  Network network;

 private:
  static constexpr Rate kFast = Rate::kbps(1e9);

  static Host desk(Client client, std::optional<HostId> first) {
    return {.viewer_class = 1,
            .upload = kFast,
            .queue = 1s,
            .nat = NatKind::kPortRestricted,
            .shares_address_of = first,
            .client = client};
  }
};

Endpoint private_side(HostId host) { return {.host = host, .is_private = true}; }

TEST(Sites, APrivateAddressLeadsOnlyToAHostOfTheSameOpenLan) {
  Offices open({.kind = LanKind::kOpen});
  const auto flight = open.send(1, private_side(2));
  ASSERT_TRUE(flight);
  EXPECT_EQ(flight->from, private_side(1));
  EXPECT_EQ(flight->arrives, kLanDelay);
  EXPECT_TRUE(open.network.sites().traffic()[0].out.bytes.empty());

  EXPECT_FALSE(open.send(3, private_side(2)));
  EXPECT_FALSE(open.send(kOutsider, private_side(2)));
  EXPECT_FALSE(Offices({.kind = LanKind::kIsolated}).send(1, private_side(2)));
}

TEST(Sites, TheOwnPublicAddressTakesAHairpinOrTwoBrowsers) {
  EXPECT_FALSE(Offices({.kind = LanKind::kOpen}).punch(1, 2));
  EXPECT_TRUE(Offices({.kind = LanKind::kOpen, .hairpin = true}).punch(1, 2));
  EXPECT_TRUE(Offices({.kind = LanKind::kOpen}, Client::kBrowser).punch(1, 2));
  EXPECT_FALSE(Offices({.kind = LanKind::kIsolated}, Client::kBrowser).punch(1, 2));
}

TEST(Sites, AllHostsOfASiteQueueForOneLine) {
  Offices offices({.kind = LanKind::kOpen, .upload = Rate::kbps(8000), .queue = 2ms});

  const Duration first = offices.send(1, {kOutsider})->arrives;
  EXPECT_EQ(offices.send(2, {kOutsider})->arrives, first + 1ms);
  EXPECT_FALSE(offices.send(1, {kOutsider}));
  EXPECT_EQ(offices.send(3, {kOutsider})->arrives, first);

  const SiteTraffic site = offices.network.sites().traffic()[0];
  EXPECT_EQ(site.out.bytes, std::vector<std::int64_t>{3000});
  EXPECT_EQ(site.out.dropped, 1000);
}

TEST(Sites, APacketBetweenTwoSitesCrossesBothLines) {
  Offices offices({.kind = LanKind::kOpen});

  EXPECT_TRUE(offices.punch(1, 4));

  for (const SiteTraffic& site : offices.network.sites().traffic()) {
    EXPECT_EQ(site.in.bytes, std::vector<std::int64_t>{1000});
    EXPECT_EQ(site.out.bytes, std::vector<std::int64_t>{1000});
  }
}

TEST(Sites, AScenarioWithALineButNoLanIsRefused) {
  const auto error = [](const std::string& keys) {
    return parse_scenario("duration_s = 9\naudience = {viewers = 2, class = [{" + keys + "}]}").error();
  };
  EXPECT_EQ(error("line_upload_kbps = 9"), "audience.class[0].line_upload_kbps needs a lan");
  EXPECT_EQ(error("lan = 'open'"), "audience.class[0].lan needs a nat");
}

}  // namespace
}  // namespace mixcast::lab
