#pragma once

#include <nlohmann/json.hpp>

#include "base/crypto/crypto.h"
#include "origin/api/settings.h"
#include "origin/api/webhook.h"

namespace mixcast::api {

// Something that webhooks tell of.
struct Notification {
  std::string type;
  nlohmann::json data;
  std::string id;  // For one that each partner sends. Empty is a random one.
};

// All of a server's webhooks.
class Webhooks {
 public:
  // `server` is this one's name in the messages.
  Webhooks(Path folder, const EventKey& key, std::string server)
      : folder_(std::move(folder)), key_(key), server_(std::move(server)) {}

  // These two may block, and are for one thread only. The first adds, changes and removes webhooks to match.
  void follow(const Values& urls, std::optional<Instant> current_at = kNever);
  void wait_for_disk();

  void send(Notification notification);
  // Whether one has messages left, and has not failed on the first of them.
  [[nodiscard]] bool is_delivering() const;
  [[nodiscard]] std::map<std::string, Webhook::Status> statuses() const;

 private:
  using ByName = std::map<std::string, std::shared_ptr<Webhook>>;

  const Path folder_;
  const EventKey key_;
  const std::string server_;
  mutable std::mutex mutex_;
  ByName webhooks_;
};

}  // namespace mixcast::api
