#include "lab/sim/simulation.h"

#include <gmock/gmock.h>

#include <map>

#include "lab/sim/sim.h"

namespace mixcast::lab {
namespace {

using testing::HasSubstr;

struct Heard {
  Duration read;
  Duration arrived;
  HostId from;
  Duration sent;
  std::uint64_t state;

  bool operator==(const Heard&) const = default;
};
using Diary = std::vector<Heard>;

// Sends to a host that depends on all that it has heard, so the least change of order spreads to everyone.
class Chatter : public Process, public Node {
 public:
  Chatter(const World& world, const Tick& now, const Seed& seed, Diary& diary)
      : hosts_(world.hosts.size()),
        zero_(now.local - now.at),
        next_(now.local),
        state_(Reader{seed}.u64()),
        diary_(diary) {}

  Node& node() override { return *this; }

  void handle_datagram(Instant now, const Datagram& datagram) override {
    Reader reader{datagram.bytes};
    const Duration sent{static_cast<std::int64_t>(reader.u64())};
    state_ = Random{state_ ^ reader.u64()}.next();
    diary_.push_back({now - zero_, datagram.arrived - zero_, endpoint_of(datagram.from).host, sent, state_});
  }
  void handle_wakeup(Instant now) override {
    owed_ = 2;
    next_ = now + 10ms;
  }
  void handle_stop(Instant) override { stopped_ = true; }
  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    if (owed_ == 0) return std::nullopt;
    if (--owed_ == 1) state_ = Random{state_}.next();
    Writer writer{buffer};
    writer.u64((now - zero_).count() + 1 - owed_);  // The second of a pair claims to be a microsecond later.
    writer.u64(state_);
    return Transmit{
        .to = address_of({static_cast<HostId>(state_ % hosts_)}), .size = writer.size(), .omitted = 956};
  }
  [[nodiscard]] Instant next_wakeup() const override { return next_; }
  [[nodiscard]] bool finished() const override { return stopped_; }

 private:
  std::size_t hosts_;
  Instant zero_;
  Instant next_;
  std::uint64_t state_;
  Diary& diary_;
  int owed_ = 0;
  bool stopped_ = false;
};

template <typename Kind = Chatter>
Result<std::vector<Diary>> chat(std::string_view toml, int threads = 1) {
  std::vector<Diary> diaries;
  Simulation simulation(parse_scenario(toml).value(), {}, threads,
                        [&](World& world, HostId host, const Tick& now, const Seed& seed) {
                          return std::make_unique<Kind>(world, now, seed, diaries[host]);
                        });
  diaries.resize(simulation.world().hosts.size());
  return simulation.run_until(Duration::max()).map([&] { return diaries; });
}

constexpr std::string_view kStormy = R"(
  duration_s = 4.005
  audience = { viewers = 60, ramp_s = 1, class = [
    { name = "open", share = 0.7, download_kbps = [1000, 9000] },
    { name = "home", share = 0.3, nat = "port_restricted", loss = 0.1, loss_burst = 3 }] }
  event = [
    { at_s = 1, over_s = 2, action = "crash", pick = "top_uploaders" },
    { at_s = 1, over_s = 2, action = "leave", pick = "origin_fed" },
    { at_s = 1, over_s = 2, action = "join" },
    { at_s = 1, over_s = 2, action = "pause", for_s = [0.1, 1] },
    { at_s = 1, over_s = 2, action = "cut", for_s = [0.1, 1] },
    { at_s = 1, over_s = 2, action = "throttle", for_s = [0.1, 1] },
    { at_s = 2, action = "partition", for_s = [0.1, 1] },
    { at_s = 2, action = "origin_restart", for_s = [0.1, 1] }]
)";

TEST(Simulation, GivesTheSameRunOnAnyNumberOfThreads) {
  const auto alone = chat(kStormy, 1).value();
  ASSERT_GT(alone[1].size(), 500U);
  for (const int threads : {2, 3, 7}) EXPECT_TRUE(chat(kStormy, threads).value() == alone) << threads;
}

