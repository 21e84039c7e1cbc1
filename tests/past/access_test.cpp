#include "edge/past/access.h"

#include <gtest/gtest.h>

namespace mixcast::past {
namespace {

class PastAccess : public ::testing::Test {
 protected:
  PastAccess() { access.set_event({.beacon{{.tickets = secrets.public_keys()}}, .secrets = secrets}); }

  std::string enter(Duration at, Duration ticket_ends) {
    const std::string token =
        ticket::write_ticket(real_crypto(), key, key.channel, {"ada", kStart + ticket_ends});
    return access.admit(Instant{at}, kStart + at, {.query = "ticket=" + token}).location;
  }

  static constexpr EventTime kStart{1'800'000'000s};
  EventKey key = real_crypto().event_key({1});
  ticket::Secrets secrets = ticket::Secrets::of_event(real_crypto(), key, key.channel);
  Access access{key.channel};
};

TEST_F(PastAccess, AFolderLastsLongEnoughForAPageAndEndsWithItsTicket) {
  constexpr Duration kEnd = 25min + 17s;
  for (Duration at{}; at < kEnd; at += 7s) {
    std::string path = enter(at, kEnd);
    ASSERT_TRUE(access.file_in(kStart + std::min<Duration>(at + 1min, kEnd - 1ms), path)) << at / 1s;
    ASSERT_FALSE(access.file_in(kStart + kEnd, path)) << at / 1s;
    path[0] = 'f';
    ASSERT_FALSE(access.file_in(kStart + at, path)) << "its end cannot be put off";
  }
}

TEST_F(PastAccess, RewindNeverTakesThePlaceOfItsHoldersLiveStream) {
  access.door().set_trackers({Address::loopback(1)});
  std::array<std::uint8_t, kMaxDatagram> buffer{};
  for (Duration at{}; at < 1min; at += 1s) {
    EXPECT_EQ(enter(at, 1h).empty(), at == 0s);
    while (const auto sent = access.door().poll_transmit(Instant{at}, buffer)) {
      const auto all = std::get<tracking::SeatClaims>(
          tracking::decode(key.channel, ByteView{buffer}.first(sent->size)).value());
      EXPECT_EQ(all.claims.at(0).step, tracking::SeatClaim::Step::kEnter);
      access.door().handle_answer(Instant{at}, {all.token});
    }
  }
}

}  // namespace
}  // namespace mixcast::past
