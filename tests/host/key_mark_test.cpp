#include "host/key_mark.h"

#include <gmock/gmock.h>

#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

TEST(KeyMark, TellsTheNextRunOfTheSameKeyOnly) {
  const Scratch scratch;
  KeyMark mark{scratch / "key", {1}};
  EXPECT_FALSE(mark.found());
  mark.advance(EventTime{1h});
  mark.advance(EventTime{2h});

  EXPECT_EQ(KeyMark(scratch / "key", {1}).found(), EventTime{2h});
  EXPECT_FALSE(KeyMark(scratch / "key", {2}).found());
}

TEST(KeyMark, WarnsOnceWhereItCannotWrite) {
  KeyMark mark{"/dev/null/key", {}};
  ::testing::internal::CaptureStderr();
  mark.advance(EventTime{1h});
  mark.advance(EventTime{2h});
  EXPECT_EQ(std::ranges::count(::testing::internal::GetCapturedStderr(), '\n'), 1);
}

}  // namespace
}  // namespace mixcast::testing
