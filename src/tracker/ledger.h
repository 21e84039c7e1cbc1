#pragma once

#include <unordered_map>

#include "base/address.h"
#include "base/random.h"
#include "base/token_bucket.h"
#include "tracker/statement.h"

namespace mixcast::tracking {

// What each viewer gives and takes across the whole mesh, which none of its neighbors can see alone.
//
// Giving. A viewer names one supplier for each lane, so it has six votes, and `given` is the votes that a
// host gets. Each vote also names the lane's root, and a root's *reach* is its share of the lane's votes.
// Accomplices can vote for each other, but only with their share of the audience.
//
// Taking. Suppliers say how much they have pushed to whom. That fills a leaky bucket, which drains at 1.5
// streams, and whoever overflows it is *overdrawn* for a minute. A supplier is heard only for about as much
// as it is known to give. Still it is hearsay, so it convicts nobody: an overdrawn viewer is only held to its
// own word, and served by the six suppliers that it names. Somebody who has been slandered still gets the
// whole stream, and a glutton gets no more.
class Ledger {
 public:
  struct Witness {
    Contact contact;
    double weight = 1;  // Of its votes for roots.
  };

  Ledger(Random random, int most_viewers);

  // Viewers make a statement once in each `period`, and more often when they must know at once.
  [[nodiscard]] Verdicts hear(Instant now, const Witness& viewer, const Statement& statement,
                              Duration period);
  [[nodiscard]] Verdicts hear_origin(Instant now, const Statement& statement, Duration period);
  // Looks at a share of the accounts, in turn, and closes those that nobody mentions any more.
  void sweep(Instant now, double share);

  [[nodiscard]] std::size_t size() const { return accounts_.size(); }

 private:
  // A sum that forgets exponentially.
  struct Tally {
    double sum = 0;
    Instant at = kLongAgo;

    [[nodiscard]] double value(Instant now, Duration memory) const;
    void add(Instant now, Duration memory, double amount) { *this = {value(now, memory) + amount, now}; }
  };
  struct Account {
    Address owner;  // Ids are not proven to a tracker, so the first to state under one keeps it.
    Instant stated = kLongAgo;
    Instant mentioned;
    std::array<PeerId, kLanes> suppliers{};
    TokenBucket renamings;
    TokenBucket claims;
    Tally given;  // In lanes.
    Tally best;   // The most that it has given lately: a standby gives nothing for a while.
    Instant paid_off = kLongAgo;
    Instant overdrawn_until = kLongAgo;
  };
  // Keyed, so that nobody can choose ids that collide.
  struct PeerHash {
    std::uint64_t key = 0;
    std::size_t operator()(PeerId peer) const noexcept;
  };

  // Null if the ledger is full.
  Account* open(Instant now, PeerId peer);
  // False if the id is not the viewer's to use.
  bool take_sources(Instant now, const Witness& viewer, const Statement& statement, Duration period);
  void take_dealings(Instant now, PeerId supplier, const Statement& statement, Duration period);
  void debit(Instant now, const Dealing& dealing, Duration period);
  void credit(Instant now, PeerId supplier, double lanes, Duration period);
  [[nodiscard]] Verdict verdict(Instant now, PeerId peer, PeerId asker) const;
  [[nodiscard]] int lanes_reached(Instant now, PeerId root, double least, Duration period) const;

  std::size_t capacity_;
  std::unordered_map<PeerId, Account, PeerHash> accounts_;
  std::unordered_map<std::uint32_t, Tally> reach_;  // By lane and tag.
  Tally audience_;
  Tally cheated_;
  std::size_t sweep_cursor_ = 0;
};

}  // namespace mixcast::tracking
