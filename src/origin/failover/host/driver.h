#pragma once

#include "origin/failover/host/etcd.h"
#include "origin/failover/host/library.h"
#include "origin/failover/host/links.h"
#include "origin/failover/host/spares.h"
#include "origin/failover/member.h"
#include "origin/failover/scrubber.h"

namespace mixcast::standby {

// The organizer's flags.
struct Config {
  std::vector<Address> partners;  // Their UDP ports. Copies go over TCP, one port higher.
  EtcdConfig etcd;
  Rate copy_rate = Rate::kbps(20'000);
  bool even_if_unfit = false;
};

// What partners call a server that listens at `listen`, as far as this host can tell.
[[nodiscard]] Address address_towards(const Address& partner, const Address& listen);

// One list of partners may serve all servers. Returns those that are not the one at `listen`, each once.
[[nodiscard]] std::vector<Address> others_among(const std::vector<Address>& partners, const Address& listen);

// Carries out a Member's outputs with a real etcd, real sockets and a real disk, each on another thread.
class Driver {
 public:
  static Result<std::unique_ptr<Driver>> open(const Config& config, const EventKey& key,
                                              const Address& listen, const Path& data,
                                              const Retention& retention, KeeperThread& keeper);

  // Before Member::advance(), and after it. Neither blocks.
  void deliver(Instant now, Member& member);
  void dispatch(Instant now, Member& member);
  [[nodiscard]] Spares& spares() { return *spares_; }
  // What to wait for before deliver().
  [[nodiscard]] pollfd interest() const { return mailbox_.interest(); }

 private:
  Driver(Etcd etcd, const EventKey& key, const Path& data, const Retention& retention);

  Result<Record> record_in(const Etcd::Entry& entry);
  void carry_out(const EtcdCall& call);

  Mailbox mailbox_;
  Etcd etcd_;
  std::string etcd_key_;
  Key record_key_;
  Path tag_marker_;
  bool wants_tag_;          // The worker's own, as is the next.
  std::string etcd_value_;  // EtcdCall::seen, as whichever version has written it.
  Worker etcd_worker_;
  Library library_;
  std::optional<Links> links_;
  std::optional<Spares> spares_;
  Scrubber scrubber_;
  Instant next_inspection_ = kLongAgo;
  Instant inspection_due_ = kNever;
  Instant next_probe_ = kLongAgo;
};

}  // namespace mixcast::standby
