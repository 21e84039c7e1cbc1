// What a neighbor can make us keep.
#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "protocol/mesh/neighbors/neighborhood.h"
#include "protocol/mesh/supply/push_queue.h"
#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

constexpr Instant kNow{1h};

TEST(Bounds, BacklogTakesHalfOfThePushQueueAndLivePacketsTheRest) {
  PushQueue queue{100};
  for (const SendClass send_class : {SendClass::kBacklog, SendClass::kLive}) {
    for (int i = 0; i < 1'000; ++i) queue.add({.queued = kNow, .segment = i, .send_class = send_class});
  }
  std::array<int, 2> taken{};
  while (const auto push = queue.take(kNow)) ++taken[push->send_class == SendClass::kBacklog ? 1 : 0];
  EXPECT_EQ(taken, (std::array{50, 50}));
}

TEST(Bounds, OnlyTheLatestPushesAreRememberedForReplacement) {
  PushQueue queue{80};
  for (std::uint16_t counter = 0; counter < 200; ++counter) queue.note_sent({.segment = counter}, counter);
  const std::vector<Push> lost = queue.take_lost({}, {.first = 0, .count = 200});
  EXPECT_EQ(lost.size(), 10);
  for (const Push& push : lost) EXPECT_GE(push.segment, 190);
}

// Or a newcomer would inherit what other parts remember of an old neighbor, such as a place that is gone.
TEST(Bounds, ANeighborsIdDoesNotComeRoundAgain) {
  Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 1}, kViewerSeats, {}};
  const NeighborId first = meet_stranger(kNow, neighbors).id;
  for (int i = 1; i <= UINT16_MAX + 1; ++i) {
    neighbors.close(*neighbors.all().front());
    ASSERT_FALSE(meet_stranger(kNow + i * 1s, neighbors).id == first) << i;
  }
}

TEST(Bounds, NotesForOneNeighborFitInADatagramThatParses) {
  for (const wire::Message& note : {wire::Message{wire::Missing{}}, wire::Message{wire::Lead{}}}) {
    Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 4}, 4, {}};
    Neighbor neighbor;
    std::size_t accepted = 0;
    for (int i = 0; i < 1'000; ++i) accepted += neighbors.post(neighbor, note);

    std::array<std::uint8_t, kMaxDatagram> buffer;
    Writer out = Neighborhood::begin(kNow, buffer);
    wire::write(out, wire::Status{});
    const Bytes notes = neighbors.take_notes(neighbor);
    out.bytes(notes);
    wire::Packet packet;
    EXPECT_TRUE(wire::parse(out.written(), packet));
    EXPECT_GT(accepted, 0);
    EXPECT_EQ(packet.messages.size(), accepted + 1);
    EXPECT_LT(notes.size(), kMaxDatagram / 2);
  }
}

TEST(Bounds, NotesThatDoNotFitGoWithTheNextDatagram) {
  Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 4}, 4, {}};
  const Neighbor neighbor;
  neighbors.post(neighbor, wire::Lead{});
  const std::size_t each = neighbors.take_notes(neighbor).size();
  for (int i = 0; i < 3; ++i) neighbors.post(neighbor, wire::Lead{});

  EXPECT_EQ(neighbors.take_notes(neighbor, 3 * each - 1).size(), 2 * each);
  EXPECT_EQ(neighbors.take_notes(neighbor).size(), each);
}

TEST(Avoiding, SparesTheOrigin) {
  const Contact origin{*Address::parse("10.0.0.1:7700"), PeerId{1}};
  const auto dials = [&](PeerId spared) {
    Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 4}, 4, {}};
    neighbors.never_avoid(spared);
    neighbors.avoid(kNow, origin.id, 30s);
    neighbors.dial(kNow, origin);
    std::array<std::uint8_t, kMaxDatagram> buffer;
    return neighbors.poll_transmit(kNow, buffer).has_value();
  };
  EXPECT_FALSE(dials(PeerId{2}));
  EXPECT_TRUE(dials(origin.id));
}

}  // namespace
}  // namespace mixcast
