#include "host/event_link.h"

#include <gmock/gmock.h>

namespace mixcast {
namespace {

const std::string kChannel(64, 'a');

TEST(EventLink, SurvivesWhatMailAndChatPutAroundIt) {
  const std::string link = "mixcast://[::1]:7700/" + std::string(64, 'a');
  for (const std::string& pasted : {link + ".", link + "/", " <" + link + ">\n", "(" + link + "),"})
    EXPECT_EQ(EventLink::parse(pasted).value().to_string(), link);
}

TEST(EventLink, NamesEveryTrackerAndReadsBackTheSame) {
  const std::string text = "mixcast://localhost:7700,[2001:db8::1]:7701/" + kChannel;
  const auto link = EventLink::parse(text);
  ASSERT_TRUE(link);
  EXPECT_EQ(link->to_string(), text);
  EXPECT_THAT(*link->resolve_trackers(),
              testing::ElementsAre(*Address::parse("127.0.0.1:7700"), *Address::parse("[2001:db8::1]:7701")));
}

TEST(EventLink, RefusesWhatWasMangledOnTheWay) {
  for (const std::string& text :
       {"mixcast://a:1/" + kChannel.substr(1), "http://a:1/" + kChannel, "mixcast://a/" + kChannel,
        "mixcast://a:1,/" + kChannel, "mixcast:///" + kChannel, "mixcast://a:70000/" + kChannel,
        std::string{"mix"}}) {
    EXPECT_FALSE(EventLink::parse(text)) << text;
  }
}

}  // namespace
}  // namespace mixcast
