#pragma once

#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>

#include "origin/failover/host/worker.h"
#include "platform/os/system.h"

namespace mixcast::api {

struct WebhookMessage {
  std::string id;  // A receiver drops one that it has seen.
  std::string body;
};

// "v1," and the HMAC-SHA256 in base64, as in the Standard Webhooks convention.
[[nodiscard]] std::string sign_webhook(ByteView secret, const WebhookMessage& message, std::int64_t time_s);

// Posts messages to one receiver, in order, each until it is answered with 2xx. Those that wait are in a
// file, so they outlast the process. No method waits for the receiver or the disk, unless it says so.
class Webhook {
 public:
  // Beyond this the oldest is dropped.
  static constexpr std::size_t kMaxPending = 1000;

  struct Status {
    std::string url;
    std::string secret;
    std::size_t pending = 0;
    std::size_t dropped = 0;  // Since the process began.
    std::string last_error;   // Empty after a success.
  };

  Webhook(std::string url, const Seed& secret, Path outbox);

  // What waits goes to the new URL. Nothing is posted before a call with `current_at`: see Snapshot.
  void set_url(const std::string& url, std::optional<Instant> current_at);
  void send(WebhookMessage message);
  // Forgets what waits, for a webhook that is being deleted.
  void clear();
  void wait_for_disk();
  [[nodiscard]] Status status() const;

 private:
  void run(bool has_outbox, const std::stop_token& stop);
  void wait_for_settings(std::unique_lock<std::mutex>& lock, const std::stop_token& stop);
  Result<> deliver(const std::string& url, const WebhookMessage& message, const std::stop_token& stop) const;
  bool load();
  void save();

  const Seed secret_;
  const Path outbox_;
  const Instant created_ = host_now();
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  Status status_;
  std::optional<Instant> current_at_;
  std::optional<Instant> waited_in_vain_;  // The value of `current_at_` then.
  std::deque<WebhookMessage> pending_;
  bool is_loaded_ = false;
  standby::Worker disk_;
  std::jthread sender_;
};

}  // namespace mixcast::api
