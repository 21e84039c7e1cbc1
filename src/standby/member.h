#pragma once

#include "standby/copier.h"
#include "standby/election.h"
#include "standby/registrar.h"
#include "standby/status.h"

namespace mixcast::standby {

struct Config {
  std::vector<Address> partners;  // Their UDP ports. Copies go over TCP, one port higher.
  EtcdConfig etcd;
  Rate copy_rate = Rate::kbps(20'000);
};

// One of an event's origins, in its dealings with the others and with etcd. It only connects the parts.
class Member {
 public:
  static Result<std::unique_ptr<Member>> open(const Config& config, const EventKey& key,
                                              const Address& listen, const Path& data,
                                              const Retention& retention);
  Member(const Config& config, const EventKey& key, Etcd etcd, Fd listener, const Path& data,
         const Retention& retention);

  // It fills in `catching_up`.
  void advance(Instant now, Fitness fitness);
  // Tells the partners that the organizer has ended the event.
  void wish_end() { wants_end_ = true; }

  [[nodiscard]] const Partner* find(Instant now, bool (*wanted)(const State&)) const;
  [[nodiscard]] Status status(Instant now) const;

  [[nodiscard]] Partners& partners() { return partners_; }
  [[nodiscard]] Election& election() { return election_; }
  [[nodiscard]] const State& state() const { return election_.state(); }
  [[nodiscard]] Library& library() { return library_; }

 private:
  [[nodiscard]] bool catching_up(Instant now) const;
  [[nodiscard]] std::optional<std::string> hindrance(Instant now) const;

  MemberId self_;
  Partners partners_;
  Election election_;
  Registrar registrar_;
  Library library_;
  Lender lender_;
  std::deque<Borrower> borrowers_;  // One for each partner.
  bool wants_end_ = false;
};

}  // namespace mixcast::standby
