#pragma once

#include <map>

#include "base/fair_share.h"
#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// Where a tracker checks tickets and issues passes.
//
// A ticket's *seat* belongs to the first viewer that shows it, until that one leaves or misses three
// heartbeats. A pass cannot be called back, so a seat changes hands only a few times in a pass's life. A
// viewer shows its ticket once, from a proven address, and after that its heartbeats renew its pass.
class TicketDesk {
 public:
  // What its owner knows at this moment.
  struct Event {
    std::optional<ticket::PublicKeys> keys;
    std::optional<EventTime> time;
    EventTime wall_clock;
    // A relay's ticket whose subject is such a name has expired. A shard knows none, and so passes no secrets
    // on.
    const std::set<std::uint64_t>* revoked_edges = nullptr;
    bool has_ended = false;
  };

  struct Holding {
    std::uint64_t seat = 0;
    std::uint64_t holder = 0;
    Instant until;
  };

  TicketDesk(const Crypto& crypto, const ChannelId& channel, const Seed& seed, int most_viewers);

  // To which the origin seals the secrets.
  [[nodiscard]] Key public_key() const { return crypto_.public_key(secret_); }
  // From an announcement that was accepted.
  void hear_origin(Instant now, const ticket::PublicKeys& keys, const ticket::Generation& generation,
                   const std::optional<ticket::Envelope>& envelope);
  void set_secrets(Instant now, const ticket::Secrets& secrets);
  // Until it has those secrets, it admits nobody.
  [[nodiscard]] const std::optional<ticket::Generation>& announced() const { return announced_; }

  [[nodiscard]] std::optional<ticket::Secrets> secrets(const std::optional<ticket::PublicKeys>& keys) const {
    return has_secrets(keys) ? secrets_ : std::nullopt;
  }

  [[nodiscard]] bool is_authentic(Instant now, const SeatClaims& claims) const;

  // For a proven request. It lets everyone into an event without tickets.
  [[nodiscard]] Refusal admit(Instant now, const Event& event, const Address& from, const Request& request,
                              Reply& reply);
  void release(const Address& from);
  [[nodiscard]] std::optional<std::uint64_t> seat_of(const Address& from) const;
  // Of a viewer that has shown its ticket here.
  [[nodiscard]] std::optional<Holding> holding(const Address& from) const;
  // A sibling has admitted that browser to the seat. If two trackers have each given it away, all of them
  // side with the same viewer.
  void note_taken(Instant now, std::uint64_t tag, const Contact& browser, Duration heartbeat);
  // Looks at a share of the seats, in turn, and forgets those that no pass is left for.
  void sweep(Instant now, double share);

 private:
  struct Seat {
    PeerId holder{};
    std::uint64_t person = 0;  // The holder, as other doors know it.
    Address address;
    Address former_site;
    Instant held_until = kLongAgo;
    Instant expires = kLongAgo;  // Until the holder has shown its ticket here.
    Instant signed_at = kLongAgo;
    ticket::SignedPass pass{};
    Digest ticket{};
    TokenBucket handovers;
    bool owes_handover = false;           // Its holder came after the End, and has had no pass.
    std::optional<Key> relay;             // To seal the secrets to.
    std::array<std::uint64_t, 2> edge{};  // For a relay, the tags of its subject and of any pool.
  };
  using Seats = std::map<std::uint64_t, Seat>;
  using Found = tl::expected<Seats::iterator, ticket::Flaw>;

  [[nodiscard]] bool has_secrets(const std::optional<ticket::PublicKeys>& keys) const;
  [[nodiscard]] Found find(Instant now, const Address& from, PeerId viewer);
  [[nodiscard]] Found check(Instant now, const Event& event, const Address& from, const Request& request);
  void vacate(Seats::iterator seat);
  [[nodiscard]] const ticket::SignedPass& pass_for(Instant now, const Event& event, Seats::iterator seat);

  const Crypto& crypto_;
  ChannelId channel_;
  Key secret_;
  std::size_t capacity_;
  std::optional<ticket::Secrets> secrets_;
  std::optional<ticket::Generation> announced_;
  std::optional<ticket::Secrets> former_;  // For doors that have not heard of the new generation yet.
  Instant former_until_ = kLongAgo;
  Seats seats_;
  std::map<Address, Seats::iterator> by_address_;
  std::uint64_t sweep_cursor_ = 0;
  FairRate checks_;
};

}  // namespace mixcast::tracking
