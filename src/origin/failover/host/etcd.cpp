#include "origin/failover/host/etcd.h"

#include <sodium.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "origin/failover/host/worker.h"
#include "platform/os/system.h"

namespace mixcast::standby {
namespace {

using Json = nlohmann::json;

constexpr Duration kHeadStart = 150ms;  // Of each member over the next.
// By default etcd keeps every revision until it is full, and a pair writes two a second. So whoever writes
// a key for the hundredth time since the last compaction has etcd drop all but the newest revisions.
constexpr std::int64_t kWritesPerCompaction = 100;
constexpr std::int64_t kRevisionsKept = 2000;
// etcd hashes a password for each login, also one that was given up. So one that fails gets twice the time,
// up to so many times that of a call.
constexpr int kLongestLogin = 8;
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
  return {from_base64(text_at(answer, path + "value")), number_at(answer, path + "mod_revision")};
}

// The gateway explains some refusals in plain text. A proxy's page of HTML explains nothing.
std::string first_line_of(const std::string& body) {
  constexpr std::size_t kLongest = 160;
  if (body.starts_with('<')) return "";
  const auto end = std::ranges::find_if(body, [](char letter) { return letter < ' ' || letter > '~'; });
  return std::string{body.begin(), end}.substr(0, kLongest);
}

// For setups in which etcdctl works, since it speaks gRPC, but etcd's JSON gateway does not.
std::string_view remedy_for(int status, const std::string& message) {
  if (status == 404) return "; etcd's JSON gateway is off: put enable-grpc-gateway: true in its config file";
  if (status == 400 && message.starts_with("CommonName"))
    return "; give --etcd-cert a certificate without a common name, and log in with --etcd-user";
  if (status == 503 &&
      (message.starts_with("connection") || message.find("certificate") != std::string::npos))
    return "; etcd's JSON gateway cannot reach etcd: with --client-cert-auth, etcd's own certificate needs "
           "clientAuth too";
  return "";
}

// One call, as put to several members.
struct Race {
  std::mutex mutex;
  std::condition_variable news;
  Result<Json> answer = fail("no member answers");
  std::size_t winner = 0;
  int failures = 0;
};

}  // namespace

class Etcd::Member {
 public:
  Member(std::string url, EtcdConfig config, http::Client client)
      : url_(std::move(url)), config_(std::move(config)), client_(std::move(client)) {}

  // False if an earlier call still hangs.
  bool begin(std::shared_ptr<Race> race, std::size_t index, const std::string& method, const Json& request) {
    if (busy_.exchange(true)) return false;
    worker_.post([=, this](const std::stop_token& stop) {
      stop_ = stop;
      Result<Json> answer = ask(method, request);
      if (answer) compact_if_due(*answer);
      busy_ = false;
      const std::lock_guard lock{race->mutex};
      if (race->answer) return;
      if (!answer) answer = fail("{}: {}", url_, answer.error());
      race->answer = std::move(answer);
      race->winner = index;
      race->failures += race->answer ? 0 : 1;
      race->news.notify_one();
    });
    return true;
  }

 private:
  // A token is kept through other failures, since a login slows a failover.
  Result<Json> ask(const std::string& method, const Json& request) {
    if (!token_.empty()) {
      Result<Json> answer = post(method, request, config_.patience);
      if (!token_.empty()) return answer;
    }
    return log_in().and_then([&] { return post(method, request, config_.patience); });
  }

  // On a connection of its own, so that no renewal waits for it.
  void compact_if_due(const Json& answer) {
    const std::int64_t written = number_at(answer, "/responses/0/response_put/header/revision");
    const std::int64_t writes = number_at(answer, "/responses/1/response_range/kvs/0/version");
    if (written <= kRevisionsKept || writes % kWritesPerCompaction != 0) return;
    const std::string body = Json{{"revision", std::to_string(written - kRevisionsKept)}}.dump();
    compactor_.post([this, body, token = token_](const std::stop_token&) {
      const auto done = http::Client::open(url_, config_.tls).and_then([&](http::Client client) {
        return client.post("/v3/kv/compaction", body, token, config_.patience);
      });
      if (done && done->status == 403 && !std::exchange(was_denied_, true))
        warn(
            "etcd does not let this user compact its history. Set ETCD_AUTO_COMPACTION_RETENTION=1, or etcd "
            "fills up");
    });
  }

  Result<Json> post(const std::string& method, const Json& request, Duration patience) {
    const std::string body = request.dump(-1, ' ', false, Json::error_handler_t::replace);
    const auto answer = client_.post("/v3/" + method, body, token_, patience, stop_);
    // etcd's versions refuse an old token with various statuses, but with 503 only when there is no leader.
    if (answer && answer->status != 200 && answer->status != 503) token_.clear();
    return answer.and_then(read_answer);
  }

