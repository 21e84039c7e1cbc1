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

  // An entry that is missing or not ours reads as the initial settings. Their poster is fetched unless it is
  // `at_hand`, and is null if that fails.
  Result<Settings> read(const SharedPoster& at_hand);
  // False if a partner has written since read(). The settings and their poster change in one transaction.
  Result<bool> write(const Settings& settings);

 private:
  SharedSettings(standby::Etcd etcd, standby::Etcd patient, const EventKey& key);

  [[nodiscard]] std::string seal(std::string_view text) const;
  [[nodiscard]] std::string unseal(std::string_view sealed) const;
  [[nodiscard]] std::string poster_key(const std::string& name) const { return prefix_ + "poster-" + name; }
  Result<> read_entry();

  standby::Etcd etcd_;
  standby::Etcd patient_;  // For posters.
  Key key_;
  std::string prefix_;
  standby::Etcd::Entry entry_;  // As last read,
  Settings settings_;           // what it said,
  bool lacks_poster_ = false;   // and whether etcd is without the poster that it names.
};

}  // namespace mixcast::api
