#include <gmock/gmock.h>

#include "origin/archive/key_file.h"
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

TEST(TicketCommand, TakesOnlyDecimalNumbers) {
  const Scratch scratch;
  ASSERT_TRUE(create_key_file(scratch / "key"));
  EXPECT_EQ(Program({"ticket", "--key", scratch / "key", "--valid-hours", "0.5"}).wait(), 0);
  EXPECT_EQ(Program({"ticket", "--key", scratch / "key", "--valid-hours", "nan"}).wait(), 2);
  Program padded{{"ticket", "--key", scratch / "key", "--count", "010"}};
  EXPECT_EQ(padded.wait(), 0);
  EXPECT_EQ(std::ranges::count(padded.text(), '\n'), 10);
}

}  // namespace
}  // namespace mixcast::testing
