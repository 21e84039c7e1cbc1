#include "edge/report/chronicle.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace mixcast {
namespace {

using nlohmann::json;

// Paris has ten phones on the top rung that never stall, and Ohio ten televisions on the next that stall half
// of the time.
class EventReport : public testing::Test {
 protected:
  void pass(int seconds, bool is_heard = true) {
    for (; seconds > 0; --seconds) {
      ++second_.time_s;
      for (std::size_t i = 0; i < second_.servers.size(); ++i) {
        Experience& sums = second_.servers[i].figures.experience;
        const std::int64_t played_ms = i == 0 ? 10'000 : 5000;
        const Usage usage{.played_ms = played_ms,
                          .stalled_ms = 10'000 - played_ms,
                          .played_kb = played_ms / 8,
                          .peer_kb = played_ms / 16};
        sums.heads.playing = sums.heads.devices[1 + i] = sums.heads.rungs[1 + i] = 10;
        sums.totals.devices[1 + i] += usage;
        sums.totals.rungs[1 + i] += usage;
        sums.totals.sent_kb += 100;
      }
      if (is_heard) report_.note(second_);
    }
  }
  [[nodiscard]] json part(const char* splitting, const char* name) const {
    const json shown = report_.describe();
    for (const json& each : shown.at(splitting)) {
      if (each.at("name") == name) return each;
    }
    return {};
  }
  [[nodiscard]] json all() const { return report_.describe().at("all"); }

  Chronicle report_;
  Chronicle::Second second_{
      .time_s = 999,
      .servers = {{"paris", {.run = 1, .region = "eu"}}, {"ohio", {.run = 2, .region = "us"}}},
      .ladder = {{"large"}, {"small"}}};
};

TEST_F(EventReport, ViewersWhoAreAtTwoServersForAMomentAreNoPeak) {
  pass(10);
  // Ohio has died, and its viewers are heard at another edge before its last count is dropped.
  second_.servers.push_back({"oslo", {.run = 3, .experience = {.heads = {.playing = 10}}}});
  for (int i = 0; i < 3; ++i, ++second_.time_s) report_.note(second_);
  second_.servers.erase(second_.servers.begin() + 1);
  for (int i = 0; i < 10; ++i, ++second_.time_s) report_.note(second_);
  EXPECT_EQ(all()["peak_viewers"], 20);
  EXPECT_EQ(part("edges", "oslo")["peak_viewers"], 10);
}

TEST_F(EventReport, IsSplitByEdgeRegionDeviceAndQuality) {
  pass(101);
  EXPECT_EQ(all()["played_s"], 1500);
  EXPECT_EQ(all()["on_time"], 0.75);
  EXPECT_EQ(all()["peak_viewers"], 20);
  EXPECT_EQ(all()["bitrate_kbps"], 1000);
  EXPECT_EQ(all()["servers_sent_bytes"], 20'000'000);
  EXPECT_NEAR(all()["peers_share"], 0.5, 0.001);
  EXPECT_EQ(all()["start_mean_ms"], nullptr);
  EXPECT_EQ(all()["delay_mean_ms"], nullptr);
  for (const json& bad :
       {part("edges", "ohio"), part("regions", "us"), part("devices", "tv"), part("qualities", "small")}) {
    EXPECT_EQ(bad.at("stalled_s"), 500);
    EXPECT_EQ(bad.at("series").at("on_time").at(3), 0.5);
    EXPECT_EQ(bad.at("series").at("viewers").at(3), 10);
  }
  EXPECT_EQ(part("edges", "paris")["on_time"], 1);
}

TEST_F(EventReport, AServerThatComesAfterTheAudienceSaysSo) {
  pass(30, false);
  second_.is_witness = false;
  pass(1);
  second_.is_witness = true;
  pass(10);
  report_.close();
  EXPECT_FALSE(Chronicle::parse(report_.stored())->is_complete(true));
}

TEST_F(EventReport, ViewersWhoStayFromTheLastEventLeaveItComplete) {
  pass(30, false);
  pass(10);
  EXPECT_TRUE(report_.is_complete(true));
}

TEST_F(EventReport, OfAPastEventIsCompleteOnlyIfTheServerSawItsEnd) {
  second_.is_witness = false;
  pass(10);
  EXPECT_TRUE(report_.is_complete(true));
  EXPECT_FALSE(Chronicle::parse(report_.stored())->is_complete(false));
  report_.close();
  EXPECT_TRUE(Chronicle::parse(report_.stored())->is_complete(false));
}

TEST_F(EventReport, OfTheLastReleaseIsNotCalledIncomplete) {
  pass(10);
  json released = json::parse(report_.stored());
  ASSERT_EQ(released.erase("closed") + released.erase("lacks_start"), 2);

  EXPECT_TRUE(Chronicle::parse(released.dump())->is_complete(false));
}

TEST_F(EventReport, ViewersTimeIncludesWhatWasPlayedWhileTheServerWasAway) {
  pass(11);
  pass(30, false);
  pass(10);
  EXPECT_EQ(all()["viewer_s"], 20 * 50);
}

TEST_F(EventReport, AfterARestartItHasWhatTheEdgesCountedMeanwhile) {
  pass(11);
  const std::string stored = report_.stored();
  const json before = report_.describe();
  pass(30, false);
  report_ = Chronicle::parse(stored).value();
  EXPECT_EQ(report_.describe(), before);
  pass(10);
  EXPECT_EQ(all()["played_s"], 50 * 15);
}

TEST_F(EventReport, AnEdgeThatDiesOrBeginsAnewTakesNothingBack) {
  pass(11);
  second_.servers.pop_back();
  second_.servers[0].figures = {.run = 3};
  pass(11);
  EXPECT_EQ(all()["played_s"], 10 * 15 + 10 * 10);
}

TEST_F(EventReport, ADayTakesNoMoreRoomThanTwentyMinutes) {
  pass(86'401);
  EXPECT_LE(report_.describe()["time_s"].size(), 240);
  EXPECT_LT(report_.stored().size(), 300'000);
  EXPECT_EQ(all()["played_s"], 86'400 * 15);
}

TEST(StoredReport, OfTheFirstFormatOpensAndADamagedOneIsRefused) {
  const std::string first = R"({"format":1,"step_s":5,"rungs":[],"servers":[],"spreads":[],
    "steps":[[1000,5,[["","",[10,2,3,4,9000,1000,1,2,1,2,1800,18000,900,300,600]]]]]})";
  const json all = Chronicle::parse(first).value().describe().at("all");
  EXPECT_EQ(all.at("on_time"), 0.9);
  EXPECT_EQ(all.at("start_mean_ms"), 900);
  EXPECT_EQ(all.at("peer_bytes"), 600'000);
  for (std::size_t size = 0; size < first.size(); ++size)
    EXPECT_FALSE(Chronicle::parse(first.substr(0, size)));
  EXPECT_FALSE(Chronicle::parse(R"({"format":1,"step_s":5,"steps":[[1,2,[["",""]]]]})"));
}

}  // namespace
}  // namespace mixcast
