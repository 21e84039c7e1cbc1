#include "origin/api/orders.h"

#include <gtest/gtest.h>

namespace mixcast::api {
namespace {

using standby::Request;

constexpr Instant kAsked{1h};

void turn(Orders& orders, Duration from, Duration to, Term term) {
  for (; from <= to; from += 10ms) std::ignore = orders.take_request(kAsked + from, term);
}

TEST(ElectionOrders, OneThatTheLoopFindsLateDoesNothing) {
  for (const Duration late : {10ms, 9000ms}) {
    Orders orders;
    orders.ask(kAsked, Request::kForce, 3);
    EXPECT_EQ(orders.take_request(kAsked + late, 3), late < 1s ? Request::kForce : Request::kNone);
  }
}

TEST(ElectionOrders, OnlyALoopThatRanInOneTermThroughoutShowsThatNothingHappened) {
  const auto has_kept_term = [](Duration resumed, Term then) {
    Orders orders;
    turn(orders, -1s, 1s, 3);
    turn(orders, resumed, 8s, then);
    return orders.has_kept_term(3, kAsked, kAsked + 8s);
  };
  EXPECT_TRUE(has_kept_term(1s, 3));
  EXPECT_FALSE(has_kept_term(1s, 4));
  EXPECT_FALSE(has_kept_term(8s, 3));
  EXPECT_FALSE(has_kept_term(9s, 3));
}

}  // namespace
}  // namespace mixcast::api
