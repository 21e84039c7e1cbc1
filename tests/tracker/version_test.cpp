#include "protocol/tracking/version.h"

#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

using namespace tracking;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr std::size_t kVersionAt = 1;
constexpr std::size_t kTokenAt = 6;
constexpr std::size_t kShortest = 10;

Bytes as_version(int version, const World& world, const Message& message) {
  Bytes bytes(kMaxDatagram);
  bytes.resize(encode(world.key().channel, message, bytes));
  bytes[kVersionAt] = version;
  return bytes;
}

// In place of tracker 0. `forged`: it has not seen the questions, and guesses their tokens.
void answer_as(int version, World& world, bool forged = false) {
  world.kill(world.tracker(0));
  world.wiretap = [=, &world](const Packet& packet) {
    if (packet.to != world.tracker(0).contact.address || (version == 1 && packet.bytes[kVersionAt] != 1))
      return;
    Bytes answer = as_version(version, world, Status{});
    if (!forged) std::copy_n(&packet.bytes[kTokenAt], 4, &answer[kTokenAt]);
    world.inject({packet.to, packet.from, answer});
  };
}

TEST(Version, ViewersAndOriginsAreToldWhoMustUpgrade) {
  for (const auto& [version, advice] :
       {std::pair{1, "its organizer must upgrade"}, {200, "upgrade this one"}}) {
    World world(1);
    answer_as(version, world);
    const Host& viewer = world.add_viewer();
    const Host& origin = world.add_origin();
    world.run_for(2s);
    EXPECT_THAT(viewer.retries.at(0).reason, HasSubstr(advice));
    EXPECT_THAT(origin.warnings, Contains(HasSubstr(advice)));
  }
}

// It drops whatever is not of its version, and has no words for another.
TEST(Version, AViewerOfVersion1GetsAnAnswerThatItCanRead) {
  World world(1);
  Host& old = world.add_host();
  world.inject({old.contact.address, world.tracker(0).contact.address, as_version(1, world, Request{})});
  world.run_for(1s);
  ASSERT_EQ(old.inbox.size(), 1);
  known_issue([&] { EXPECT_EQ(old.inbox[0].bytes[kVersionAt], 1); });
}

TEST(Version, AForgerWithoutTheTokenIsNotBelieved) {
  World world(1);
  answer_as(200, world, true);
  const Host& viewer = world.add_viewer();
  world.run_for(2s);
  EXPECT_THAT(viewer.retries.at(0).reason, Not(HasSubstr("version")));
}

TEST(Version, AViewerThatWasToldJoinsOnceTheTrackerIsOfItsVersion) {
  World world(1);
  answer_as(200, world);
  const Host& viewer = world.add_viewer();
  world.run_for(2s);
  world.wiretap = nullptr;
  world.restart_tracker(0);
  world.start_event();
  world.run_for(3s);
  EXPECT_FALSE(viewer.batches.empty());
  EXPECT_FALSE(viewer.viewer->version_mismatch());
}

TEST(Version, ATrackerAnswersOnlyQuestionsAndWithNoMoreThanItGot) {
  World world(1);
  Host& stranger = world.add_host();
  const auto answers_to = [&](Bytes bytes, std::size_t size) {
    bytes.resize(size);
    world.inject({stranger.contact.address, world.tracker(0).contact.address, bytes});
    world.run_for(1s);
    return std::exchange(stranger.inbox, {});
  };
  for (const Message& question : {Message{Request{.token = 7}}, Message{Announce{.token = 7}}}) {
    EXPECT_TRUE(answers_to(as_version(200, world, question), kShortest - 1).empty());
    Bytes answer = answers_to(as_version(200, world, question), kShortest).at(0).bytes;
    EXPECT_EQ(answer.size(), kShortest);
    EXPECT_EQ(answer[kVersionAt], kProtocolVersion);
    EXPECT_EQ(answer[kTokenAt], 7);
    answer[kVersionAt] = 200;
    EXPECT_TRUE(answers_to(answer, kShortest).empty()) << "two trackers would answer each other for ever";
  }
}

}  // namespace
}  // namespace mixcast::tracker_test
