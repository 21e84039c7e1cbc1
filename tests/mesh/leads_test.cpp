#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "protocol/mesh/supply/exchange.h"
#include "protocol/mesh/supply/viewer_policy.h"

namespace mixcast {
namespace {

constexpr Instant kNow{1h};

// A host that answers wishes, and two neighbors: one that asks, and one that offers lane 0.
class Leads : public testing::Test {
 protected:
  Leads() {
    link(asker_, asker_at_);
    link(offerer_, Address::v4(0x0a000102, 7000));
    wire::Offer offer{.room = 1};
    offer.lanes[0] = {.age = 10ms, .price = 0};
    neighbors_.note_status_heard(kNow, *neighbors_.find(offerer_.self()), {}, offer);
  }

  bool names_the_offerer() {
    Writer out = Neighborhood::begin(kNow, buffer_);
    wire::write(out, wire::Wish{0, tuning::kPlayingBid, false});
    const Transmit sent = asker_.finish(kNow, *asker_.all().at(0), buffer_, out);
    wire::Packet packet;
    const Neighbor* from =
        exchange_.receive(kNow, {asker_at_, ByteSpan{buffer_}.first(sent.size), kNow}, packet);
    return from != nullptr && !neighbors_.take_notes(*from).empty();
  }

  void link(Neighborhood& other, const Address& there) {
    const auto carry = [&](Neighborhood& from, const Address& at, Neighborhood& to) {
      while (const auto sent = from.poll_transmit(kNow, buffer_)) {
        wire::Packet packet;
        std::ignore = to.receive(kNow, {at, ByteSpan{buffer_}.first(sent->size), kNow}, packet);
      }
    };
    other.dial(kNow, {here_, neighbors_.self()});
    neighbors_.dial(kNow, {there, other.self()});
    for (int flight = 0; flight < 4; ++flight) {
      carry(neighbors_, here_, other);
      carry(other, there, neighbors_);
    }
  }

  Address here_ = Address::v4(0x0a000001, 7000);
  Address asker_at_ = Address::v4(0x0a000101, 7000);
  std::array<std::uint8_t, kMaxDatagram> buffer_{};
  Neighborhood neighbors_{lab::stand_in_crypto(), {.max_links = 8}, kViewerSeats, {}};
  Neighborhood asker_{lab::stand_in_crypto(), {.max_links = 4}, 4, {1}};
  Neighborhood offerer_{lab::stand_in_crypto(), {.max_links = 4}, 4, {2}};
  Store store_;
  ViewerPolicy policy_{false};
  Exchange exchange_{lab::stand_in_crypto(), neighbors_, store_, policy_, {}, {}};
};

TEST_F(Leads, NameAViewer) { EXPECT_TRUE(names_the_offerer()); }

TEST_F(Leads, NameNoEdgeEvenOnceItIsOursNoMore) {
  neighbors_.set_backup_edge(offerer_.self());
  EXPECT_FALSE(names_the_offerer());

  neighbors_.set_backup_edge(PeerId{7});
  EXPECT_FALSE(names_the_offerer());
}

}  // namespace
}  // namespace mixcast
