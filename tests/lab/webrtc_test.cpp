#include <gtest/gtest.h>

#include "lab/sim/webrtc/association.h"

namespace mixcast::lab::webrtc {
namespace {

// A browser that sends over one data channel, 100 ms there and back.
struct Channel {
  explicit Channel(Association::End far_end) : receiver(far_end, back, {}) {}

  // How many of so many full packets arrive in the first round trip. The first `lost` never do.
  int burst(int count, int lost = 0) {
    for (int i = 0; i < count; ++i) sender.send(now, Bytes(1144));
    const int first = carry(there, receiver, lost);
    for (int trip = 0; trip < 30; ++trip) {
      receiver.tick(now);
      now += 100ms;
      carry(back, sender, 0);
      sender.tick(now);
      carry(there, receiver, 0);
    }
    return first;
  }
  int carry(Outbox& from, Association& to, int lost) const {
    int messages = 0;
    for (std::array<std::uint8_t, kMaxDatagram> buffer; !from.empty();) {
      Reader in{ByteView{buffer}.first(from.take(buffer).size).subspan(3)};
      if (lost-- <= 0) messages += !to.receive(now, in).empty();
    }
    return messages;
  }

  Instant now{1h};
  Outbox there, back;
  Association sender{Association::End::kBrowser, there, {}};
  Association receiver;
};

TEST(SimulatedSctp, TheWindowBeginsAtTenPacketsAndGrowsOnlyWhenFull) {
  Channel channel{Association::End::kBrowser};
  for (int i = 0; i < 5; ++i) channel.burst(5);
  EXPECT_EQ(channel.burst(50), 10);
  EXPECT_GT(channel.burst(50), 15);
  EXPECT_EQ(channel.sender.buffered(), 0);
}

TEST(SimulatedSctp, ALossHalvesItUnlessANativeHostHidesIt) {
  for (const auto& [end, window] :
       {std::pair{Association::End::kBrowser, 5}, {Association::End::kNativeHost, 10}}) {
    Channel channel{end};
    channel.burst(6, 1);
    EXPECT_EQ(channel.burst(50), window);
  }
}

TEST(SimulatedSctp, ALossThatNothingFollowsClosesIt) {
  Channel channel{Association::End::kBrowser};
  channel.burst(1, 1);
  EXPECT_EQ(channel.burst(50), 1);
  EXPECT_EQ(channel.sender.buffered(), 0);
}

}  // namespace
}  // namespace mixcast::lab::webrtc
