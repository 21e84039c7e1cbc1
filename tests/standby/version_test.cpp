#include <gmock/gmock.h>

#include "origin/failover/member.h"

namespace mixcast::standby {
namespace {

using ::testing::HasSubstr;

TEST(PartnerVersion, AServerNamesAPartnerThatRunsAnotherAndIgnoresAForgery) {
  const Address partner = Address::v4(0x1e000002, 7700);
  const EventKey event = real_crypto().event_key({});
  const Instant now{1h};
  Member member{now, {.key = event, .partners = {partner}}, MemberId{1}};
  const auto hear = [&](std::uint8_t version, const char* purpose) {
    Bytes datagram{kHeartbeatType, version};
    std::ranges::copy(real_crypto().mac(partner_key(event, purpose), datagram), std::back_inserter(datagram));
    member.handle_datagram(now, {partner, datagram, now});
    return member.status(now).no_failover.value();
  };
  EXPECT_THAT(hear(3, "a stranger's"), Not(HasSubstr("version")));
  EXPECT_THAT(hear(3, "heartbeats"), HasSubstr("runs an older version"));
  EXPECT_THAT(hear(kPartnerVersion + 1, "heartbeats"), HasSubstr("runs a newer version"));
  EXPECT_EQ(member.status(now).partners.at(0).state, "another version");
  EXPECT_EQ(member.status(now + 1s).partners.at(0).state, "gone");
}

}  // namespace
}  // namespace mixcast::standby
