#include <gtest/gtest.h>

#include "edge/tracker/tracker.h"
#include "lab/stand_in_crypto.h"
#include "protocol/mesh/origin.h"

namespace mixcast {
namespace {

constexpr EventTime kWall{1'800'000'000s};
const Address kTracker = Address::v4(0x0a000001, 7000);

// Two partners with a ladder of two rungs. The first has published for three seconds.
class LadderSwitchover : public testing::Test {
 protected:
  void SetUp() override {
    for (Origin* origin : {&first_, &second_}) origin->set_ladder(now_, {{"high", 720}, {"low", 360}});
    appoint(first_, {1, std::nullopt});
    for (int frame = 0; frame < 90; ++frame) publish(first_, frame % 30 == 0);
    tell(first_, second_);
  }
  void appoint(Origin& origin, const Appointment& appointment) {
    origin.appoint(now_, appointment);
    Tracker tracker(now_, crypto_, {.channel = key_.channel, .wall_clock = kWall + (now_ - began_)}, {});
    carry(origin, tracker);
    carry(tracker, origin);
    ASSERT_TRUE(origin.ready());
  }
  void carry(Node& from, Node& to) const {
    std::array<std::uint8_t, kMaxDatagram> buffer{};
    while (const auto sent = from.poll_transmit(now_, buffer))
      to.handle_datagram(now_, {kTracker, ByteSpan{buffer}.first(sent->size), now_});
  }
  void publish(Origin& origin, bool keyframe = false) {
    now_ += 33ms;
    // Serials fall behind numbers, since an empty version has no piece of its own.
    if (!keyframe) origin.publish(now_, origin.number({.born = now_, .size = 188}), std::array<Version, 2>{});
    const std::array versions{Version{9400, Bytes(9400, 1), true}, Version{7520, Bytes(7520, 2), true}};
    origin.publish(now_, origin.number({.born = now_, .keyframe = keyframe, .size = 188}), versions);
  }
  void tell(Origin& from, Origin& to) const {
    for (const Bytes& note : from.take_piece_notes()) to.handle_piece_note(now_, note);
  }
  void hand_over(SegmentId skipped) {
    first_.retire(now_);
    tell(first_, second_);
    appoint(second_, {2, first_.last_number() + 1 + skipped});
  }
  OriginConfig config(std::vector<Body>& pushed) const {
    return {.event = {.key = key_, .trackers = {kTracker}, .wall_clock = kWall, .elected = true},
            .uplink = Rate::kbps(20'000),
            .on_signed = [&](const Body& piece) {
              if (piece.rung() == 2) pushed.push_back(piece);
            }};
  }

  const Crypto& crypto_ = lab::stand_in_crypto();
  const EventKey key_ = crypto_.event_key({});
  const Instant began_{1h};
  Instant now_ = began_;
  std::vector<Body> by_first_;
  std::vector<Body> by_second_;
  Origin first_{now_, crypto_, config(by_first_), {1}};
  Origin second_{now_, crypto_, config(by_second_), {2}};
};

TEST_F(LadderSwitchover, AStandbyKnowsTheRungsRates) {
  EXPECT_NEAR(second_.stats().stream_rate.to_kbps(), (9400 + 7520) * 8 / 33.0, 200);
}

TEST_F(LadderSwitchover, TheRetiredOriginPushesOneUnbrokenStream) {
  hand_over(0);
  for (int frame = 0; frame < 10; ++frame) publish(second_);
  tell(second_, first_);

  ASSERT_EQ(by_first_.size(), 100);
  EXPECT_EQ(by_first_.back().header().id - by_first_.front().header().id, 99);
  EXPECT_TRUE(std::ranges::equal(by_first_.back().whole(), by_second_.back().whole()));
}

TEST_F(LadderSwitchover, SerialsGoOnThoughTheAppointmentOvertakesTheLastNote) {
  first_.retire(now_);
  appoint(second_, {2, first_.last_number() + 1});
  tell(first_, second_);
  publish(second_);
  EXPECT_EQ(by_second_.at(0).header().id, by_first_.back().header().id + 1);
}

TEST_F(LadderSwitchover, SerialsJumpIfThePredecessorMayHaveSignedMore) {
  hand_over(5);
  publish(second_);
  EXPECT_GT(by_second_.at(0).header().id, by_first_.back().header().id + 5);
}

TEST_F(LadderSwitchover, APieceThatWasDamagedOnItsWayIsNotPushed) {
  hand_over(0);
  publish(second_);
  for (Bytes& note : second_.take_piece_notes()) {
    note.at(1000) ^= 1;
    for (const std::size_t size : {note.size(), note.size() / 2, PieceNote::kFixedBytes, std::size_t{3}})
      first_.handle_piece_note(now_, ByteView{note}.first(size));
  }
  EXPECT_EQ(by_first_.size(), 90);
}

}  // namespace
}  // namespace mixcast
