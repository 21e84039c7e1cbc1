#include "edge/http/report_site.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "edge/http/hls_audience.h"
#include "protocol/ticket/jwt.h"

namespace mixcast {
namespace {

using enum Headcount::Trouble;

const EventKey kKey = real_crypto().event_key({});
const std::string kPlays = "state=playing&played_ms=4000";
const std::string kStalls = "state=stalled&played_ms=1000&stalled_ms=3000&stalls=1";

class Reports : public testing::Test {
 protected:
  Reports() {
    site_.set_event(EventState{});
    wait(20s);
  }

  int post(int host, const std::string& query) {
    return site_.respond(now_, {}, {.from = Address::v4(0xc0000200 + host, 1), .query = query}).status;
  }
  int tell(int host, int id, const std::string& what) {
    return post(host, fmt::format("id={}&serial={}&device=phone&{}", id, serial_, what));
  }
  void wait(Duration span, bool has_video = true) {
    ++serial_;
    for (const Instant end = now_ + span; now_ < end; now_ += 250ms) {
      if (has_video) site_.note_video(now_);
      site_.tick(now_);
    }
  }
  // Twenty homes play, beside so many viewers at one more address who stall.
  void run_with_office(int desks) {
    for (int round = 0; round < 6; ++round) {
      wait(4s);
      for (int id = 1; id <= 20; ++id) ASSERT_EQ(tell(id, id, kPlays), 200);
      for (int id = 1; id <= desks; ++id) tell(99, 100 + id, kStalls);
    }
  }
  [[nodiscard]] const Headcount& heads() const { return site_.sums().heads; }
  [[nodiscard]] Usage usage() const { return site_.sums().totals.usage(); }

