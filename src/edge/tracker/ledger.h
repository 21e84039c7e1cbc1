#pragma once

#include <map>
#include <unordered_map>

#include "base/address.h"
#include "base/random.h"
#include "base/token_bucket.h"
#include "protocol/tracking/statement.h"

namespace mixcast::tracking {

// What each viewer gives and takes across the whole mesh, which none of its neighbors can see alone.
//
// Anyone can tell it anything, under any id and from many ports. So ids carry no rights: they only name
// accounts, and each site may open a bounded number of those.
//
// Giving. A member names one supplier for each lane, and `given` is the votes that a host gets. Liars can
// raise that, but nobody can lower it. Each vote also names the lane's root, and a root's *reach* is its
// share of the lane's votes. A share can be diluted, so there each site has one vote, split among its
// members.
//
// Taking. Suppliers say how much they have pushed to whom. That fills a leaky bucket, which drains at 1.5
// streams, and whoever overflows it is *overdrawn* for a minute. A supplier is heard only for about as much
// as it is known to give. Still it is hearsay, so it convicts nobody: an overdrawn viewer's suppliers only
// check that it names them. If it has lately said nothing, or two addresses have used its id, then no word is
// known to be its own, and it is held to none.
//
// Famine. Each root may have its share of a lane, and still most of the audience may be left out, as by a
// gang that came first and serves only itself. So for a minute after a lane was seen to fail many, those who
// had the stream then are *insiders*. A lane keeps its best root, but other insiders must reach their part of
// all the audience, or make way.
class Ledger {
 public:
  // What is kept with each member, so that changing its id gains it nothing.
  struct Voter {
    Instant stated = kLongAgo;
    TokenBucket claims;
  };
  struct Witness {
    Contact contact;  // With the address that its statement came from.
    Voter& voter;
    int site_members = 1;
  };

  Ledger(Random random, int most_viewers);

  // Viewers make a statement once in each `period`, and more often when they must know at once.
  [[nodiscard]] Verdicts hear(Instant now, const Witness& viewer, const Statement& statement,
                              Duration period);
  [[nodiscard]] Verdicts hear_origin(Instant now, const Address& from, const Statement& statement,
                                     Duration period);
  // Looks at a share of the accounts, in turn, and closes those that nobody mentions any more.
  void sweep(Instant now, double share);

  // The lanes that others say they get from it.
  [[nodiscard]] int given(Instant now, PeerId peer) const { return verdict(now, peer, {}, {}).given; }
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
    Address opened_by;  // A site.
    Instant mentioned;
    Address speaker;  // The last to state under this id.
    Instant stated = kLongAgo;
    bool contested = false;  // Another address has, too.
    std::array<PeerId, kLanes> suppliers{};
    std::array<TokenBucket, kLanes> renamings;
    Tally given;           // In lanes.
    Tally best;            // The most that it has given lately: a standby gives nothing for a while.
    Instant fed = kNever;  // When it first had a supplier for each lane.
    Instant paid_off = kLongAgo;
    Instant overdrawn_until = kLongAgo;
  };
  struct Reach {
    std::array<Tally, kLanes> lanes;
    int served = 0;  // The lanes in which it is a root, by the origin's word.
    Instant rooted = kNever;
    Instant asked;
  };
  // What the origin's roots reach, in sites.
  struct Survey {
    struct Lane {
      int roots = 0;
      double all = 0;
      double best = 0;
    };
    std::array<Lane, kLanes> lanes;
    double median = 0;  // Of the roots that reach anybody.
    Instant taken = kLongAgo;
    std::size_t statements = 0;  // Of the origin, since then.
  };
  // Keyed, so that nobody can choose ids that collide.
  struct PeerHash {
    std::uint64_t key = 0;
    std::size_t operator()(PeerId peer) const noexcept;
  };

  // Null if there is none, and the ledger or the witness's share of it is full.
  Account* open(Instant now, PeerId peer, const Witness& witness);
  void take_word(Instant now, const Witness& viewer, const Sources& sources);
  void take_votes(Instant now, const Witness& viewer, const Statement& statement, Duration period);
  void take_dealings(Instant now, const Witness& supplier, const Statement& statement, Duration period);
  void debit(Instant now, const Witness& supplier, const Dealing& dealing, Duration period);
  [[nodiscard]] Verdict verdict(Instant now, PeerId peer, PeerId asker, Duration period) const;
  void update_survey(Instant now, Duration period);
  void watch_for_famine(Instant now, const Statement& statement, Duration period);
  [[nodiscard]] double least_reach_of_insider(Instant now, int lane, Duration period) const;
  [[nodiscard]] double least_reach(Instant now, const Statement& statement, Duration period) const;

  std::size_t capacity_;
  std::unordered_map<PeerId, Account, PeerHash> accounts_;
  std::map<Address, int> opened_;         // How many of them, by site.
  std::map<std::uint16_t, Reach> reach_;  // By tag, for the hosts that the origin asks about.
  Survey survey_;
  // In sites: all, those that have had the stream, and those that have just got it.
  Tally audience_;
  Tally fed_;
  Tally newly_fed_;
  Tally starving_;              // The origin's neighbors, in each of its statements.
  Instant starved_ = kLongAgo;  // When one last named any.
  Instant famine_began_ = kLongAgo;
  Instant famine_seen_ = kLongAgo;
  std::size_t sweep_cursor_ = 0;
};

}  // namespace mixcast::tracking
