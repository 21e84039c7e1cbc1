// What a server believes of the values in etcd. tests/product/event_ledger_test.mjs tries a real one.

#include "tests/standby/show.h"

namespace mixcast::standby {
namespace {

TEST(Trust, OnlyAValueThatAPartnerHasWrittenHasItsTag) {
  const Key key = partner_key(lab::failover::event_key(), "record");
  const std::string text = to_text({.term = 3, .event = 2});
  const std::string value = with_tag(key, text);
  EXPECT_EQ(without_tag(key, value), text);
  EXPECT_EQ(parse_record(value)->event, 2);

  EXPECT_FALSE(without_tag(key, text));
  EXPECT_FALSE(without_tag(partner_key(lab::failover::event_key(), "events"), value));
  for (std::size_t at = 0; at < value.size(); ++at) {
    std::string changed = value;
    changed[at] ^= 1;
    EXPECT_FALSE(without_tag(key, changed)) << at;
    EXPECT_FALSE(without_tag(key, value.substr(0, at))) << at;
  }
}

}  // namespace
}  // namespace mixcast::standby
