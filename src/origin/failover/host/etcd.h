#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "platform/http/client.h"

namespace mixcast::standby {

struct EtcdConfig {
  std::vector<std::string> urls;  // One for each member of the cluster.
  http::ClientTls tls;
  std::string user;  // Empty is no login.
  std::string password;
  // A healthy cluster answers in milliseconds, and one that has lost its leader not for over a second.
  Duration patience = 600ms;
};

// The few calls of etcd's v3 API that an election needs, through its JSON gateway. Each blocks for about the
// patience at most. While one member is slow to answer, the next is asked too: it may have died with our
// partner, and the show waits. That is safe, since of two swaps from one revision only one succeeds.
class Etcd {
 public:
  struct Entry {
    std::string value;
    std::int64_t revision = 0;  // Zero if there is no such key.
  };

  // Values by their keys. A key without one is deleted.
  using Writes = std::map<std::string, std::optional<std::string>>;

  static Result<Etcd> open(const EtcdConfig& config);
  Etcd(Etcd&&) noexcept;
  ~Etcd();

  // Writes `next.value` if the key is still at `next.revision`, with the value `seen`. Either way it returns
  // what is there afterward. `also` is written with it, or not at all.
  Result<Entry> compare_and_swap(const std::string& key, const Entry& next, const std::string& seen = {},
                                 const Writes& also = {});
  // These two see every confirmed write, and add nothing to etcd's log.
  Result<Entry> read(const std::string& key);
  Result<bool> has_value(const std::string& key);

  // The two steps of reading a member's answer to that.
  static Result<nlohmann::json> read_answer(const http::Client::Answer& answer);
  static Entry entry_in(const nlohmann::json& answer);

 private:
  using Json = nlohmann::json;
  class Member;
  Etcd();

  Result<Json> call(const std::string& method, const Json& request);

  std::vector<std::unique_ptr<Member>> members_;
  Duration patience_{};
  std::size_t first_ = 0;  // The one that answered last.
};

}  // namespace mixcast::standby
