#include <gmock/gmock.h>

#include "archive/key_file.h"
#include "tests/system/program.h"

namespace mixcast::testing {
namespace {

// In Latin-1, Müller and Möller would both be written with one replacement character.
TEST(TicketCommand, RefusesASubjectThatIsNotUtf8) {
  const Scratch scratch;
  ASSERT_TRUE(create_key_file(scratch / "key"));
  EXPECT_EQ(Program({"ticket", "--key", scratch / "key", "--subject", "Müller"}).wait(), 0);
  EXPECT_EQ(Program({"ticket", "--key", scratch / "key", "--subject", "M\xfcller"}).wait(), 1);
}

}  // namespace
}  // namespace mixcast::testing
