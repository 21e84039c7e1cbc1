#pragma once

#include "base/crypto/crypto.h"
#include "origin/api/settings.h"
#include "origin/failover/host/etcd.h"

namespace mixcast::api {

// The partners' copy of the settings, in etcd. It is encrypted with the event's key, since it holds the
// stream key. The poster has an entry of its own, or each change of the title would add it to etcd's history
// again. Every call blocks.
class SharedSettings {
 public:
  static Result<SharedSettings> open(const standby::EtcdConfig& config, const EventKey& key);

  // An entry that is missing or not ours reads as the initial settings.
  Result<Settings> read();
  // Null if etcd does not have it.
  Result<SharedPoster> read_poster(const std::string& name);
  // False if a partner has written since read().
  Result<bool> write(const Settings& settings);

 private:
  SharedSettings(standby::Etcd etcd, standby::Etcd patient, const EventKey& key);

  [[nodiscard]] std::string seal(std::string_view text) const;
  [[nodiscard]] std::string unseal(std::string_view sealed) const;
  Result<> write_poster(const std::string& name, const std::string& value);

  standby::Etcd etcd_;
  standby::Etcd patient_;  // For posters.
  Key key_;
  std::string prefix_;
  standby::Etcd::Entry entry_;  // As last read,
  Settings settings_;           // and what it said.
};

}  // namespace mixcast::api
