// Strangers with the event's link that watch nothing, and only hold links in order to do harm.
#include <atomic>
#include <map>

#include "protocol/link/links.h"
#include "protocol/tracking/client/tracker_client.h"
#include "protocol/wire/codec.h"
#include "tests/stories/harness.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab {
namespace {

enum class Trick {
  kSiege,         // Makes the origin talk, by orders that it must refuse.
  kDeadlines,     // Orders every segment from all, as a repair that is due now.
  kSeats,         // Orders just enough repairs from all to keep a seat.
  kOriginsLinks,  // The same, from the origin alone.
  kGifts,         // Sends all a coded packet that they have not ordered.
};

// Links to the origin, and to each viewer that the trackers name.
class Pest final : public Process, Node {
 public:
  Pest(const World& world, Instant now, const Seed& seed, Trick trick, std::atomic<int>& answers)
      : links_(world.crypto, {world.key.channel, 64}, seed),
        trackers_(now, world.crypto, world.key.channel, world.trackers, links_.self(), seed),
        trick_(trick),
        answers_(answers),
        next_turn_(now) {}

  Node& node() override { return *this; }

 private:
  struct Victim {
    PeerId id{};
    SegmentId newest = 0;
    Instant heard;
  };

  void handle_datagram(Instant now, const Datagram& datagram) override {
    if (is_tracker_datagram(datagram.bytes)) return trackers_.handle_datagram(now, datagram);
    const auto message = links_.handle_datagram(now, datagram);
    while (const auto opened = links_.poll_opened()) victims_[opened->link] = {opened->peer.id, 0, now};
    wire::Packet packet;
    if (!message || !victims_.contains(message->link) || !wire::parse(message->plaintext, packet)) return;
    victims_[message->link].heard = now;
    for (const wire::Message& each : packet.messages) {
      const auto* status = std::get_if<wire::Status>(&each);
      if (status != nullptr) victims_[message->link].newest = status->holdings.newest;
      if (std::holds_alternative<wire::Goodbye>(each)) victims_[message->link].heard = kLongAgo;
      const bool orders = trick_ != Trick::kSiege && trick_ != Trick::kGifts;
      answers_ += orders ? std::holds_alternative<wire::Coded>(each) : status != nullptr;
    }
  }

  void handle_wakeup(Instant now) override {
    links_.handle_wakeup(now);
    trackers_.handle_wakeup(now);
    if (now < next_turn_) return;
    next_turn_ = now + (trick_ == Trick::kSiege || trick_ == Trick::kDeadlines ? 33ms : 300ms);
    ++turn_;
    if (const auto origin = trackers_.origin()) links_.dial(now, *origin);
    const bool roams = trick_ != Trick::kSiege && trick_ != Trick::kOriginsLinks;
    if (roams) trackers_.want_candidates(now);
    while (const auto news = trackers_.poll_news()) {
      const auto* found = roams ? std::get_if<Candidates>(&*news) : nullptr;
      for (const Contact& host : found ? found->contacts : std::vector<Contact>{}) links_.dial(now, host);
    }
    std::erase_if(victims_, [&](const auto& entry) {
      if (now - entry.second.heard > 2s) links_.close(entry.first);
      return now - entry.second.heard > 2s;
    });
    for (const auto& [link, victim] : victims_) due_.push_back(link);
  }

  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    if (const auto transmit = trackers_.poll_transmit(now, buffer)) return transmit;
    if (due_.empty()) return links_.poll_transmit(now, buffer);
    const LinkId link = due_.back();
    due_.pop_back();
    Writer out{buffer.subspan(kLinkHeaderBytes)};
    out.u16(wire::stamp_of(now));
    wire::Status status{.offer = {.plays = true}};
    if (trick_ == Trick::kSiege) status.orders.push_back({.serial = turn_});
    wire::write(out, status);
    const bool due_now = trick_ == Trick::kDeadlines;
    const SegmentId newest = victims_[link].newest;
    if (trick_ == Trick::kGifts) {
      wire::write(out, wire::Coded{.header = {.id = newest, .size = 500}, .row = Bytes(500)});
    } else if (newest != 0 && trick_ != Trick::kSiege) {
      wire::write(out, wire::RepairOrder{newest, std::uint8_t(due_now ? 8 : 1), due_now ? 0ms : 500ms});
    }
    return links_.seal(link, buffer, out.size());
  }

  void handle_stop(Instant) override {}
  Instant next_wakeup() const override {
    return std::min({next_turn_, links_.next_wakeup(), trackers_.next_wakeup()});
  }
  bool finished() const override { return false; }

  Links links_;
  TrackerClient trackers_;
  Trick trick_;
  std::atomic<int>& answers_;
  Instant next_turn_;
  std::uint8_t turn_ = 0;
  std::map<LinkId, Victim> victims_;
  std::vector<LinkId> due_;
};

