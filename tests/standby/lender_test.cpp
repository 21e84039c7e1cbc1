#include "origin/failover/lender.h"

#include <gtest/gtest.h>

namespace mixcast::standby {
namespace {

// A stream of 40 Mbit/s, and a partner that has missed 4 s of it.
TEST(Lender, ABacklogShrinksAtTheCopyRateWhateverTheStreamTakes) {
  constexpr std::size_t kBytes = 50'000;
  const auto segment = [&](SegmentId id) {
    return Segment{.id = id, .size = kBytes, .media = Bytes(kBytes)};
  };
  Shelf shelf{{}, {}};
  SegmentId published = 0;
  while (published < 400) shelf.add_published(segment(++published));

  Lender lender{LinkId{2}};
  Instant now{1h};
  SegmentId copied = 0;
  const auto backlog_after = [&](Duration span) {
    for (const Instant until = now + span; now < until; now += 10ms) {
      shelf.add_published(segment(++published));
      while (const auto output = lender.poll(now, shelf, Rate::kbps(20'000))) {
        const auto* message = std::get_if<LinkMessage>(&*output);
        if (message != nullptr && is_copy(message->bytes)) ++copied;
      }
      lender.handle_holdings(now, Numbers{from_to(0, copied)});
    }
    return static_cast<double>(published - copied);
  };
  EXPECT_NEAR(backlog_after(4s), 200, 10);
  EXPECT_EQ(backlog_after(4s), 0);
}

TEST(Lender, ItHoldsCopiesBackFromANewPartnerForASecondAtMost) {
  Shelf shelf{{}, {}};
  shelf.add_published({.id = 1, .size = 1, .media = Bytes(1)});
  for (const Duration held : {100ms, 5000ms}) {
    Lender lender{LinkId{2}};
    const Instant opened{1h};
    Instant copied = kNever;
    for (Instant now = opened; now < opened + 2s; now += 10ms) {
      while (const auto output = lender.poll(now, shelf, std::nullopt, now < opened + held)) {
        const auto* message = std::get_if<LinkMessage>(&*output);
        if (message != nullptr && is_copy(message->bytes)) copied = now;
      }
    }
    EXPECT_EQ(copied - opened, std::min<Duration>(held, 1s));
  }
}

}  // namespace
}  // namespace mixcast::standby
