#pragma once

#include <gmock/gmock.h>

#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {

inline Duration time_to_ready(World& world, const Host& origin) {
  return world.run_until([&] { return origin.origin->first_segment().has_value(); }, 30s);
}

// An event that has run for a minute, whose origin has just been killed.
class Restart : public testing::Test {
 protected:
  void run_event(int viewers = 0) {
    Host& origin = world.start_event();
    audience = world.add_audience(viewers);
    world.run_for(60s);
    last_birth = world.event_time(origin);
    world.kill(origin);
  }
  // How far the new run's clock is ahead of where the old one's would be.
  Duration jump_of(const OriginOptions& options) {
    origin = &world.add_origin(options);
    waited = time_to_ready(world, *origin);
    EXPECT_GT(origin->origin->first_segment(), last_birth.time_since_epoch() / 1ms);
    return world.event_time(*origin) - (last_birth + waited);
  }
  void expect_waiting(const OriginOptions& options, const std::string& reason) {
    origin = &world.add_origin(options);
    world.run_for(20s);
    EXPECT_FALSE(origin->origin->first_segment());
    EXPECT_THAT(origin->warnings, testing::Contains(testing::HasSubstr(reason)));
  }
  // That viewer has verified the newest segment of a run that has lasted until `last_birth`.
  SegmentId give_receipt(const Host& viewer) {
    Receipt receipt{viewer.viewer->beacon()->first_segment + 1800, last_birth};
    receipt.signature = sign_receipt(real_crypto(), world.key(), receipt);
    viewer.viewer->keep_receipt(receipt);
    return receipt.number;
  }

  World world;
  std::vector<Host*> audience;
  EventTime last_birth;
  Host* origin = nullptr;
  Duration waited{};
};

}  // namespace mixcast::tracker_test
