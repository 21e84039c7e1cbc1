#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "origin/api/refusal.h"
#include "origin/api/revocation_file.h"
#include "origin/api/settings_file.h"
#include "origin/api/shared_settings.h"
#include "origin/failover/heartbeat.h"

namespace mixcast::api {

// The settings as they apply to this server at one moment.
struct Snapshot {
  Settings settings;
  PageDetails page;                 // The settings' values, or else the flags'.
  bool has_new_start_flag = false;  // The last process had another --starts-at.
  std::string stream_key;
  // A partner has a later key, which etcd has yet to tell. `stream_key` is then one that nobody knows.
  bool lacks_key = false;
  // The key that this server took was still the newest then. Whoever it admitted later may have come after a
  // change.
  Instant key_checked_at = kLongAgo;
  // A server with partners has read etcd since its start, and since a partner showed it to be behind.
  // Otherwise it guesses.
  bool knows_event = false;
  // No partner had confirmed anything newer then. Without partners it is kNever. Empty before start().
  std::optional<Instant> current_at;
};

// Keeps the settings on disk and, with partners, in etcd. A change counts once etcd has it, or without
// partners the disk. All of that happens on a thread of its own, so no method blocks but finish().
class SettingsStore {
 public:
  struct Config {
    Path folder;       // In the data folder.
    PageDetails page;  // By the flags.
    std::string stream_key;
    standby::EtcdConfig etcd;
    EventKey key;
    bool has_key_flag = true;  // Otherwise `stream_key` is the default.
    std::string server;        // It tells this server from its partners.
  };
  // It may be called again, if a partner's change comes between.
  using Edit = std::function<Outcome<>(Settings&)>;
  using Done = std::function<void(const Outcome<>&)>;

  static Result<std::unique_ptr<SettingsStore>> open(Config config);

  // Call it once the data folder is known to be ours, since nothing is written before. `on_change` is called
  // on the store's thread whenever something may have changed, and before the `done` of that change.
  void start(std::function<void(const Snapshot&)> on_change);
  [[nodiscard]] std::shared_ptr<const Snapshot> now() const;
  // Whether `on_change` has had all that was confirmed by then, unless etcd has since been asked in vain.
  [[nodiscard]] bool has_caught_up(Instant to) const { return caught_up_to_.load() > to; }
  // `done` is called on the store's thread. An edit that refuses changes nothing.
  void change(Edit edit, Done done);

  // By their heartbeats. It tells a server without etcd what it lacks.
  void note_partners(const standby::ApiProgress& theirs);
  // All of them are heard, and so none has replaced the key without that showing.
  void note_partners_heard(Instant at);
  // Waits for all that has been asked. Later requests are not carried out.
  void finish() { thread_ = {}; }

 private:
  SettingsStore(Config config, SettingsFile file, std::optional<SharedSettings> shared);

  void post(std::function<void()> job);
  void run(const std::stop_token& stop);
  [[nodiscard]] Settings with_own_changes(Settings settings) const;
  [[nodiscard]] bool is_new_flag(const Settings& settings, const std::string& name,
                                 const std::string& digest) const;
  void apply_flags(Settings& settings) const;
  [[nodiscard]] const std::string& key_in(const Settings& settings) const;
  bool commit_facts();
  Outcome<> commit(const Edit& edit);
  Outcome<Settings> agree(const Edit& edit, Outcome<>& edited);
  void publish(const Settings& settings);

  const Config config_;
  const EventTime started_ = wall_clock();
  std::atomic<Instant> caught_up_to_ = kLongAgo;
  // Only for the store's thread.
  SettingsFile file_;
  RevocationFile revocations_{config_.folder, file_.revocation_lines()};
  std::optional<SharedSettings> shared_;
  Settings settings_;
  bool is_new_ = true;      // Its changed flags are not in `settings_` yet.
  bool is_joining_ = true;  // Its event is the newest, or the next if that has ended.
  bool lacks_events_ = false;
  std::uint32_t partners_key_version_ = 0;
  const std::string unknown_key_;
  Instant key_checked_at_ = kLongAgo;
  std::optional<Instant> current_at_;
  std::string complaint_;
  std::function<void(const Snapshot&)> on_change_;

  mutable std::mutex mutex_;  // For the rest.
  std::shared_ptr<const Snapshot> snapshot_ = std::make_shared<Snapshot>();
  std::deque<std::function<void()>> jobs_;
  std::condition_variable_any posted_;
  std::jthread thread_;
};

}  // namespace mixcast::api
