// The gateway and the tracker of `broadcast` under one budget, in virtual time.

#include <gtest/gtest.h>

#include "edge/tracker/tracker.h"
#include "protocol/tracking/announcer/announcer.h"
#include "protocol/tracking/client/tracker_client.h"
#include "protocol/webrtc/gateway.h"
#include "tests/rtc/caller.h"
#include "tests/support/known_issue.h"

namespace mixcast::rtc {
namespace {

constexpr Rate kUplink = Rate::kbps(10'000);
constexpr int kSites = 16;
const Address kServer = Address::v4(0x0b000001, 7700);

class Besieged : public testing::Test {
 protected:
  Besieged() {
    const Address address = Address::v4(0x0b000002, 7700);
    Announcer origin{now,
                     real_crypto(),
                     {.key = key, .trackers{kServer}, .wall_clock = kWall, .key_is_new = true},
                     PeerId{1},
                     {}};
    for (const Instant end = now + 1s; now < end; now += 10ms) {
      origin.handle_wakeup(now);
      while (const auto sent = origin.poll_transmit(now, buffer))
        tracker.handle_datagram(now, {address, ByteSpan{buffer}.first(sent->size), now});
      while (const auto sent = tracker.poll_transmit(now, buffer))
        origin.handle_datagram(now, {kServer, ByteSpan{buffer}.first(sent->size), now});
    }
    gateway.set_budget(budget);
  }

  // Whether it gets in. As in the siege, it gives up after 300 ms without an answer.
  bool join(const Address& from) {
    heard = now;
    Caller& fan = callers.emplace(from, from).first->second;
    const auto write = [&](const Bytes& packet) {
      SSL_write(fan.ssl.get(), packet.data(), static_cast<int>(packet.size()));
    };
    std::optional<TrackerClient> client;
    for (; now < heard + 300ms && !tracker.counts_in(now, fan.as_browser()); step()) {
      if (!client && SSL_is_init_finished(fan.ssl.get()) != 0) {
        write(init_packet(1));
        client.emplace(now, real_crypto(), key.channel, std::vector{kServer}, PeerId{callers.size()}, Seed{});
        client->set_reaches_browsers(true);
      }
      for (Bytes& message : std::exchange(fan.messages, {}))
        client->handle_datagram(now, {kServer, message, now});
      while (const auto sent = client ? client->poll_transmit(now, buffer) : std::nullopt)
        write(data_packet(fan.tsn++, ByteView{buffer}.first(sent->size)));
      if (Bytes out = fan.take_output(); !out.empty()) inject(from, out);
    }
    callers.erase(from);
    return now < heard + 300ms;
  }

  void inject(const Address& from, Bytes datagram) {
    gateway.handle_datagram(now, {from, datagram, now});
    deliver();
  }
  void deliver() {
    while (const auto sent = gateway.poll_transmit(now, buffer)) {
      if (!callers.contains(sent->to)) continue;
      callers.at(sent->to).receive(ByteView{buffer}.first(sent->size));
      heard = now;
    }
  }
  void step() {
    now += 1ms;
    if (attack) attack();
    if (now >= gateway.next_wakeup()) gateway.handle_wakeup(now);
    deliver();
  }

  static constexpr EventTime kWall{1'800'000'000s};
  Instant now{1h};
  Instant heard;
  const EventKey key = real_crypto().event_key(Seed{7});
  std::shared_ptr<AnswerBudget> budget = std::make_shared<AnswerBudget>(kUplink);
  Tracker tracker{now, real_crypto(), {.channel = key.channel, .wall_clock = kWall, .budget = budget}, {}};
  Gateway gateway{tracker, real_crypto(), 100'000, {}, std::bind_front(&Tracker::counts_in, &tracker)};
  std::map<Address, Caller> callers;
  std::function<void()> attack;
  std::array<std::uint8_t, kMaxDatagram> buffer;
};

// The strangers' checks draw as much as those of 16,000 channels. That leaves the fans' site a seventeenth.
TEST_F(Besieged, SixteenSitesThatHoldChannelsDoNotHoldUpTheFansBehindOneAddress) {
  std::vector<Address> held;
  for (int n = 0; n < 40 * kSites; ++n)
    ASSERT_TRUE(join(held.emplace_back(Address::v4(0x0c000001 + n % kSites, 1000 + n))));
  const auto fans_in_15_s = [&](std::uint32_t carrier) {
    int fans = 0;
    const Instant end = now + 15s;
    for (std::uint16_t port = 1; fans < 300 && now < end; ++port) fans += join(Address::v4(carrier, port));
    return fans;
  };
  ASSERT_EQ(fans_in_15_s(0x0d000001), 300);

  const Bytes check{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
  std::size_t turn = 0;
  attack = [&] {
    for (int n = 0; n < 3; ++n) inject(held[++turn % held.size()], check);
  };
  const int fans = fans_in_15_s(0x0d000002);
  EXPECT_GE(fans, 130) << "About ten a second get in.";
  known_issue([&] { EXPECT_EQ(fans, 300); });
}

}  // namespace
}  // namespace mixcast::rtc
