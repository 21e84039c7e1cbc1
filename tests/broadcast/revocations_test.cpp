#include "edge/revocations.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "tests/support/scratch.h"

namespace mixcast {
namespace {

TEST(Revocations, AServerOfAnotherUserCanReadThemWhateverTheUmask) {
  const testing::Scratch folder;
  const Path file = folder / kRevocationsFile;
  const mode_t usual = ::umask(077);
  const Result<> revoked = revoke_edge(file.parent_path(), "oslo");
  ::umask(usual);

  ASSERT_TRUE(revoked);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(file).permissions() & perms::others_all, perms::others_read);
}

}  // namespace
}  // namespace mixcast
