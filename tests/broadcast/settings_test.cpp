#include <gtest/gtest.h>

#include <future>

#include "origin/api/settings_store.h"
#include "tests/support/scratch.h"

namespace mixcast::api {
namespace {

std::uint32_t merged_recording(const Settings& own, const Settings& shared) {
  return merge(own, shared).ended.at(1);
}

TEST(ApiSettings, AServerThatEndsAnEventLateDoesNotGiveItTheNextRecording) {
  const Settings late{.ended = {{1, 2}}};
  EXPECT_EQ(merged_recording(late, {.event = 2, .ended = {{1, 1}}}), 1);
  EXPECT_EQ(merged_recording(late, {.event = 2, .ended = {{1, 0}, {2, 2}}}), 0);
}

TEST(ApiSettings, AServerWithTheVideoCorrectsAPartnerThatHadNone) {
  EXPECT_EQ(merged_recording({.ended = {{1, 1}}}, {.event = 2, .ended = {{1, 0}}}), 1);
}

TEST(ApiSettings, TheNewerKeyOutlastsMoreChangesOfOtherValues) {
  const Settings rekeyed{.revision = 1, .values = {{kStreamKey, "second"}}, .key_version = 1};
  const Settings retitled{.revision = 2, .values = {{kTitle, "The final"}}};
  const Values both{{kStreamKey, "second"}, {kTitle, "The final"}};
  EXPECT_EQ(merge(rekeyed, retitled).values, both);
  EXPECT_EQ(merge(retitled, rekeyed).values, both);
}

class ApiKey : public ::testing::Test {
 protected:
  ApiKey() { store_->start({}); }

  // The state after all that has been asked so far.
  Snapshot after(const Values& change = {}) {
    const auto done = std::make_shared<std::promise<Snapshot>>();
    const auto edit = [change](Settings& settings) {
      for (const auto& [name, value] : change) settings.values[name] = value;
      return Outcome<>{};
    };
    store_->change(edit, [this, done](const Outcome<>&) { done->set_value(*store_->now()); });
    return done->get_future().get();
  }

  testing::Scratch folder_;
  std::unique_ptr<SettingsStore> store_ =
      *SettingsStore::open({.folder = folder_ / "api", .stream_key = "first"});
};

TEST_F(ApiKey, OnlyAnotherKeyIsANewVersion) {
  EXPECT_EQ(after({{kStreamKey, "first"}, {kTitle, "The final"}}).settings.key_version, 0);
  EXPECT_EQ(after({{kStreamKey, "second"}}).settings.key_version, 1);
}

TEST_F(ApiKey, AKeyThatAPartnerHasReplacedIsNotUsedUntilThereIsANewOne) {
  store_->note_partners({.key_version = 2});
  const Snapshot behind = after();
  EXPECT_TRUE(behind.lacks_key);
  EXPECT_NE(behind.stream_key, "first");
  EXPECT_EQ(after().key_checked_at, behind.key_checked_at);

  const Snapshot renewed = after({{kStreamKey, "fourth"}});
  EXPECT_EQ(renewed.stream_key, "fourth");
  EXPECT_EQ(renewed.settings.key_version, 3);
}

}  // namespace
}  // namespace mixcast::api
