#include "origin/api/api.h"

#include <fmt/format.h>
#include <sodium.h>

#include <regex>

#include "origin/api/routes.h"
#include "platform/http/assets.h"

namespace mixcast::api {
namespace {

// A server that has just started learns its event with its first call to etcd.
http::Response answer_status(const Call& call, std::size_t samples) {
  const auto poll = [&controls = call.controls, &status = call.status,
                     samples]() -> std::optional<http::Response> {
    if (controls.event == 0 && !controls.events->now()->was_cut_off) return std::nullopt;
    return answer(describe_status(controls, status, samples));
  };
  auto at_once = poll();
  return at_once ? std::move(*at_once)
                 : await(poll, answer(describe_status(call.controls, call.status, samples)));
}

Reply get_status(const Call& call) {
  static const std::regex query{R"(samples=(\d{1,4}))"};
  std::smatch samples;
  if (call.request.query.empty()) return answer_status(call, 1);
  if (!std::regex_match(call.request.query, samples, query))
    return refuse(400, "invalid_value", "the only parameter is samples, a number of seconds below 10000");
  return answer_status(call, std::stoul(samples[1]));
}

struct Route {
  std::string_view method;
  std::string_view path;  // Under kRoot. A star stands for one segment.
  Reply (*operation)(const Call&);
};

constexpr Route kRoutes[] = {
    {"GET", "status", get_status},
    {"GET", "events", list_events},
    {"GET", "events/*", get_event},
    {"PUT", "events/*", begin_event},
    {"POST", "events/*/end", end_event},
    {"GET", "events/*/report", get_report},
    {"GET", "page", get_page},
    {"PATCH", "page", change_page},
    {"GET", "delivery", get_delivery},
    {"PATCH", "delivery", change_delivery},
    {"GET", "poster", get_poster},
    {"PUT", "poster", set_poster},
    {"DELETE", "poster", delete_poster},
    {"GET", "stream-key", get_stream_key},
    {"PUT", "stream-key", set_stream_key},
    {"GET", "encoders", list_encoders},
    {"DELETE", "encoders/*", drop_encoder},
    {"GET", "edges", list_edges},
    {"PATCH", "edges/*", change_edge},
    {"POST", "handover", hand_over},
    {"POST", "force", force_on_air},
    {"GET", "webhooks", list_webhooks},
    {"PUT", "webhooks/*", set_webhook},
    {"DELETE", "webhooks/*", delete_webhook},
};

// What stands for the star, if the path is the route's.
std::optional<std::string> match(std::string_view path, std::string_view pattern) {
  if (!path.starts_with(kRoot)) return std::nullopt;
  path.remove_prefix(kRoot.size());
  const std::size_t star = pattern.find('*');
  if (star == std::string_view::npos) return path == pattern ? std::optional{std::string{}} : std::nullopt;
  if (!path.starts_with(pattern.substr(0, star))) return std::nullopt;
  const std::size_t end = std::min(path.find('/', star), path.size());
  if (end == star || path.substr(end) != pattern.substr(star + 1)) return std::nullopt;
  return std::string{path.substr(star, end - star)};
}

bool shows(const std::string& authorization, const std::string& token) {
  constexpr std::string_view kScheme = "Bearer ";
  return authorization.size() == kScheme.size() + token.size() &&
         strncasecmp(authorization.c_str(), kScheme.data(), kScheme.size()) == 0 &&
         sodium_memcmp(&authorization[kScheme.size()], token.data(), token.size()) == 0;
}

http::Response refusal_with(const std::string& field, const std::string& value, Reply refusal) {
  http::Response response = to_response(std::move(refusal));
  response.fields.emplace_back(field, value);
  return response;
}

}  // namespace

http::Response respond(Call call, const std::string& token) {
  const http::Request& request = call.request;
  if (request.method == "GET" && match(request.path, "openapi.json"))
    return http::serve_asset("openapi.json");
  if (!shows(request.authorization, token))
    return refusal_with(
        "WWW-Authenticate", "Bearer",
        refuse(401, "unauthorized",
               "send 'Authorization: Bearer TOKEN', with the API token that mixcast broadcast prints"));
  if (request.body_is_too_large)
    return to_response(refuse(413, "too_large", "a body has at most {} bytes", Poster::kMaxBytes));
  std::vector<std::string_view> methods;
  for (const Route& route : kRoutes) {
    const auto name = match(request.path, route.path);
    if (!name) continue;
    call.name = *name;
    if (route.method == request.method) return to_response(route.operation(call));
    methods.push_back(route.method);
  }
  if (methods.empty())
    return to_response(refuse(404, "no_such_path", "{}openapi.json lists the paths", kRoot));
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  return refusal_with("Allow", allowed, refuse(405, "wrong_method", "this path takes {}", allowed));
}

json describe_status(const Controls& controls, const json& shown, std::size_t samples) {
  json status;
  for (const auto& member : shown.items()) {
    if (member.key() != "samples") status[member.key()] = member.value();
  }
  const json& all = shown.at("samples");
  status["samples"] = json::array_t(all.end() - static_cast<int>(std::min(samples, all.size())), all.end());
  const auto now = controls.store->now();
  status["event"] = describe_event(controls, shown_event(controls));
  if (status["event"]["state"] == "starting") {
    status.update({{"state", "waiting"}, {"badge", "Starting"}});
    status.erase("standby");
  }
  if (controls.event == 0) status["event"] = {{"id", 0}, {"state", "starting"}, {"recording", nullptr}};
  status["offers_next"] = controls.has_next_event && status["event"]["state"] == "ended";
  status["page"] = describe_page(*now);
  status["distribution"]["edges"] = describe_edges(shown, *now);
  return status;
}

}  // namespace mixcast::api