  Result<> log_in() {
    if (config_.user.empty() || !token_.empty()) return {};
    const auto login =
        post("auth/authenticate", {{"name", config_.user}, {"password", config_.password}}, login_patience_);
    if (!login) login_patience_ = std::min(2 * login_patience_, kLongestLogin * config_.patience);
    return login.map([&](const Json& answer) { token_ = text_at(answer, "/token"); });
  }

  std::string url_;
  EtcdConfig config_;
  http::Client client_;
  std::string token_;
  Duration login_patience_ = 2 * config_.patience;
  std::stop_token stop_;
  std::atomic<bool> busy_ = false;
  bool was_denied_ = false;  // Only for the compactor.
  Worker compactor_;
  Worker worker_;
};

Etcd::Etcd() = default;
Etcd::Etcd(Etcd&&) noexcept = default;
Etcd::~Etcd() = default;

Result<Etcd> Etcd::open(const EtcdConfig& config) {
  Etcd etcd;
  etcd.patience_ = config.patience;
  for (const std::string& url : config.urls) {
    auto member = http::Client::open(url, config.tls);
    if (!member) return fail("{}", member.error());
    etcd.members_.push_back(std::make_unique<Member>(url, config, std::move(*member)));
  }
  return etcd;
}

Result<Etcd::Entry> Etcd::compare_and_swap(const std::string& key, const Entry& next, const std::string& seen,
                                           const Writes& also) {
  const std::string name = to_base64(key);
  Json unchanged = Json::array();
  unchanged.push_back({{"key", name}, {"target", "MOD"}, {"mod_revision", std::to_string(next.revision)}});
  if (next.revision > 0)
    unchanged.push_back({{"key", name}, {"target", "VALUE"}, {"value", to_base64(seen)}});
  const Json put{{"request_put", {{"key", name}, {"value", to_base64(next.value)}}}};
  const Json read{{"request_range", {{"key", name}}}};
  Json writes = Json::array({put, read});
  for (const auto& [other, value] : also) {
    writes.push_back(value ? Json{{"request_put", {{"key", to_base64(other)}, {"value", to_base64(*value)}}}}
                           : Json{{"request_delete_range", {{"key", to_base64(other)}}}});
  }
  const Json transaction{{"compare", unchanged}, {"success", writes}, {"failure", Json::array({read, read})}};
  return call("kv/txn", transaction).map(entry_in);
}

Result<Etcd::Entry> Etcd::read(const std::string& key) {
  return call("kv/range", {{"key", to_base64(key)}}).map([](const Json& answer) {
    return entry_at(answer, "/kvs/0/");
  });
}

Result<bool> Etcd::has_value(const std::string& key) {
  const Json is_not_empty{{"key", to_base64(key)}, {"target", "VALUE"}, {"result", "GREATER"}, {"value", ""}};
  return call("kv/txn", {{"compare", Json::array({is_not_empty})}}).map([](const Json& answer) {
    return answer.contains("succeeded") && answer["succeeded"] == true;
  });
}

Result<Json> Etcd::read_answer(const http::Client::Answer& answer) {
  Json json = Json::parse(answer.body, nullptr, false);
  if (answer.status == 200 && json.is_object()) return json;
  const std::string message = json.is_object() ? text_at(json, "/message") : first_line_of(answer.body);
  return fail("{}{}", message.empty() ? fmt::format("HTTP status {}", answer.status) : message,
              remedy_for(answer.status, message));
}

Etcd::Entry Etcd::entry_in(const Json& answer) {
  return entry_at(answer, "/responses/1/response_range/kvs/0/");
}

Result<Json> Etcd::call(const std::string& method, const Json& request) {
  const auto race = std::make_shared<Race>();
  std::unique_lock lock{race->mutex};
  int asked = 0;
  for (std::size_t turn = 0; turn < members_.size() && !race->answer; ++turn) {
    const std::size_t index = (first_ + turn) % members_.size();
    if (!members_[index]->begin(race, index, method, request)) continue;
    ++asked;
    race->news.wait_for(lock, kHeadStart, [&] { return race->answer || race->failures == asked; });
  }
  // The first that fails is free for another try, which may fare better than those that still hang.
  const int failures = race->failures;
  // A slow login goes on without us.
  race->news.wait_for(lock, 2 * patience_,
                      [&] { return race->answer || race->failures == asked || race->failures > failures; });
  if (race->answer) first_ = race->winner;
  return race->answer;
}

}  // namespace mixcast::standby
