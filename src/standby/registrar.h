#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "standby/etcd.h"
#include "standby/record.h"

namespace mixcast::standby {

// Keeps etcd off the network's thread: it follows the event's record, proposes another when asked to, and
// renews this member's lease.
class Registrar {
 public:
  Registrar(Etcd etcd, const ChannelId& channel, MemberId self);

  // It stands until it is replaced or withdrawn. Its outcome shows only in the record.
  void propose(const std::optional<Record>& proposal);
  [[nodiscard]] Registry registry() const;

 private:
  void run(const std::stop_token& stop);
  Result<Record> exchange(const std::optional<Record>& proposal);
  Result<bool> tend_leases(const Record& record);
  void note_record(const Record& record);

  // The thread's own.
  Etcd etcd_;
  std::string key_;
  MemberId self_;
  Instant renewed_ = kLongAgo;
  // Shared.
  mutable std::mutex mutex_;
  std::condition_variable_any proposed_;
  std::optional<Record> proposal_;
  Registry registry_;
  Instant answered_ = kLongAgo;

  std::jthread thread_;
};

}  // namespace mixcast::standby
