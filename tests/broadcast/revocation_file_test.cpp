#include "origin/api/revocation_file.h"

#include <gtest/gtest.h>

#include "tests/support/scratch.h"

namespace mixcast::api {
namespace {

TEST(RevocationFile, ALineThatAServerWroteJustBeforeItDiedUndoesNoLift) {
  const testing::Scratch data;
  Settings own;
  own.set_revoked("oslo", true, EventTime{400'000h});
  Settings partners = own;
  RevocationFile{data / kSettingsFolder, std::vector<std::string>{}}.write(own.revoked_edges);
  partners.set_revoked("oslo", false, EventTime{});
  RevocationFile restarted{data / kSettingsFolder, std::vector<std::string>{}};
  ASSERT_TRUE(restarted.read_into(own));
  EXPECT_TRUE(merge(own, partners).revoked_edges.empty());
}

}  // namespace
}  // namespace mixcast::api
