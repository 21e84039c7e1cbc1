#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "http/client.h"

namespace mixcast::standby {

struct EtcdConfig {
  std::vector<std::string> urls;  // One for each member of the cluster.
  http::ClientTls tls;
  std::string user;  // Empty is no login.
  std::string password;
};

// The few calls of etcd's v3 API that an election needs, through its JSON gateway. Each blocks for under a
// second, and after a failure the next goes to another member.
class Etcd {
 public:
  struct Entry {
    std::string value;
    std::int64_t revision = 0;  // Zero if there is no such key.
  };

  static Result<Etcd> open(const EtcdConfig& config);

  // Writes `next.value` if the key is still at `next.revision`. Either way it returns what is there
  // afterward.
  Result<Entry> compare_and_swap(const std::string& key, const Entry& next);

 private:
  using Json = nlohmann::json;
  explicit Etcd(EtcdConfig config) : config_(std::move(config)) {}

  Result<Json> call(const std::string& method, const Json& request);
  Result<Json> post(const std::string& method, const Json& request);
  Result<> log_in();

  EtcdConfig config_;
  std::vector<http::Client> members_;
  std::size_t member_ = 0;
  std::string token_;
};

}  // namespace mixcast::standby
