#include <gtest/gtest.h>

#include "media/input_format.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

TEST(Format, KeyframesThatAreNoIdrFramesCountOnlyIfNoneHasComeForLong) {
  FormatSniffer sniffer;
  const auto is_open_after = [&](int second, std::uint8_t slice) {
    Bytes picture = frame(1, true);
    std::ranges::copy(Bytes{0, 0, 1, slice}, &picture[30]);
    sniffer.add({.born = EventTime{second * 1s}, .media = join({tables(), picture})});
    return sniffer.format().open_gops;
  };
  for (int second = 0; second <= 24; ++second) EXPECT_FALSE(is_open_after(second, second % 8 == 0 ? 5 : 1));
  for (int second = 25; second < 40; ++second) EXPECT_EQ(is_open_after(second, 1), second > 35);
  EXPECT_FALSE(is_open_after(40, 5));
}

}  // namespace
}  // namespace mixcast::testing
