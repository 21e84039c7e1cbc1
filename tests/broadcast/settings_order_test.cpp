// Nothing older undoes a change of the API's settings.
#include <gtest/gtest.h>

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "edge/revocations.h"
#include "origin/api/settings_store.h"
#include "tests/support/scratch.h"

namespace mixcast::api {
namespace {

constexpr EventTime kNoon{500'000h};
using Names = std::set<std::string>;

TEST(SettingsOrder, ALaterTitleOutlastsMoreChangesThatItsServerNeverSaw) {
  Settings earlier;
  for (const char* title : {"Match 1", "Match 2", "Match 3"}) earlier.set_value(kTitle, title, kNoon);
  earlier.set_webhook("ops", "http://ops.example.org/", kNoon);
  earlier.revision = 4;
  Settings later{.revision = 1};
  later.set_value(kTitle, "The final", kNoon + 1s);

  for (const Settings& merged : {merge(earlier, later), merge(later, earlier)}) {
    EXPECT_EQ(merged.values.at(kTitle), "The final");
    EXPECT_EQ(merged.webhooks, earlier.webhooks);
    EXPECT_GT(merged.revision, earlier.revision);
  }
}

TEST(SettingsOrder, AServerWhoseClockIsBehindStillReplacesWhatItHasSeen) {
  Settings before;
  before.set_drained("oslo", true, kNoon);
  Settings after = before;
  after.set_drained("oslo", false, kNoon - 24h);
  EXPECT_EQ(merge(before, after).drained_edges, Names{});
  EXPECT_EQ(merge(after, before).drained_edges, Names{});
}

TEST(SettingsOrder, EachSettingEndsAsItWasSetLastWhicheverCopyTookTheChange) {
  Random random{7};
  std::vector<Settings> copies(1);
  Values expected;
  for (int step = 0; step < 300; ++step) {
    Settings next = copies[random.below(copies.size())];
    const std::string name = std::to_string(random.below(20));
    const auto url = random.below(3) == 0 ? std::nullopt : std::optional{std::to_string(step)};
    next.set_webhook(name, url, kNoon + step * 1s);
    expected.erase(name);
    if (url) expected[name] = *url;
    copies.push_back(*parse_settings(write_settings(next).dump()));
  }
  Settings forward;
  Settings backward;
  for (const Settings& copy : copies) {
    forward = merge(forward, copy);
    backward = merge(copy, backward);
  }
  EXPECT_EQ(forward.webhooks, expected);
  EXPECT_EQ(backward.webhooks, expected);
}

TEST(SettingsOrder, ARemovalHoldsAfterItsStampIsForgotten) {
  Settings backup;
  backup.set_webhook("kept", "http://ops.example.org/", kNoon);
  backup.set_webhook("removed", "http://ops.example.org/", kNoon);
  Settings latest = backup;
  latest.set_webhook("removed", std::nullopt, kNoon + 1s);
  for (std::size_t i = 0; i < Settings::kMaxRemovals; ++i)
    latest.set_drained(std::to_string(i), false, kNoon + 2s);
  latest = merge(latest, latest);

  EXPECT_EQ(latest.stamps.size(), Settings::kMaxRemovals + 1);
  EXPECT_EQ(merge(backup, latest).webhooks, latest.webhooks);
  EXPECT_EQ(merge(latest, backup).webhooks, latest.webhooks);
}

TEST(SettingsOrder, CopiesWithoutStampsAreOrderedByTheirRevisions) {
  const Settings older =
      *parse_settings(R"({"revision":2,"values":{"title":"Old"},"drained_edges":["oslo"]})");
  const Settings newer = *parse_settings(R"({"revision":4,"values":{"title":"New"},"drained_edges":[]})");
  EXPECT_TRUE(merge(older, newer).has_same_choices(newer));
  EXPECT_TRUE(merge(newer, older).has_same_choices(newer));
}

class SettingsRestart : public ::testing::Test {
 protected:
  // Runs a lone server for one request.
  Snapshot run(const std::string& key_flag = "", const std::string& key_by_api = "") {
    const auto store = *SettingsStore::open({.folder = folder_ / kSettingsFolder,
                                             .stream_key = key_flag.empty() ? "default" : key_flag,
                                             .has_key_flag = !key_flag.empty()});
    store->start({});
    const auto edit = [&](Settings& settings) {
      if (!key_by_api.empty()) settings.set_value(kStreamKey, key_by_api, wall_clock());
      return Outcome<>{};
    };
    store->change(edit, [](const Outcome<>& done) { EXPECT_TRUE(done); });
    store->finish();
    return *store->now();
  }

  testing::Scratch folder_;
  Path revocations_ = folder_ / kRevocationsFile;
};

TEST_F(SettingsRestart, OnlyANewValueOfTheFlagReplacesAConfirmedKey) {
  run("by-flag", "by-api");
  EXPECT_EQ(run().stream_key, "by-api");
  EXPECT_EQ(run("by-flag").stream_key, "by-api");
  EXPECT_EQ(run("by-new-flag").stream_key, "by-new-flag");
}

TEST_F(SettingsRestart, ALostFileOfRevocationsIsWrittenAgain) {
  ASSERT_TRUE(revoke_edge(revocations_.parent_path(), "oslo"));
  run();
  std::filesystem::remove(revocations_);
  EXPECT_EQ(run().settings.revoked_edges, Names{"oslo"});
  EXPECT_EQ(*read_revocations(revocations_.parent_path()), std::vector<std::string>{"oslo"});
}

TEST_F(SettingsRestart, RemovingItsLineLiftsARevocation) {
  std::ofstream{revocations_} << "oslo\nrome\n";
  EXPECT_EQ(run().settings.revoked_edges, (Names{"oslo", "rome"}));
  std::ofstream{revocations_} << "rome\n";
  EXPECT_EQ(run().settings.revoked_edges, Names{"rome"});
}

TEST_F(SettingsRestart, ARevocationBesideSettingsOfTheOldFormatHoldsUnlessItWasLiftedSince) {
  const auto restore = [&] {
    std::filesystem::create_directory(folder_ / kSettingsFolder);
    std::ofstream{Path{folder_ / kSettingsFolder} / "settings.json"} << R"({"revision": 3})";
    std::ofstream{revocations_} << "oslo\n";
    return run().settings;
  };
  EXPECT_EQ(merge(restore(), *parse_settings(R"({"revision": 9})")).revoked_edges, Names{"oslo"});
  std::ofstream{revocations_} << "\n";
  const Settings lifted = run().settings;
  EXPECT_EQ(merge(restore(), lifted).revoked_edges, Names{});
}

TEST(SettingsOrder, APartnersFlagIsOutlivedOnlyByWhatCameAfterIt) {
  Settings settings;
  settings.set_value(kStreamKey, "leaked", kNoon);
  settings.set_last_flag("b stream_key", "new", kNoon + 1h);
  EXPECT_FALSE(settings.has_outlived_flag(kStreamKey, "new"));
  Settings by_api = settings;
  by_api.set_value(kStreamKey, "newer", kNoon + 2h);
  EXPECT_TRUE(by_api.has_outlived_flag(kStreamKey, "new"));
  settings.set_last_flag("c stream_key", "newer", kNoon + 2h);
  EXPECT_TRUE(settings.has_outlived_flag(kStreamKey, "new"));
}

}  // namespace
}  // namespace mixcast::api