  ReportSite site_{kKey.channel};
  Instant now_{1h};
  int serial_ = 0;
};

TEST_F(Reports, LinksByRtpAreCountedAsOfEachPagesLastReport) {
  ASSERT_EQ(tell(1, 1, "state=playing&links=8&rtp_links=6"), 200);
  ASSERT_EQ(tell(2, 2, "state=playing&links=2&rtp_links=50"), 200);
  EXPECT_EQ(tell(3, 3, "state=playing&links=5000"), 400);
  EXPECT_EQ(heads().tab_links, 10);
  EXPECT_EQ(heads().rtp_links, 8);
  wait(4s);
  ASSERT_EQ(tell(1, 1, "state=playing&links=8&rtp_links=0"), 200);
  EXPECT_EQ(heads().rtp_links, 2);
}

TEST_F(Reports, ThoseWhoStallStayInTheFiguresThoughTheyShareAnAddress) {
  run_with_office(50);
  EXPECT_EQ(heads().viewers(), 70);
  EXPECT_EQ(heads().stalled, 50);
  EXPECT_NEAR(heads().on_time_share(), (20 + 50 * 0.25) / 70, 0.02);
  EXPECT_EQ(heads().trouble(), kSome);
  EXPECT_TRUE(heads().trouble_is_local());
  EXPECT_EQ(usage().stalled_ms, 50 * 6 * 3000);
  EXPECT_EQ(usage().minutes, 70);
  EXPECT_EQ(usage().bad_minutes, 50);
}

TEST_F(Reports, OneViewerCannotTurnTheBadgeAndOneAddressCannotTurnItRed) {
  run_with_office(1);
  EXPECT_EQ(heads().trouble(), kNone);
  run_with_office(1500);
  EXPECT_LE(heads().viewers(), 1020);
  EXPECT_EQ(heads().trouble(), kSome);
}

TEST_F(Reports, ALoneViewerThatStallsIsTheWholeAudience) {
  tell(1, 1, kStalls);
  EXPECT_EQ(heads().trouble(), kMuch);
}

TEST_F(Reports, NobodyIsBelievedForMoreTimeThanHasPassed) {
  for (int i = 0; i < 40; ++i) {
    wait(250ms);
    tell(1, 1,
         "state=stalled&stalled_ms=2000000000&stalls=2000000000&peer_kb=2000000000&start_ms=2000000000");
  }
  EXPECT_LE(usage().stalled_ms, 44'000);
  EXPECT_LE(usage().stalls, 4 * 44);
  EXPECT_LE(usage().peer_kb, 44 * 6250);
  EXPECT_LE(usage().start_ms, 60'000);
  EXPECT_EQ(usage().bad_minutes, 1);
}

TEST_F(Reports, OneWhoseAnswerWasLostIsNotCountedTwice) {
  const std::string start = "id=1&serial=7&device=tv&state=playing&start_ms=900&";
  post(1, start + "played_ms=2000");
  wait(1s);
  post(1, start + "played_ms=3000");
  EXPECT_EQ(post(1, "id=1&serial=6&device=tv&" + kPlays), 409);
  EXPECT_EQ(usage().played_ms, 3000);
  EXPECT_EQ(usage().starts, 1);
}

TEST_F(Reports, OneThatComesFromAnotherServerGoesOnWithItsMinute) {
  tell(1, 1, kStalls + "&before_ms=80000&clean_ms=5000");
  EXPECT_EQ(usage().bad_minutes, 0);
  tell(2, 2, kStalls + "&before_ms=80000&clean_ms=30000");
  EXPECT_EQ(usage().bad_minutes, 1);
  EXPECT_EQ(usage().minutes, 0);
}

TEST_F(Reports, OneThatStaysForTheNextEventBeginsANewMinute) {
  tell(1, 1, kStalls);
  wait(1s);
  tell(1, 1, "state=gone&before_ms=4000");
  wait(8s);
  tell(1, 1, kStalls + "&before_ms=0");
  EXPECT_EQ(usage().minutes, 2);
  EXPECT_EQ(usage().bad_minutes, 2);
}

TEST_F(Reports, APageInTheMeshOfAnEdgeIsSentThere) {
  site_.set_edges({{Address::v4(0xc0000207, 7800), 2, "https://paris.example.org/"}});
  const auto names_it = [&](const std::string& shard) {
    return site_.respond(now_, {}, {.query = "id=1&device=tv&state=away&shard=" + shard})
               .body.find("paris") != std::string::npos;
  };
  EXPECT_TRUE(names_it("192.0.2.7%3A7801"));
  EXPECT_FALSE(names_it("192.0.2.7%3A7802"));
  EXPECT_FALSE(names_it("nonsense"));
}

TEST_F(Reports, ABreakOfTheVideoIsInTheTotalsAndLeavesNoTroubleBehind) {
  tell(1, 1, kPlays);
  wait(10s, false);
  wait(2s);
  tell(1, 1, "state=playing&played_ms=1000&stalled_ms=11000&stalls=1");
  tell(2, 2, "state=playing&played_ms=1000&start_ms=9000");
  EXPECT_EQ(usage().stalled_ms, 11'000);
  EXPECT_EQ(usage().starts, 0);
  EXPECT_EQ(heads().on_time_share(), 1);
}

TEST_F(Reports, AViewerThatNeverGetsAPictureHasBadMinutes) {
  for (int i = 0; i < 25; ++i) {
    tell(1, 1, "state=joining");
    wait(4s);
  }
  EXPECT_EQ(usage().minutes, 2);
  EXPECT_EQ(usage().bad_minutes, 2);
}

TEST_F(Reports, ASlowStartCountsThoughABreakFellIntoIt) {
  for (int i = 0; i < 6; ++i) {
    tell(1, 1, "state=joining");
    wait(4s, i < 5);
  }
  wait(1s);
  tell(1, 1, "state=playing&start_ms=25000");
  EXPECT_EQ(usage().starts, 1);
  EXPECT_EQ(usage().start_ms, 20'000);
}

TEST_F(Reports, APageGoesWhenItSaysSoOrFallsSilent) {
  tell(1, 1, kPlays);
  tell(2, 2, kPlays);
  wait(1s);
  tell(1, 1, "state=gone&played_ms=1000");
  EXPECT_EQ(heads().viewers(), 1);
  wait(21s);
  for_each_count([](auto count) { EXPECT_EQ(count, 0); }, heads());
  EXPECT_EQ(usage().played_ms, 9000);
}

TEST_F(Reports, BadOnesAreRefusedAndCountForNothing) {
  for (const char* query :
       {"", "state=playing&device=tv", "id=1&state=dancing&device=tv", "id=1&state=playing&device=native",
        "id=1&state=playing&device=tv&played_ms=-1", "id=1&state=playing&device=tv&stalls=1e9"})
    EXPECT_EQ(post(1, query), 400) << query;
  site_.set_event({});
  EXPECT_EQ(tell(1, 1, kPlays), 503);
  EXPECT_EQ(heads().viewers(), 0);
}

TEST_F(Reports, WithTicketsASeatIsOneViewerAndAStrangerNone) {
  const EventKey issuer = ticket::own_issuer(real_crypto(), kKey);
  const auto secrets = ticket::Secrets::of_event(real_crypto(), kKey, issuer.channel);
  site_.set_event(EventState{.beacon = {{.tickets = secrets.public_keys()}}, .secrets = secrets});
  const std::string shown =
      "&ticket=" + ticket::write_ticket(real_crypto(), issuer, kKey.channel, {"seat", EventTime{1h}});
  EXPECT_EQ(tell(1, 1, kPlays), 403);
  for (int id = 1; id < 50; ++id) EXPECT_EQ(tell(id, id, kStalls + shown), 200);
  EXPECT_EQ(heads().viewers(), 1);
  EXPECT_LE(usage().played_ms + usage().stalled_ms, 34'000);
}

TEST_F(Reports, ALargeAudienceIsHeardLessOften) {
  for (int id = 1; id <= 20'000; ++id) {
    if (id % 2000 == 0) wait(1s);
    ASSERT_EQ(tell(id, id, kPlays), 200);
  }
  EXPECT_EQ(site_.respond(now_, {}, {.query = "id=1&serial=999&device=tv&state=away"}).body,
            R"({"period_ms":80000})");
}

TEST(HlsAudience, APlayerThatProbesEachPlaylistCountsOnce) {
  HlsAudience audience;
  for (const char* name :
       {"/large/1.ts", "/eng/1.ts", "/large/1.ts", "/eng/1.ts", "/large/2.ts", "/eng/2.ts"})
    audience.note(Instant{1h}, Address::v4(1, 1), name, 10);
  audience.tick(Instant{1h});
  EXPECT_EQ(audience.players(), 1);
}

TEST(HlsAudience, CountsThePlayersBehindOneAddress) {
  HlsAudience audience;
  Instant now{1h};
  for (int chunk = 0; chunk < 5; ++chunk) {
    for (int player = 0; player < 30; ++player)
      audience.note(now, Address::v4(1, player), fmt::format("/{}.ts", chunk), 10);
    // One player takes two rungs, and a chunk of one again.
    for (const char* rung : {"large", "small"})
      audience.note(now, Address::v4(2, 1), fmt::format("/{}/{}.ts", rung, chunk), 10);
    audience.note(now, Address::v4(2, 1), "/large/0.ts", 10);
    audience.tick(now += 1s);
  }
  EXPECT_EQ(audience.players(), 31);
  audience.tick(now += 16s);
  EXPECT_EQ(audience.players(), 0);
}

}  // namespace
}  // namespace mixcast
