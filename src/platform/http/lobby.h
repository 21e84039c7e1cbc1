#pragma once

#include "base/fair_share.h"
#include "platform/http/connection.h"

namespace mixcast::http {

// Where one thread's callers wait for their TLS handshakes (journal/edge-rush.md).
//
// Nobody can be told to go elsewhere before a handshake, so a rush is queued, and not hung up on. Sites take
// turns. A few callers are let in between the thread's other work, while handshakes stay within their share
// of its time. One that has waited long goes behind the others: it is about to give up, which would waste
// its handshake, and in a long queue that would be every handshake.
class Lobby {
 public:
  static constexpr double kMostShare = 0.6;

  explicit Lobby(std::size_t capacity) : places_(capacity) {}

  // Handshakes get what the core has left beside this much other work, and always a little.
  void set_other_work(double busy);
  // Closes the connection if the lobby is full of sites that ask for no more than its own, or if the caller
  // has left by its turn.
  Task wait_for_turn(Connection& connection);

 private:
  Task serve();
  void let_some_in();
  [[nodiscard]] Connection* next_caller(Instant now);

  FairTable<Connection*> places_;
  struct Caller {
    Connection* connection;
    Instant came;
  };
  // Their rates never bind.
  FairQueue<const Caller*> turns_{Rate::kbps(1'000'000), 0};
  FairQueue<const Caller*> overdue_{Rate::kbps(1'000'000), 0};
  double share_ = kMostShare;
  Duration credit_{};
  Duration charged_{};  // Of time_in_handshakes().
  Instant credited_ = steady_now();
  bool serving_ = false;
};

}  // namespace mixcast::http
