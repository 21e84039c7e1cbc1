#include <gtest/gtest.h>

#include "lab/sim/webrtc/association.h"
#include "lab/sim/webrtc/tab_cpu.h"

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

TEST(SimulatedSctp, ALostPacketTakesTwoMessagesOnceTheyWaitForTheWindow) {
  Channel channel{Association::End::kBrowser};
  for (int i = 0; i < 20; ++i) channel.sender.send(channel.now, Bytes(1100));
  ASSERT_EQ(channel.carry(channel.there, channel.receiver, 0), 10);
  channel.now += 100ms;
  channel.carry(channel.back, channel.sender, 0);

  EXPECT_EQ(channel.carry(channel.there, channel.receiver, 1), 8);
}

TEST(SimulatedSctp, ReportsOnlyTheFirstTwentyRunsAndForgetsNoHole) {
  Sack sack;
  for (std::uint32_t number = 2; number <= 200; number += 2) sack.add(number);
  EXPECT_EQ(sack.cumulative, 0);
  EXPECT_EQ(sack.reported().back().last, 40);

  sack.add(3);
  sack.skip_to(1);
  EXPECT_EQ(sack.cumulative, 4);
  EXPECT_FALSE(sack.has(199));
}

// The cost of a second of relaying, in percent of a core.
double relay_for_a_while(TabCpu& cpu, double mbit_in, double mbit_out) {
  Outbox outbox;
  Association{Association::End::kBrowser, outbox, {}}.send(Instant{}, Bytes(1100));
  std::array<std::uint8_t, kMaxDatagram> buffer{};
  const Transmit packet = outbox.take(buffer);
  const std::size_t size = packet.size + packet.omitted;
  const auto is_due = [](int step, double mbit) { return step % static_cast<int>(880 / mbit) == 0; };
  for (int step = 0; step < 1'000'000; ++step) {
    if (step == 900'000) std::ignore = cpu.take_worked();
    if (is_due(step, mbit_in)) cpu.note_received(step * 10us, step % 7, buffer, size);
    if (is_due(step, mbit_out)) cpu.note_sent(step * 10us, buffer, size);
  }
  return to_ms(cpu.take_worked()) / 10;
}

// Chromium took 51% for this.
TEST(TabCpu, CostsWhatARealTabDid) {
  TabCpu cpu{1};
  EXPECT_NEAR(relay_for_a_while(cpu, 3.2, 3.9), 51, 8);
  EXPECT_LT(cpu.free_at(), 10s);
}

TEST(TabCpu, FallsBehindOnceItNeedsMoreThanItsBudget) {
  TabCpu cpu{1};
  EXPECT_GT(relay_for_a_while(cpu, 7, 30), 110);
  EXPECT_GT(cpu.free_at(), 10s);
}

}  // namespace
}  // namespace mixcast::lab::webrtc
