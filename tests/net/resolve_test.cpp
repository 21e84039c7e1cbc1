#include "platform/net/resolve.h"

#include <gmock/gmock.h>

#include <thread>

namespace mixcast {
namespace {

Result<Address> look_up(const std::string& name) {
  if (name == "silent") std::this_thread::sleep_for(1h);
  if (name == "slow") std::this_thread::sleep_for(50ms);
  return name == "slow" ? Address::loopback(1) : Address::parse(name);
}

TEST(Resolve, ANameThatGetsNoAnswerHoldsUpNoOther) {
  EXPECT_THAT(resolve_all({"silent", "127.0.0.1:2"}, 10ms, look_up).value(),
              testing::ElementsAre(Address::loopback(2)));
}

TEST(Resolve, ItWaitsForTheOnlyNameThatIsGood) {
  EXPECT_THAT(resolve_all({"bad", "slow"}, 1ms, look_up).value(), testing::ElementsAre(Address::loopback(1)));
  EXPECT_FALSE(resolve_all({"bad"}, 1ms, look_up));
}

}  // namespace
}  // namespace mixcast
