#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "mesh/supply/exchange.h"

namespace mixcast {
namespace {

constexpr Instant kNow{1h};

// The packets of repair that a host offers, and that it takes on, when a live packet has been waiting so
// long.
std::pair<int, int> repairs_at(HostKind kind, Duration waiting) {
  const EventKey key = lab::stand_in_crypto().event_key({});
  const Channel channel{lab::stand_in_crypto(), key.channel, true};
  Exchange host{channel, {.max_links = 8, .kind = kind, .known_uplink = Rate::kbps(10'000)}, {}};
  const wire::SegmentHeader header{.id = 10, .size = 9000};
  host.store.add(kNow, channel, header, kNow)->set_body(Body::sign(channel, key, header, {}, {}));
  host.tick(kNow);
  host.pusher.queue().add({.queued = kNow - waiting, .segment = 10, .lane = 0});

  Neighbor asker;
  wire::Offer offer;
  host.pusher.describe(kNow, asker, offer);
  host.pusher.handle_repair(kNow, asker, {.segment = 10, .count = 3});
  int taken = 0;
  while (const auto push = host.pusher.queue().take(kNow)) taken += push->lane ? 0 : 1;
  return {offer.repair_room, taken};
}

// An origin that served them kept its lanes late, and so kept everyone asking for more.
TEST(Pusher, AHostThatIsBehindTakesNoRepairs) {
  EXPECT_EQ(repairs_at(HostKind::kOrigin, 10ms).second, 3);
  EXPECT_EQ(repairs_at(HostKind::kOrigin, 100ms), std::pair(0, 0));
  // One keyframe puts a home's uplink that far behind.
  EXPECT_EQ(repairs_at(HostKind::kViewer, 100ms).second, 3);
  EXPECT_EQ(repairs_at(HostKind::kViewer, 250ms), std::pair(0, 0));
}

TEST(Pusher, RepairsFromUndecodedRowsOnlyWhatIsSureToBeNew) {
  const Channel channel{lab::stand_in_crypto(), {}, true};
  Exchange host{channel, {.max_links = 8, .known_uplink = Rate::kbps(10'000)}, {}};
  const wire::SegmentHeader header{.id = 10, .size = 40'000};
  HeldSegment& segment = *host.store.add(kNow, channel, header, kNow);
  host.tick(kNow);
  const Bytes row(channel.stored_shape(header).row_bytes(), 1);
  const auto pushes_after = [&](wire::Lane lane) {
    segment.add({.header = header, .lane = lane, .row = row}, {});
    host.pusher.release(kNow, segment);
    return host.pusher.queue().size(SendClass::kRepair);
  };

  Neighbor asker;
  host.pusher.handle_repair(kNow, asker, {.segment = 10, .count = 2, .lanes = 1 << 3, .held = 1});
  EXPECT_EQ(pushes_after(0), 0);
  EXPECT_EQ(pushes_after(3), 0);
  EXPECT_EQ(pushes_after(3), 1);
  EXPECT_EQ(pushes_after(3), 2);
  EXPECT_EQ(pushes_after(3), 2);
}

}  // namespace
}  // namespace mixcast
