// Without a ticket, rewind has only what is known to have needed none.

#include <gtest/gtest.h>

#include "tests/past/recorded.h"

namespace mixcast::testing {
namespace {

class PaidPast : public ::testing::Test, protected Recorded {
 protected:
  void publish(int from, int to, bool needs_no_ticket) {
    is_free = needs_no_ticket;
    run = run_of(frames_of(show, from, to), ++term, run.empty() ? 0 : run.back().id, Joint::kLoose);
    copy(run);
    source->set_horizon({.published{run.back().id, run.back().born}, .settled = run.back().born});
  }

  Footage show = film({}, 600);
  std::vector<Segment> run;
  Term term = 0;
};

TEST_F(PaidPast, ARunWithoutANoteStaysClosedWhenTheEventGoesOnForFree) {
  publish(0, 300, false);
  EXPECT_EQ(head().event, "");
  const EventTime paid_until = run.back().born;
  publish(300, 600, true);
  EXPECT_GT(head().from, paid_until);
  EXPECT_FALSE(slice_at(2s));
  EXPECT_TRUE(slice_at(16s));
}

TEST_F(PaidPast, WhatWasOfferedStaysWhileANewRunsNoteIsOnItsWay) {
  publish(0, 300, true);
  const past::Head before = head();
  publish(300, 600, false);
  EXPECT_EQ(head().from, before.from);
  EXPECT_LT(head().to, run.front().born);
  EXPECT_FALSE(slice_at(16s));
  ASSERT_TRUE(write_note(folder, NoteKind::kFree, run.front().id));
  EXPECT_EQ(head().from, before.from);
  EXPECT_TRUE(slice_at(16s));
}

}  // namespace
}  // namespace mixcast::testing
