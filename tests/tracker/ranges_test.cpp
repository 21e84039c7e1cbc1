#include <gtest/gtest.h>

#include "tests/support/known_issue.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

// It knows term 2 from copies. The export fails where the two shows meet.
TEST(KnownIssue, ALoneOriginThatHasMissed48TermsInADayEntersItsPartnersRange) {
  World world;
  const Host& origin = world.add_origin({.last_term = 2});
  world.run_for(1s);
  const SegmentId range = origin.origin->first_segment().value() / kTermSpan;
  for (Term term = 1; term < 50; ++term) EXPECT_GT(range, number_limit(kEpoch - 25h, term) / kTermSpan);
  known_issue([&] { EXPECT_NE(range, number_limit(kEpoch - 25h, 50) / kTermSpan); });
}

}  // namespace
}  // namespace mixcast::tracker_test
