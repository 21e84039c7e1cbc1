#include "origin/api/webhooks.h"

#include <fmt/chrono.h>

#include "base/crypto/hex.h"
#include "origin/failover/heartbeat.h"

namespace mixcast::api {
namespace {

std::string timestamp() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(now / 1s), now / 1ms % 1000);
}

}  // namespace

void Webhooks::follow(const Values& urls, std::optional<Instant> current_at) {
  ByName next;  // It ends up with the old ones, whose threads end outside the lock.
  for (const auto& [name, url] : urls) {
    next[name] = webhooks_.contains(name)
                     ? webhooks_.at(name)
                     : std::make_shared<Webhook>(url, standby::partner_key(key_, "webhook " + name),
                                                 folder_ / fmt::format("webhook-{}.json", name));
    next[name]->set_url(url, current_at);
  }
  const std::scoped_lock lock{mutex_};
  webhooks_.swap(next);
  for (const auto& [name, old] : next) {
    if (!urls.contains(name)) old->clear();
  }
}

void Webhooks::wait_for_disk() {
  for (const auto& [name, webhook] : webhooks_) webhook->wait_for_disk();
}

void Webhooks::send(Notification notification) {
  if (notification.id.empty()) notification.id = to_hex(fresh_seed()).substr(0, 32);
  notification.data.update({{"channel", to_hex(key_.channel)}, {"server", server_}});
  const nlohmann::json body{
      {"type", notification.type}, {"timestamp", timestamp()}, {"data", notification.data}};
  const WebhookMessage message{notification.id,
                               body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
  const std::scoped_lock lock{mutex_};
  for (const auto& [name, webhook] : webhooks_) webhook->send(message);
}

bool Webhooks::is_delivering() const {
  return std::ranges::any_of(
      statuses(), [](const auto& each) { return each.second.pending > 0 && each.second.last_error.empty(); });
}

std::map<std::string, Webhook::Status> Webhooks::statuses() const {
  std::map<std::string, Webhook::Status> all;
  const std::scoped_lock lock{mutex_};
  for (const auto& [name, webhook] : webhooks_) all[name] = webhook->status();
  return all;
}

}  // namespace mixcast::api