class Pests : public testing::Test {
 protected:
  // Pests come eight to a site. `story` has the events, in shares of 30 viewers.
  Mesh& begin(Trick trick, std::string_view story, std::uint64_t luck = 1) {
    const std::string toml = fmt::format(R"(
      audience.class = [{{name = 'early'}}, {{name = 'late', share = 0}},
        {{name = 'pest', share = 0, behavior = 'liar', nat = 'port_restricted', per_address = 8, upload_kbps = [1e5, 1e5], download_kbps = [1e6, 1e6]}}]
      {})",
                                         story);
    const auto launch = [=, this](World& world, HostId host, const Tick& now, const Seed& seed) {
      if (world.hosts[host].behavior != Behavior::kLiar) return launch_mixcast(world, host, now, seed);
      return std::unique_ptr<Process>{std::make_unique<Pest>(world, now.local, seed, trick, answers)};
    };
    return mesh_.emplace(
        MeshSetup{.seed = luck, .duration = 50s, .toml = toml, .own_delays = true, .launcher = launch});
  }
  // After the pests have come, six viewers crash, and ten more join.
  static std::string churn_beside(int pests) {
    return fmt::format(R"(
      event = [{{at_s = 5, action = 'join', share = {}, pick = 'class:pest'}},
               {{at_s = 10, over_s = 4, action = 'crash', share = 0.2, pick = 'class:early'}},
               {{at_s = 10, over_s = 4, action = 'join', share = 0.3333, pick = 'class:late'}}])",
                       pests / 30.0);
  }
  void TearDown() override { EXPECT_GT(answers, 5000) << "The attack did not take place."; }

  std::atomic<int> answers = 0;

 private:
  std::optional<Mesh> mesh_;
};

TEST_F(Pests, AFeignedSiegeOfTheOriginBreaksNoPromise) {
  EXPECT_TRUE(begin(Trick::kSiege, churn_beside(24)).kept_promises());
}

TEST_F(Pests, FalseDeadlinesBreakNoPromise) {
  EXPECT_TRUE(begin(Trick::kDeadlines, churn_beside(3)).kept_promises());
}

TEST_F(Pests, ThreeSitesThatFillTheSeatsBreakNoPromise) {
  EXPECT_TRUE(begin(Trick::kSeats, churn_beside(24)).kept_promises());
}

TEST_F(Pests, TwoDozenSitesThatComeFirstDoNotFillTheOriginsLinks) {
  Mesh& mesh = begin(Trick::kOriginsLinks, R"(
    audience.initial_share = 0
    event = [{at_s = 0, over_s = 4, action = 'join', share = 6.4, pick = 'class:pest'},
             {at_s = 10, over_s = 4, action = 'join', share = 0.5, pick = 'class:late'}])");
  EXPECT_TRUE(mesh.kept_promises());
}

TEST_F(Pests, FalseDeadlinesDoNotSlowTheMesh) {
  const double slowest_ms = begin(Trick::kDeadlines, churn_beside(24)).figure("decode_p99_ms");
  const double in_peace_ms = begin(Trick::kDeadlines, churn_beside(0)).figure("decode_p99_ms");
  EXPECT_LT(slowest_ms, 2 * in_peace_ms);
  known_issue([&] { EXPECT_LT(slowest_ms, 1.1 * in_peace_ms); });
}

TEST_F(Pests, FalseDeadlinesDoubleTheSlowestDecodingOnNoSeed) {
  for (std::uint64_t seed = 2; seed <= 8; ++seed) {
    const double slowest_ms = begin(Trick::kDeadlines, churn_beside(24), seed).figure("decode_p99_ms");
    EXPECT_LT(slowest_ms, 2 * begin(Trick::kDeadlines, churn_beside(0), seed).figure("decode_p99_ms"))
        << seed;
  }
}

TEST_F(Pests, PacketsThatNobodyOrderedDoNotMakeOverTwentyNeighbors) {
  Mesh& mesh = begin(Trick::kGifts, churn_beside(24));
  EXPECT_TRUE(mesh.kept_promises(20 + 24)) << "Only the pests may come on top.";
  EXPECT_EQ(mesh.report().at("promises_held"), mesh.figure("neighbors_max") <= 20);
  known_issue([&] { EXPECT_LE(mesh.figure("neighbors_max"), 20); });
}

TEST_F(Pests, OneThatTellsTheTrackersNothingGetsFewStreams) {
  Mesh& mesh = begin(Trick::kDeadlines, churn_beside(1));
  mesh.run_for(25s);
  const int viewer = mesh.top_uploader();
  const auto [honest, hostile] = std::pair{mesh.stats(viewer).coded_received, answers.load()};
  mesh.run_for(10s);
  const double streams = 1.0 * (answers - hostile) / (mesh.stats(viewer).coded_received - honest);
  EXPECT_LT(streams, 5);
  known_issue([&] { EXPECT_LT(streams, 1.5) << "That is what the ledger allows."; });
}

}  // namespace
}  // namespace mixcast::lab
