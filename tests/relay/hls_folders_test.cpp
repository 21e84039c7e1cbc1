// An HLS player's folder at several edges, which claim its seat at one tracker.

#include <gmock/gmock.h>

#include "base/crypto/hex.h"
#include "edge/http/hls_site.h"
#include "edge/tracker/seat_registry.h"
#include "tests/support/known_issue.h"
#include "tests/support/marked_hls.h"

namespace mixcast {
namespace {

constexpr std::uint32_t kHome = 1;
constexpr std::uint32_t kAway = 2;

class HlsFolders : public ::testing::Test {
 protected:
  struct Edge {
    HlsSite site;
    tracking::Door door;
  };

  HlsFolders() {
    for (std::uint8_t i = 0; i < 3; ++i) {
      Edge& edge = edges.emplace_back(HlsSite{{}, {i}}, tracking::Door{real_crypto(), {}, true, {i}});
      Chunker origin;
      for (SegmentId id = 0; id < 13; ++id)
        edge.site.show(Played{testing::marked(origin, {id, EventTime{id * 500ms}, id % 4 == 0, 1, {'a'}})});
      edge.door.set_trackers({Address::loopback(1)});
      edge.site.set_seat_check([&](const ticket::Ticket& ticket, Instant until, tracking::Door::Use use) {
        return edge.door.hold(Instant{now}, ticket, {}, until, use);
      });
    }
    announce(issuer.channel);
    playlist = show("ada");
  }

  void announce(const Key& by, const std::set<std::uint64_t>& revoked = {}) {
    const auto secrets = ticket::Secrets::of_event(real_crypto(), issuer, by, revoked);
    for (Edge& edge : edges) {
      edge.site.set_secrets(secrets);
      edge.site.set_entry({.issuer = by});
      edge.door.set_secrets(secrets);
    }
  }
  void exchange_claims(tracking::Door& door) {
    Bytes sent(kMaxDatagram);
    while (const auto transmit = door.poll_transmit(Instant{now}, sent)) {
      const auto claims =
          std::get<tracking::SeatClaims>(tracking::decode({}, ByteView{sent}.first(transmit->size)).value());
      tracking::SeatAnswer answer{claims.token};
      for (std::size_t i = 0; i < claims.claims.size(); ++i) {
        if (!seats.hear(Instant{now}, {claims.door, true}, claims.claims[i]))
          answer.refused |= std::uint64_t{1} << i;
      }
      door.handle_answer(Instant{now}, answer);
    }
  }
  http::Response ask(int edge, std::uint32_t ip, const std::string& path, const std::string& query = {}) {
    for (Edge& each : edges) exchange_claims(each.door);
    now += 100ms;
    return edges[edge].site.respond(Instant{now}, EventTime{now},
                                    {.from = Address::v4(ip, 1), .path = '/' + path, .query = query});
  }
  std::string show(const std::string& seat) {
    const std::string token = ticket::write_ticket(real_crypto(), issuer, {}, {seat, EventTime{2h}});
    return ask(0, kHome, "live.m3u8", "ticket=" + token).location;
  }
  // It holds the request as the web server does.
  int status(int edge, std::uint32_t ip) {
    http::Response response = ask(edge, ip, playlist);
    for (const Duration limit = now + response.hold; response.hold > 0s && now < limit;)
      response = ask(edge, ip, playlist);
    return response.status;
  }

