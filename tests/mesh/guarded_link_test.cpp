#include <gtest/gtest.h>

#include "protocol/mesh/supply/supplier.h"
#include "protocol/mesh/supply/viewer_policy.h"
#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

// A viewer with ample upload, and a receiver that orders every lane from it.
class GuardedLink : public testing::Test {
 protected:
  GuardedLink() {
    store_.hear_pace(Rate::kbps(2500), 33ms);
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
      supplier_.set_feed(lane, {.age = 0ms, .path = {1, 2}});
      orders_.push_back({.lane = lane, .bid = tuning::kPlayingBid, .urgent = true});
    }
  }

  // Returns how many lanes the receiver may then keep here. It has nowhere to take the others.
  int run_for(Duration span, bool overflows) {
    const Neighbor& receiver = host_.neighbor();
    for (const Instant end = now_ + span; now_ < end; now_ += tuning::kStatusPeriod) {
      host_.send_keepalive(now_);
      neighbors_.note_status_heard(now_, receiver, {}, {.plays = true});
      const Rate rate = lane_rate(Rate::kbps(2500), 33ms) * std::popcount(supplier_.lanes_of(receiver));
      neighbors_.guards().note_sent(receiver.id.link, rate.bytes_in(tuning::kStatusPeriod));
      missing_ += overflows ? 1 : 0;
      neighbors_.guards().note_report(now_, receiver.id.link, missing_,
                                      {.overflowed = overflows, .round_trip = 80ms, .queue = 20ms}, false);
      supplier_.tick(now_, Rate::kbps(20'000), ControlLoad::kCalm);
      std::ignore = supplier_.handle_orders(now_, receiver, orders_);
      EXPECT_EQ(supplier_.lanes_of(receiver), kAllLanes);
    }
    wire::Status status;
    supplier_.describe(now_, receiver, status);
    EXPECT_EQ(std::ranges::count(status.grants, wire::Standing::kGranted, &wire::Grant::standing),
              wire::kLanes);
    return static_cast<int>(std::ranges::count(status.grants, false, &wire::Grant::yields));
  }

  Instant now_{1h};
  Neighborhood neighbors_{lab::stand_in_crypto(), {.max_links = 8}, INT_MAX, {}};
  Stranger host_{now_, neighbors_};
  Store store_;
  ViewerPolicy policy_{false};
  Credits credits_{8};
  Supplier supplier_{neighbors_, store_, credits_, policy_};
  wire::Orders orders_;
  std::uint8_t missing_ = 0;
};

TEST_F(GuardedLink, AsksItsLanesToMoveWhileItsPathOverflowsAndServesThemMeanwhile) {
  EXPECT_EQ(run_for(10s, false), wire::kLanes);
  EXPECT_LT(run_for(10s, true), wire::kLanes / 2);
  EXPECT_EQ(run_for(40s, false), wire::kLanes);
}

}  // namespace
}  // namespace mixcast
