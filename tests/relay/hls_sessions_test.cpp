#include <gmock/gmock.h>

#include "edge/http/hls_site.h"
#include "tests/support/marked_hls.h"

namespace mixcast {
namespace {

using Standing = tracking::Door::Standing;

class HlsTickets : public ::testing::Test {
 protected:
  HlsTickets() {
    Chunker origin;
    for (SegmentId id = 0; id < 13; ++id)
      site.show(Played{testing::marked(origin, {id, EventTime{id * 500ms}, id % 4 == 0, 1, {'a'}})});
    site.set_entry({.issuer = issuer.channel});
    site.set_seat_check([this](auto&&...) { return standing; });
  }

  http::Response get(const std::string& path, std::uint32_t ip = 1, const std::string& query = {}) {
    now += 100ms;
    return site.respond(Instant{now}, EventTime{now},
                        {.from = Address::v4(ip, 1), .path = '/' + path, .query = query});
  }
  // Returns the playlist's path.
  std::string show_ticket(std::uint32_t ip = 1, const std::string& holder = {}) {
    const std::string token = ticket::write_ticket(real_crypto(), issuer, {}, {"ada", EventTime{1h}});
    return get("live.m3u8", ip, "ticket=" + token + holder).location;
  }
  std::string last_chunk_of(const std::string& playlist) {
    std::string listing = get(playlist).body;
    listing.resize(listing.rfind(".ts") + 3);
    return playlist.substr(0, playlist.find('/') + 1) + listing.substr(listing.rfind('\n') + 1);
  }

  EventKey issuer = real_crypto().event_key({1});
  HlsSite site{{}, {}};
  Standing standing = Standing::kGranted;
  Duration now{};
};

TEST_F(HlsTickets, NothingIsServedUntilTheSeatIsGranted) {
  const std::string playlist = show_ticket();
  const std::string chunk = last_chunk_of(playlist);
  for (const Standing open : {Standing::kAsked, Standing::kContested}) {
    standing = open;
    for (const std::string& path : {playlist, chunk}) {
      EXPECT_EQ(get(path).status, 503);
      EXPECT_GE(get(path).hold, 2s);
    }
  }
}

TEST_F(HlsTickets, AViewerThatWasRefusedDoesNotKeepTheHolderOut) {
  standing = Standing::kRefused;
  EXPECT_EQ(get(show_ticket(2), 2).status, 403);
  standing = Standing::kGranted;
  EXPECT_EQ(get(show_ticket()).status, 200);
}

TEST_F(HlsTickets, AReloadKeepsTheListedChunksButTwoPlayersDoNotBothGetPlaylists) {
  const std::string playlist = show_ticket();
  const std::string chunk = last_chunk_of(playlist);
  for (int reload = 0; reload < 5; ++reload) EXPECT_EQ(get(show_ticket()).status, 200);
  EXPECT_EQ(get(chunk).status, 200);
  EXPECT_EQ(get(chunk, 2).status, 403);
  EXPECT_EQ(get(playlist).status, 403);
}

TEST_F(HlsTickets, APageThatHasChangedNetworksShowsItsTicketAgainAtOnce) {
  EXPECT_EQ(get(show_ticket(1, "~a"), 1).status, 200);
  EXPECT_EQ(show_ticket(2, "~b"), "");
  EXPECT_EQ(get(show_ticket(2, "~a"), 2).status, 200);
  EXPECT_EQ(show_ticket(3, "~a"), "");
}

TEST(HlsSessions, OnlySessionsThatPlayFillAServer) {
  HlsSessions sessions{{}};
  const auto open = [&](std::size_t seat) {
    return sessions.open(EventTime{}, {std::to_string(seat), EventTime{1h}}, {}).value();
  };
  const std::string playing = open(0);
  for (std::size_t seat = 1; seat < HlsSessions::kMost; ++seat) open(seat);
  EXPECT_TRUE(sessions.use(EventTime{14s}, playing, "live.m3u8", {}));
  EXPECT_FALSE(sessions.make_room(EventTime{14s}, "next"));
  EXPECT_TRUE(sessions.make_room(EventTime{14s}, "0"));
  EXPECT_TRUE(sessions.make_room(EventTime{15s}, "next"));
  EXPECT_TRUE(sessions.use(EventTime{15s}, playing, "live.m3u8", {}));
}

TEST(HlsSessions, PlayersAtOneSiteThatKeepShowingOneTicketGetOnePlayersChunks) {
  HlsSessions sessions{{}};
  int served = 0;
  for (int chunk = 0; chunk < 600; ++chunk) {
    const EventTime now{1h + chunk * 1s};
    std::array<std::string, 6> folders;
    for (std::string& folder : folders) folder = sessions.open(now, {"ada", EventTime{2h}}, {}).value();
    for (const std::string& folder : std::span{folders}.first(5))
      served += sessions.use(now, folder, fmt::format("{}.ts", chunk), {}).has_value();
  }
  EXPECT_GE(served, 600);
  EXPECT_LE(served, 615);
}

TEST(HlsSessions, TwoPlayersThatFetchRightAfterEachShowingGetLittleMoreThanOne) {
  HlsSessions sessions{{}};
  int served = 0;
  for (int turn = 0; turn < 1200; ++turn) {
    const EventTime now{1h + turn * 500ms};
    const std::string folder = sessions.open(now, {"ada", EventTime{2h}}, {}).value();
    served += sessions.use(now, folder, fmt::format("{}.ts", turn / 2), {}).has_value();
    ASSERT_GE(served, std::min(turn + 1, 60)) << "one player may start five times";
  }
  EXPECT_NEAR(served, 690, 5);
}

TEST(HlsSessions, OnlyAPlayerThatTakesEveryChunkAtAServerStaysThere) {
  for (const std::uint32_t step : {1, 2}) {
    HlsSessions sessions{{}};
    ASSERT_TRUE(sessions.open(EventTime{1h}, {"ada", EventTime{2h}}, {}));
    for (std::uint32_t chunk = 0; chunk < 30; chunk += step) sessions.note_chunk(EventTime{1h}, "ada", chunk);
    EXPECT_EQ(sessions.plays_only_here(EventTime{1h}, "ada"), step == 1);
  }
}

}  // namespace
}  // namespace mixcast