TEST(Simulation, AnotherSeedGivesAnotherRun) {
  EXPECT_FALSE(chat("seed = 2\n" + std::string{kStormy}).value() == chat(kStormy).value());
}

TEST(Simulation, TimeRisesAndEachPathKeepsItsOrder) {
  const auto diaries = chat(kStormy, 2).value();
  for (const Diary& diary : diaries) {
    EXPECT_TRUE(std::ranges::is_sorted(diary, {}, &Heard::read));
    std::map<HostId, Duration> last_sent;
    for (const Heard& heard : diary) {
      Duration& last = last_sent.try_emplace(heard.from, Duration::min()).first->second;
      ASSERT_GT(heard.sent, std::exchange(last, heard.sent));
    }
  }
}

TEST(Simulation, DelayIsThePathAndBothLinksWithOmittedBytesCounted) {
  const auto diaries = chat(R"(
    duration_s = 2
    network = { region_shares = [1], region_rtt_ms = [[30]], jitter_ms = 0 }
    audience = { viewers = 2, ramp_s = 0, class = [
      { upload_kbps = [4000, 4000], download_kbps = [8000, 8000], access_ms = [3, 3] }] }
  )")
                           .value();
  Duration least = Duration::max();
  for (const Heard& heard : diaries[3]) {
    if (heard.from == 4) least = std::min(least, heard.read - heard.sent);
  }
  EXPECT_EQ(least, 2ms + 3ms + 15ms + 3ms + 1ms);
}

TEST(Simulation, NoHostRunsPastAPacketThatIsStillToCome) {
  const auto diaries = chat(R"(
    duration_s = 3
    network = { region_shares = [1], region_rtt_ms = [[9]], jitter_ms = 0 }
    audience = { viewers = 40, ramp_s = 0, class = [
      { upload_kbps = [900000, 900000], download_kbps = [900000, 900000], access_ms = [0, 12] }] }
  )",
                            3)
                           .value();
  for (const Diary& diary : diaries) {
    ASSERT_GT(diary.back().read, 2900ms);
    for (const Heard& heard : diary) ASSERT_EQ(heard.read, heard.arrived);
  }
}

TEST(Simulation, RunsOnANetworkWithoutDelay) {
  const auto diaries = chat(R"(
    duration_s = 1
    network = { region_shares = [1], region_rtt_ms = [[0]], jitter_ms = 0 }
    audience = { viewers = 3, ramp_s = 0, class = [{ access_ms = [0, 0] }] }
  )",
                            2)
                           .value();
  EXPECT_GT(diaries[4].size(), 100U);
}

TEST(Simulation, APausedProcessFindsABoundedBacklogWithOldStamps) {
  const Diary diary = chat(R"(
    duration_s = 60
    audience = { viewers = 1 }
    event = [{ at_s = 1, action = "pause", share = 1, for_s = [50, 50] }]
  )")
                          .value()[3];
  const auto paused = [](const Heard& heard) { return heard.arrived >= 1s && heard.arrived < 51s; };
  Diary backlog;
  std::ranges::copy_if(diary, std::back_inserter(backlog), paused);
  ASSERT_GT(backlog.size(), 50U);
  EXPECT_EQ(backlog.front().read, 51s);
  EXPECT_LT(backlog.back().arrived, 40s);
  EXPECT_GT(diary.back().arrived, 59s);
}

TEST(Simulation, ANodeThatNeverSleepsIsAFailureNotAHang) {
  struct Restless : Chatter {
    using Chatter::Chatter;
    void handle_wakeup(Instant) override {}
  };
  EXPECT_THAT(chat<Restless>(kStormy).error(), HasSubstr("next_wakeup() does not advance"));
}

TEST(Simulation, RefusesWhatWouldNotFitInMemory) {
  const Scenario huge{.duration = 10s, .audience{.viewers = kMaxViewers, .initial_share = 10, .ramp = 1s}};
  EXPECT_THAT(run_simulation(huge, {}, {}).error(), HasSubstr("GiB of memory"));
}

}  // namespace
}  // namespace mixcast::lab
