#include "cli/give_up.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

TEST(GiveUp, AViewerThatHasSleptAsksAroundFirst) {
  GiveUp give_up(600);
  for (const Duration deserted : {0s, 3600s, 3601s, 0s}) give_up.note({.deserted_for = deserted});

  EXPECT_NO_THROW(give_up.conclude());
}

}  // namespace
}  // namespace mixcast
