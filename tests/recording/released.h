#pragma once

#include <gmock/gmock.h>

#include "platform/os/child.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {

inline Path released_archives() { return Path{MIXCAST_SOURCE_DIR} / "tests/recording/released_archives"; }

// Unpacks the folders that a commit wrote, as scratch/COMMIT/NAME.
inline void unpack_released(const std::string& commit, const Scratch& scratch) {
  const Path own = released_archives() / (commit + ".tar.gz");
  const Path packed = std::filesystem::exists(own) ? own : released_archives() / "folders.tar.gz";
  ASSERT_TRUE(Child::start({{"tar", "-xzf", packed, "-C", scratch / "", commit}}).value().wait().ok());
}

}  // namespace mixcast::testing
