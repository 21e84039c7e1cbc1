#include "edge/tracker/ticket_desk.h"

#include <gtest/gtest.h>

#include "protocol/ticket/jwt.h"

namespace mixcast::tracking {
namespace {

TEST(TicketDesk, ARelaysGuestGetsAPassNoNewerThanTheRelaysOwn) {
  constexpr EventTime kNow{1'800'000'000s};
  const Crypto& crypto = real_crypto();
  const EventKey key = crypto.event_key({1});
  const auto secrets = ticket::Secrets::of_event(crypto, key, key.channel);
  TicketDesk desk{crypto, key.channel, {2}, 10};
  desk.set_secrets(secrets);
  Request request{.wants_pass = true};
  const std::string text = ticket::write_ticket(crypto, key, key.channel, {"ada", kNow + 1h});
  request.ticket =
      ticket::seal(crypto, {3}, secrets.public_keys().envelopes, request.cookie.mac, bytes_of(text));

  Reply reply;
  const TicketDesk::Event event{secrets.public_keys(), kNow, kNow, kNow - 10min};
  ASSERT_EQ(desk.admit(Instant{1h}, event, Address::v4(1, 1), request, reply), Refusal::kNone);
  EXPECT_EQ(ticket::read_pass(reply.pass.value()).issued, kNow - 10min);
  EXPECT_EQ(ticket::read_pass(reply.pass.value()).expires, kNow + 1h);
}

}  // namespace
}  // namespace mixcast::tracking
