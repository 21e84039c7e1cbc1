#include "origin/ingest/udp_spares.h"

#include <gtest/gtest.h>

namespace mixcast::ingest {
namespace {

TEST(UdpSpares, OnlyASenderBesideThePublishersEndIsASpare) {
  const Address spare = Address::parse("127.0.0.1:5001").value();
  const Address restarted = Address::parse("127.0.0.1:5002").value();
  const Instant start = host_now();
  UdpSpares spares;
  spares.note_beside(spare, start);

  EXPECT_TRUE(spares.ran_until(spare, start + 100ms));
  EXPECT_FALSE(spares.ran_until(restarted, start + 100ms));
  EXPECT_FALSE(spares.ran_until(spare, start + 10s));
}

}  // namespace
}  // namespace mixcast::ingest
