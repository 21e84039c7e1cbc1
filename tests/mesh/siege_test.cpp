#include <gtest/gtest.h>

#include <deque>

#include "lab/stand_in_crypto.h"
#include "protocol/mesh/supply/exchange.h"
#include "protocol/mesh/supply/viewer_policy.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// A server of 2 Mbit/s, with two neighbors that ping it.
class Siege : public ::testing::Test {
 protected:
  enum class Flood { kNone, kPings, kCrowd };

  static constexpr int kFlooder = 0;
  static constexpr int kHonest = 1;
  static constexpr int kHonestPings = 30;

  Siege() {
    for (std::uint8_t i = 0; i < 2; ++i) {
      callers_.emplace_back(lab::stand_in_crypto(), LinkConfig{.max_links = 4}, 4, Seed{i, 1});
      neighbors_.dial(now_, {address_of(i), callers_[i].self()});
    }
    for (int flight = 0; flight < 3; ++flight) exchange_datagrams();
  }

  // How many of the honest one's pings are answered in 3 s, which a silent link outlasts.
  int run(Flood flood) {
    answers_ = 0;
    for (int ms = 0; ms < 100 * kHonestPings; ++ms, now_ += 1ms) {
      if (now_.time_since_epoch() % tuning::kTick == 0ms) server_.tick(now_);
      const_cast<Neighbor*>(neighbors_.find(callers_[kHonest].self()))->served_lanes = served_lanes_;
      if (flood != Flood::kNone) ping(kFlooder);
      if (flood == Flood::kCrowd) server_.note_overhead(now_, 50);  // Answers to a thousand callers a second.
      if (ms % 100 == 0) ping(kHonest);
      exchange_datagrams();
    }
    return answers_;
  }

  // What the server sends in a second in which the flooder repeats an order that it refuses.
  Rate answers_to_orders() {
    const std::uint64_t before = server_.counters().bytes_sent;
    for (int i = 0; i < 20'000; ++i, now_ += 50us) {
      if (now_.time_since_epoch() % tuning::kTick == 0ms) server_.tick(now_);
      send(kFlooder, wire::Status{.orders = {{.serial = static_cast<std::uint8_t>(i)}}});
      exchange_datagrams();
    }
    return Rate::of(static_cast<std::int64_t>(server_.counters().bytes_sent - before), 1s);
  }
  [[nodiscard]] bool may_push_in(Duration span) const { return server_.uplink().may_send(now_ + span); }

  wire::LaneSet served_lanes_ = 0;  // To the honest one.

 private:
  static Address address_of(int caller) { return Address::v4(0x0a000101 + 256 * caller, 7000); }

  void ping(int caller) { send(caller, wire::Probe{.ping = 1}); }
  void send(int caller, const wire::Message& message) {
    Writer out = Neighborhood::begin(now_, buffer_);
    wire::write(out, message);
    to_server(caller, callers_[caller].finish(now_, *callers_[caller].all().at(0), buffer_, out));
  }

  void to_server(int caller, const Transmit& sent) {
    wire::Packet packet;
    std::ignore =
        server_.receive(now_, {address_of(caller), ByteSpan{buffer_}.first(sent.size), now_}, packet);
  }

  void exchange_datagrams() {
    while (const auto sent = server_.poll_transmit(now_, buffer_)) {
      const int to = sent->to == address_of(kHonest) ? kHonest : kFlooder;
      wire::Packet packet;
      if (!callers_[to].receive(now_, {address_of(2), ByteSpan{buffer_}.first(sent->size), now_}, packet))
        continue;
      for (const wire::Message& message : packet.messages)
        answers_ += to == kHonest && std::holds_alternative<wire::ProbeReport>(message);
    }
    for (const int caller : {kFlooder, kHonest}) {
      while (const auto sent = callers_[caller].poll_transmit(now_, buffer_)) to_server(caller, *sent);
    }
  }

  Instant now_{1h};
  Neighborhood neighbors_{lab::stand_in_crypto(), {.max_links = 8}, kViewerSeats, {}};
  Store store_;
  ViewerPolicy policy_{true};
  Exchange server_{
      lab::stand_in_crypto(), neighbors_, store_, policy_, {.known_uplink = Rate::kbps(2000)}, {}};
  std::deque<Neighborhood> callers_;
  std::array<std::uint8_t, kMaxDatagram> buffer_{};
  int answers_ = 0;
};

TEST_F(Siege, OneNeighborsPingsMakeNone) { EXPECT_EQ(run(Flood::kPings), kHonestPings); }

TEST_F(Siege, AServerIgnoresThoseWhomItDoesNotServeOnlyWhileItLasts) {
  EXPECT_EQ(run(Flood::kNone), kHonestPings);
  EXPECT_LT(run(Flood::kCrowd), kHonestPings);
  run(Flood::kNone);
  EXPECT_EQ(run(Flood::kNone), kHonestPings);
}

TEST_F(Siege, ItsReceiversAreStillAnswered) {
  served_lanes_ = 1;
  EXPECT_EQ(run(Flood::kCrowd), kHonestPings);
}

TEST_F(Siege, AFloodOfOrdersDrawsFewAnswersAndLeavesNoDebt) {
  answers_to_orders();
  EXPECT_LT(answers_to_orders(), Rate::kbps(500));
  EXPECT_TRUE(may_push_in(50ms));
}

}  // namespace
}  // namespace mixcast
