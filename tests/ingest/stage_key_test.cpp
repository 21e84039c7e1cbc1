#include <gtest/gtest.h>

#include "origin/ingest/stage.h"
#include "platform/os/system.h"

namespace mixcast::ingest {
namespace {

class StageKey : public ::testing::Test {
 protected:
  StageKey() { stage_.set_key("first"); }

  std::unique_ptr<Stage::Turn> connect(const std::optional<std::string>& key) {
    const auto hang_up = [this] { was_dropped_ = true; };
    return stage_.claim("an encoder", hang_up, key);
  }

  Stage stage_;
  bool was_dropped_ = false;
};

TEST_F(StageKey, AnEncoderWhoseKeyStillHeldAfterItCameOutlastsEveryChange) {
  const auto turn = connect("first");
  ASSERT_NE(turn, nullptr);
  stage_.set_key("second", host_now());
  stage_.set_key("third", host_now());
  EXPECT_FALSE(was_dropped_);
}

TEST_F(StageKey, AnEncoderThatCameSinceTheKeyWasLastCheckedIsDroppedOnlyByAnotherKey) {
  const Instant checked = host_now() - 1ms;
  const auto turn = connect("first");
  stage_.set_key("first", checked);
  EXPECT_FALSE(was_dropped_);
  stage_.set_key("third", checked);
  EXPECT_TRUE(was_dropped_);
}

TEST_F(StageKey, ASenderThatNeedsNoKeyIsNotDropped) {
  const auto turn = connect(std::nullopt);
  ASSERT_NE(turn, nullptr);
  stage_.set_key("second", kLongAgo);
  EXPECT_FALSE(was_dropped_);
}

TEST_F(StageKey, AKeyThatIsReplacedDuringTheHandshakeIsRefused) {
  ASSERT_TRUE(stage_.is_key("first"));
  stage_.set_key("second", host_now());
  EXPECT_EQ(connect("first"), nullptr);
}

}  // namespace
}  // namespace mixcast::ingest
