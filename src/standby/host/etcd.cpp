#include "standby/host/etcd.h"

#include <sodium.h>

#include <nlohmann/json.hpp>

namespace mixcast::standby {
namespace {

using Json = nlohmann::json;

// A healthy cluster answers in milliseconds, and one that has lost its leader not for over a second.
constexpr Duration kPatience = 600ms;
constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;

std::string to_base64(const std::string& bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kBase64);
  text.pop_back();
  return text;
}

std::string from_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(), text.size(),
                    nullptr, &size, nullptr, kBase64);
  bytes.resize(size);
  return bytes;
}

// The gateway leaves out what is zero or empty, and writes 64-bit numbers as strings.
std::string text_at(const Json& answer, const std::string& path) {
  const Json::json_pointer at{path};
  return answer.contains(at) && answer[at].is_string() ? answer[at].get<std::string>() : "";
}

std::int64_t number_at(const Json& answer, const std::string& path) {
  return std::strtoll(text_at(answer, path).c_str(), nullptr, 10);
}

Etcd::Entry entry_at(const Json& answer, const std::string& path) {
  return {from_base64(text_at(answer, path + "/kvs/0/value")),
          number_at(answer, path + "/kvs/0/mod_revision")};
}

}  // namespace

Result<Etcd> Etcd::open(const EtcdConfig& config) {
  Etcd etcd{config};
  for (const std::string& url : config.urls) {
    auto member = http::Client::open(url, config.tls);
    if (!member) return fail("{}", member.error());
    etcd.members_.push_back(std::move(*member));
  }
  return etcd;
}

Result<Etcd::Entry> Etcd::compare_and_swap(const std::string& key, const Entry& next) {
  const std::string name = to_base64(key);
  const Json unchanged{{"key", name}, {"target", "MOD"}, {"mod_revision", std::to_string(next.revision)}};
  const Json put{{"request_put", {{"key", name}, {"value", to_base64(next.value)}}}};
  const Json read{{"request_range", {{"key", name}}}};
  const Json transaction{{"compare", Json::array({unchanged})},
                         {"success", Json::array({put, read})},
                         {"failure", Json::array({read, read})}};
  return call("kv/txn", transaction).map([](const Json& answer) {
    return entry_at(answer, "/responses/1/response_range");
  });
}

Result<Json> Etcd::call(const std::string& method, const Json& request) {
  Result<Json> answer = log_in().and_then([&] { return post(method, request); });
  if (answer) return answer;
  token_.clear();  // It may have expired, and is not known to every member.
  const std::size_t failed = std::exchange(member_, (member_ + 1) % members_.size());
  return fail("{}: {}", config_.urls[failed], answer.error());
}

Result<Json> Etcd::post(const std::string& method, const Json& request) {
  const std::string body = request.dump(-1, ' ', false, Json::error_handler_t::replace);
  return members_[member_]
      .post("/v3/" + method, body, token_, kPatience)
      .and_then([](const http::Client::Answer& answer) -> Result<Json> {
        Json json = Json::parse(answer.body, nullptr, false);
        if (answer.status == 200 && json.is_object()) return json;
        const std::string message = json.is_object() ? text_at(json, "/message") : "";
        return fail("{}", message.empty() ? fmt::format("HTTP status {}", answer.status) : message);
      });
}

Result<> Etcd::log_in() {
  if (config_.user.empty() || !token_.empty()) return {};
  return post("auth/authenticate", {{"name", config_.user}, {"password", config_.password}})
      .map([&](const Json& answer) { token_ = text_at(answer, "/token"); });
}

}  // namespace mixcast::standby
