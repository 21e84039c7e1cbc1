#include <gtest/gtest.h>

#include "protocol/mesh/supply/origin_policy.h"
#include "protocol/mesh/supply/supplier.h"
#include "protocol/mesh/supply/viewer_policy.h"
#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

constexpr wire::Bid kTaker = tuning::kPlayingBid - 1;

// A supplier with one place in lane 0. The uplink of the sharer who holds it has just filled with a file.
class ChokedReceiver : public testing::TestWithParam<bool> {
 protected:
  ChokedReceiver() {
    store_.hear_pace(Rate::kbps(2500), 33ms);
    supplier_.set_feed(0, {.age = 0ms, .path = {1, 2}});
    tick();
  }

  void tick() { supplier_.tick(now_, Rate::kbps(GetParam() ? 3700 : 800), ControlLoad::kCalm); }

  const Neighbor& meet() {
    const Neighbor& caller = meet_stranger(now_, neighbors_);
    neighbors_.note_status_heard(now_, caller, {}, {.plays = true});
    return caller;
  }

  bool wins(const Neighbor& caller, wire::Bid bid) {
    std::ignore = supplier_.handle_orders(now_, caller, {{.lane = 0, .bid = bid, .urgent = true}});
    const Auction::Place* place = supplier_.auction(0).find(caller, 0);
    return place != nullptr && place->standing == wire::Standing::kGranted;
  }

  // For four seconds its datagrams come steadily, each after 1.2 s in its buffer.
  void choke(Stranger& sharer) {
    Stranger calm{now_, neighbors_};
    sharer.send_keepalive(now_);
    now_ += 1200ms;
    for (const Instant until = now_ + 4s; now_ < until; now_ += tuning::kKeepalive) {
      calm.send_keepalive(now_);
      sharer.send_keepalive(now_, false, 1200ms);
      neighbors_.note_status_heard(now_, sharer.neighbor(), {}, {.plays = true});
      tick();
    }
  }

  Instant now_{1h};
  Neighborhood neighbors_{lab::stand_in_crypto(), {.max_links = 8}, INT_MAX, {}};
  Store store_;
  OriginPolicy as_origin_{neighbors_};
  ViewerPolicy as_viewer_{false};
  Credits credits_{8};
  Supplier supplier_{neighbors_, store_, credits_,
                     GetParam() ? static_cast<Policy&>(as_origin_) : as_viewer_};
};

TEST_P(ChokedReceiver, KeepsItsPlaceAgainstThoseWhoShareNothingButNotAgainstARelay) {
  Stranger host{now_, neighbors_};
  const Neighbor& sharer = host.neighbor();
  neighbors_.note_status_heard(now_, sharer, {}, {.plays = true});
  ASSERT_TRUE(wins(sharer, wire::kHighestBid));
  choke(host);
  const Neighbor& taker = meet();
  const Neighbor& relay = meet();
  ASSERT_TRUE(neighbors_.suspects(sharer, Cadence::kStatus));

  EXPECT_FALSE(wins(taker, kTaker));
  EXPECT_TRUE(wins(relay, tuning::kRelayBid));
}

INSTANTIATE_TEST_SUITE_P(AtTheOrigin, ChokedReceiver, testing::Bool());

}  // namespace
}  // namespace mixcast