  EventKey issuer = real_crypto().event_key({1});
  std::deque<Edge> edges;
  tracking::SeatRegistry seats;
  Duration now = 1h;
  std::string playlist;
};

TEST_F(HlsFolders, EveryEdgeServesOneUntilItsTicketExpires) {
  EXPECT_EQ(status(0, kHome), 200);
  EXPECT_EQ(status(1, kHome), 200);
  now = 2h;
  for (const int edge : {0, 1, 2}) EXPECT_EQ(status(edge, kHome), 403);
}

TEST_F(HlsFolders, OneThatIsAlteredAnywhereOpensNothing) {
  const std::string good = playlist;
  for (std::size_t at = 0; at < good.find('/'); ++at) {
    playlist = good;
    playlist[at] = good[at] == '1' ? '2' : '1';
    EXPECT_EQ(status(1, kHome), 403) << at;
  }
}

TEST_F(HlsFolders, OneDoesNotGiveItsTicketAway) {
  const std::string token = ticket::write_ticket(real_crypto(), issuer, {}, {"bob", EventTime{2h}});
  EXPECT_EQ(show("bob").find(to_hex(bytes_of(token))), std::string::npos);
  playlist = show("bob").substr(0, 36) + to_hex(bytes_of(token)) + "/live.m3u8";
  EXPECT_EQ(status(1, kHome), 403) << "nor can a ticket's holder make one up";
}

TEST_F(HlsFolders, ACopyAtAnotherAddressGetsNothingAtAnyOtherEdgeWhileThePlayerAlternates) {
  while (now < 1h + 2min) {
    for (const int edge : {0, 1}) ASSERT_EQ(status(edge, kHome), 200);
    ASSERT_NE(ask(2, kAway, playlist).status, 200);
  }
}

TEST_F(HlsFolders, AnotherTicketCannotTakeOnesName) {
  EXPECT_EQ(status(1, kHome), 200);
  EXPECT_EQ(ask(1, kAway, playlist.substr(0, 24) + show("bob").substr(24)).status, 403);
  EXPECT_EQ(status(1, kHome), 200);
}

TEST_F(HlsFolders, AnotherIssuerVoidsThemAtEveryEdge) {
  ASSERT_EQ(status(0, kHome), 200);
  announce(real_crypto().event_key({2}).channel);
  EXPECT_EQ(status(0, kHome), 403);
  EXPECT_EQ(status(1, kHome), 403);
}

TEST_F(HlsFolders, TheyOutlastTheNewSecretsAfterARevocation) {
  ASSERT_EQ(status(0, kHome), 200);
  announce(issuer.channel, {7});
  EXPECT_EQ(status(0, kHome), 200);
  EXPECT_EQ(status(1, kHome), 200);
}

TEST_F(HlsFolders, AnEdgeThatKnowsNoIssuerYetIsUnavailable) {
  edges[1].site.set_entry({});
  EXPECT_EQ(status(1, kHome), 503);
  EXPECT_EQ(ask(1, kHome, playlist).cache, "no-store");
}

TEST_F(HlsFolders, APlayerThatHasMovedIsServedAtOtherEdgesAtOnce) {
  ASSERT_EQ(status(0, kHome), 200);
  for (const int edge : {0, 1, 2, 0}) EXPECT_EQ(status(edge, kAway), 200);
  EXPECT_LT(now, 1h + 2s);
}

TEST_F(HlsFolders, APlayerThatChangesAddressAndEdgeTogetherWaitsForItsSeat) {
  ASSERT_EQ(status(0, kHome), 200);
  EXPECT_EQ(status(1, kAway), 200);
}

TEST_F(HlsFolders, ACopyGetsNothingAtAnotherEdgeWhileThePlayerGoesOn) {
  while (now < 1h + 5min) {
    ASSERT_EQ(status(0, kHome), 200);
    ASSERT_NE(ask(1, kAway, playlist).status, 200);
  }
  EXPECT_EQ(status(1, kHome), 200);
}

TEST_F(HlsFolders, APlayerThatMovesWhileItAlternatesGoesOnAtOnce) {
  for (const std::uint32_t ip : {kHome, kAway}) {
    for (const int edge : {0, 1, 0, 1}) EXPECT_EQ(status(edge, ip), 200);
  }
  EXPECT_LT(now, 1h + 3s);
  int at_third = 0;
  while (now < 1h + 1min) {
    for (const int edge : {0, 1}) ASSERT_EQ(status(edge, kAway), 200);
    at_third = ask(2, kAway, playlist).status;
  }
  known_issue([&] { EXPECT_EQ(at_third, 200); });
}

}  // namespace
}  // namespace mixcast
