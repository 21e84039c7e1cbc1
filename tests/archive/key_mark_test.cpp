#include "archive/key_mark.h"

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

TEST(KeyMark, SaysThatAKeyIsNewUntilItIsUsedAndNeverOfACopy) {
  const Scratch scratch;
  EXPECT_FALSE(KeyMark(scratch / "key", {1}).key_is_new());
  KeyMark(scratch / "key", {1}).declare_new();
  std::filesystem::copy(scratch / "key.used", scratch / "copy.used");
  EXPECT_FALSE(KeyMark(scratch / "copy", {1}).key_is_new());

  KeyMark mark{scratch / "key", {1}};
  EXPECT_TRUE(mark.key_is_new());
  EXPECT_FALSE(mark.found());
  mark.advance(EventTime{1h});
  EXPECT_FALSE(KeyMark(scratch / "key", {1}).key_is_new());
  EXPECT_EQ(KeyMark(scratch / "key", {1}).found(), EventTime{1h});
}

}  // namespace
}  // namespace mixcast::testing
