#include "origin/archive/key_mark.h"

#include <gmock/gmock.h>

#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

TEST(KeyMark, TellsTheNextRunOfTheSameKeyOnly) {
  const Scratch scratch;
  KeyMark mark{scratch / "key", {1}};
  EXPECT_FALSE(mark.found().time);
  mark.advance({.time = EventTime{1h}});
  mark.advance({.time = EventTime{2h}});

  EXPECT_EQ(KeyMark(scratch / "key", {1}).found().time, EventTime{2h});
  EXPECT_FALSE(KeyMark(scratch / "key", {2}).found().time);
}

TEST(KeyMark, KeepsTheNumberAndTheTermAndNeverFalls) {
  const Scratch scratch;
  KeyMark(scratch / "key", {1}).advance({700, 3, EventTime{2h}});
  KeyMark(scratch / "key", {1}).advance({800, 0, EventTime{1h}});

  const HighWater found = KeyMark(scratch / "key", {1}).found();
  EXPECT_EQ(found.number, 800);
  EXPECT_EQ(found.term, 3);
  EXPECT_EQ(found.time, EventTime{2h});
}

TEST(KeyMark, KeepsTheRunningEventBesideTheRest) {
  const Scratch scratch;
  KeyMark(scratch / "key", {1}).declare_new();
  KeyMark mark{scratch / "key", {1}};
  KeyMark::note_running(scratch / "key", {1}, 4);
  EXPECT_TRUE(KeyMark(scratch / "key", {1}).key_is_new());
  mark.advance({700, 3, EventTime{2h}});
  EXPECT_EQ(KeyMark(scratch / "key", {1}).running(), 4);
  EXPECT_EQ(KeyMark(scratch / "key", {1}).found().number, 700);
  EXPECT_EQ(KeyMark(scratch / "key", {2}).running(), 0);
}

TEST(KeyMark, WarnsOnceWhereItCannotWrite) {
  KeyMark mark{"/dev/null/key", {}};
  ::testing::internal::CaptureStderr();
  mark.advance({.time = EventTime{1h}});
  mark.advance({.time = EventTime{2h}});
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
  EXPECT_FALSE(mark.found().time);
  mark.advance({.time = EventTime{1h}});
  EXPECT_FALSE(KeyMark(scratch / "key", {1}).key_is_new());
  EXPECT_EQ(KeyMark(scratch / "key", {1}).found().time, EventTime{1h});
}

}  // namespace
}  // namespace mixcast::testing
