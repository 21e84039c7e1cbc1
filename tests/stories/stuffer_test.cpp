#include "tests/stories/harness.h"
#include "tracker/messages.h"

namespace mixcast::lab {
namespace {

using namespace tracking;

struct Attack {
  int sites = 1;
  int ports = 1;  // At each site.
  int ids = 1;    // In all. A multiple of the sockets, so that each id keeps to one.
};

constexpr Duration kAttackBegins = 10s;

// Strangers who tell a tracker every lie that its ledger can be told. Each id is used once in 2 s. It votes
// for the boasters, cries cheat, and slanders a viewer. A newcomer's id is claimed before the newcomer has
// it.
//
// They sit in front of the tracker, so they have any number of sockets, and know all ids.
class Stuffers final : public Process, public Node {
 public:
  Stuffers(const World& world, const Attack& attack, const Tick& now, std::unique_ptr<Process> tracker,
           int& heard)
      : world_(world),
        attack_(attack),
        tracker_(std::move(tracker)),
        heard_(heard),
        next_lie_(now.local - now.at + kAttackBegins),
        cookies_(static_cast<std::size_t>(attack.sites) * attack.ports) {}

  Node& node() override { return *this; }
  void handle_stop(Instant now) override { tracker().handle_stop(now); }
  [[nodiscard]] bool finished() const override { return tracker().finished(); }
  [[nodiscard]] Instant next_wakeup() const override {
    return std::min(next_lie_ + 1ms, tracker().next_wakeup());
  }

  void handle_datagram(Instant now, const Datagram& datagram) override {
    const auto message = decode(world_.key.channel, datagram.bytes);
    if (const auto* request = message ? std::get_if<Request>(&*message) : nullptr) {
      const bool honest = world_.hosts[endpoint_of(datagram.from).host].behavior == Behavior::kHonest;
      std::vector<PeerId>& known = honest ? victims_ : boasters_;
      if (std::ranges::count(known, request->id) == 0) {
        known.push_back(request->id);
        if (honest && turn_ > 0) lie(now, request->id);
      }
    }
    tracker().handle_datagram(now, datagram);
  }
  void handle_wakeup(Instant now) override {
    for (; next_lie_ <= now; next_lie_ += Duration{2s} / attack_.ids)
      lie(now, PeerId{1 + turn_ % attack_.ids});
    tracker().handle_wakeup(now);
  }
  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    while (const auto transmit = tracker().poll_transmit(now, buffer)) {
      if (transmit->to.v4_ip() >> 16 != kNetwork) return transmit;
      const auto message = decode(world_.key.channel, buffer.first(transmit->size));
      heard_ += std::holds_alternative<Verdicts>(*message);
      if (const auto* reply = std::get_if<Reply>(&*message)) cookies_[reply->token] = reply->cookie;
    }
    return std::nullopt;
  }

 private:
  static constexpr std::uint32_t kNetwork = 0xc612;  // 198.18.0.0/16

  [[nodiscard]] Node& tracker() const { return tracker_->node(); }

  void lie(Instant now, PeerId id) {
    const auto socket = static_cast<std::uint32_t>(turn_++ % cookies_.size());
    const PeerId victim = victims_[turn_ / 8 % victims_.size()];
    Statement statement{.token = socket, .cheated = true, .dealings = {{victim, 2s}}};
    for (std::size_t lane = 0; lane < statement.sources.size() && lane < boasters_.size(); ++lane)
      statement.sources[lane] = {boasters_[lane], path_tag(boasters_[lane])};
    const Presence lure{.receiving = true, .spare_lanes = 12};
    tell(now, socket, Request{.token = socket, .cookie = cookies_[socket], .id = id, .presence = lure});
    tell(now, socket, statement);
  }
  void tell(Instant now, std::uint32_t socket, const Message& message) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    const Address from = Address::v4(kNetwork << 16 | socket % attack_.sites, 1024 + socket / attack_.sites);
    const ByteSpan bytes{buffer.data(), encode(world_.key.channel, message, buffer)};
    tracker().handle_datagram(now, {.from = from, .bytes = bytes, .arrived = now});
  }

  const World& world_;
  Attack attack_;
  std::unique_ptr<Process> tracker_;
  int& heard_;  // Statements that the tracker has answered.
  Instant next_lie_;
  std::vector<Cookie> cookies_;  // By socket.
  std::vector<PeerId> victims_;
  std::vector<PeerId> boasters_;
  std::uint64_t turn_ = 0;
};

// Viewers, seed and attack.
class Stuffing : public testing::TestWithParam<std::tuple<int, int, Attack>> {};

TEST_P(Stuffing, BreaksNoPromise) {
  const int viewers = std::get<0>(GetParam());
  const auto& attack = std::get<Attack>(GetParam());
  const std::string toml = fmt::format(R"(
    audience.class = [{{}}, {{name = 'late', share = 0}},
                      {{name = 'bad', share = 0, behavior = 'boaster', upload_kbps = [20000, 20000], loss = 0.0}}]
    event = [{{at_s = 10, action = 'join', share = {}, pick = 'class:bad'}},
             {{at_s = 12, over_s = 4, action = 'join', share = 0.1, pick = 'class:late'}}])",
                                       6.0 / viewers);
  int heard = 0;
  const auto launch = [&](World& world, HostId host, const Tick& now, const Seed& seed) {
    auto process = launch_mixcast(world, host, now, seed);
    if (world.hosts[host].role != Role::kTracker) return process;
    return std::unique_ptr<Process>{
        std::make_unique<Stuffers>(world, attack, now, std::move(process), heard)};
  };
  Mesh mesh({.viewers = viewers,
             .seed = static_cast<std::uint64_t>(std::get<1>(GetParam())),
             .duration = 50s,
             .toml = toml,
             .own_delays = true,
             .launcher = launch});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(heard, 10 * attack.ids);
}

std::string name_of(const testing::TestParamInfo<Stuffing::ParamType>& info) {
  const auto& [viewers, seed, attack] = info.param;
  return fmt::format("{}_viewers_{}_sites_{}_ports_seed_{}", viewers, attack.sites, attack.ports, seed);
}

using testing::Combine;
using testing::Values;

INSTANTIATE_TEST_SUITE_P(Small, Stuffing,
                         Combine(Values(100), Values(1), Values(Attack{1, 1, 1000}, Attack{16, 100, 3200})),
                         name_of);
// Half an hour of one core: run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, Stuffing,
                         Combine(Values(300, 1000), Values(1, 2, 3),
                                 Values(Attack{1, 1, 100'000}, Attack{1, 1000, 100'000},
                                        Attack{16, 1, 100'000}, Attack{16, 625, 100'000})),
                         name_of);

}  // namespace
}  // namespace mixcast::lab
