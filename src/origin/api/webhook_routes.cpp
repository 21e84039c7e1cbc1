#include "origin/api/requests.h"
#include "origin/api/routes.h"

namespace mixcast::api {
namespace {

constexpr std::size_t kMaxWebhooks = 8;

json describe(const std::string& name, const Webhook::Status& webhook) {
  return {{"name", name},
          {"url", webhook.url},
          {"secret", webhook.secret},
          {"pending", webhook.pending},
          {"dropped", webhook.dropped},
          {"last_error", webhook.last_error.empty() ? json() : json(webhook.last_error)}};
}

http::Response answer_list(const Webhooks& webhooks) {
  json list = json::array();
  for (const auto& [name, status] : webhooks.statuses()) list.push_back(describe(name, status));
  return answer({{"webhooks", list}});
}

}  // namespace

Reply list_webhooks(const Call& call) {
  return read_settings(
      call, [&webhooks = call.controls.webhooks](const Snapshot&) { return answer_list(webhooks); });
}

Reply set_webhook(const Call& call) {
  const auto url =
      check_webhook_name(call.name).and_then([&] { return parse_webhook_url(call.request.body); });
  if (!url) return tl::unexpected{url.error()};
  const auto edit = [name = call.name, url = *url](Settings& settings) -> Outcome<> {
    settings.set_webhook(name, url, wall_clock());
    if (settings.webhooks.size() <= kMaxWebhooks) return {};
    return refuse(409, "too_many", "there are at most {} webhooks", kMaxWebhooks);
  };
  return change(call, edit, [&webhooks = call.controls.webhooks, name = call.name](const Snapshot&) {
    return answer(describe(name, webhooks.statuses().at(name)));
  });
}

Reply delete_webhook(const Call& call) {
  const auto edit = [name = call.name](Settings& settings) {
    if (check_webhook_name(name)) settings.set_webhook(name, std::nullopt, wall_clock());
    return Outcome<>{};
  };
  return change(call, edit,
                [&webhooks = call.controls.webhooks](const Snapshot&) { return answer_list(webhooks); });
}

}  // namespace mixcast::api
