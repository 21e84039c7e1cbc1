#pragma once

#include "protocol/mesh/neighbors/neighborhood.h"
#include "protocol/ticket/keys.h"
#include "protocol/ticket/pass.h"

namespace mixcast {

// In an event with tickets, nothing that a neighbor says counts until it has shown a pass for its link key.
// Both show theirs in a link's first datagram, which costs no round trip. No two neighbors may have the same
// seat.
//
// A pass ends with its ticket, or when it has gone *stale* for lack of renewal. Staleness is judged not by
// the clock, but by the newest pass that we had seen a while ago. So while the trackers are down and nobody
// can renew, no pass grows older, and when they are back everyone has time to.
//
// A pass counts as issued no later than its key was replaced. So all that a revoked server signs goes stale,
// while honest viewers renew. A key's certificate is sent only to a neighbor that asks for it.
class PassCheck {
 public:
  PassCheck(const Crypto& crypto, Neighborhood& neighbors)
      : crypto_(crypto), neighbors_(neighbors), states_(neighbors.max_links()) {}

  // No keys: the event has no tickets. `own` may be null.
  void set_credentials(const std::optional<ticket::PublicKeys>& keys, const ticket::SignedPass* own,
                       std::optional<EventTime> clock);
  // Takes a packet's pass. Whether its other messages count.
  [[nodiscard]] bool admit(Instant now, const Neighbor& from, const wire::Packet& packet);
  // Adds our pass to a control datagram, if it is due.
  void write(const Neighbor& to, Writer& out);
  // And to a greeting.
  void write(Writer& out) const;
  // Parts with those that have no good pass.
  void tick(Instant now);

  // Whether neighbors will listen to us.
  [[nodiscard]] bool ready() const { return !keys_ || own_; }

 private:
  struct State {
    std::optional<ticket::Pass> theirs;
    EventTime generation;  // Of that pass's key.
    Instant asked = kLongAgo;
    bool forged = false;  // Or signed by a key that we do not know yet.
    bool false_key = false;
    bool owed_key = false;
    bool wanted = false;
    bool shown = false;  // Ours.
  };

  void take(Instant now, const Neighbor& from, const ticket::BarePass& held);
  void take_key(const Neighbor& from, const ticket::Certificate& held);
  [[nodiscard]] bool is_news(const ticket::PassKey& key) const;
  void learn(const ticket::PassKey& key);
  [[nodiscard]] EventTime counted_issue(EventTime issued, EventTime generation) const;
  void note_issue(EventTime issued);
  void step(Instant now);
  void show(const Neighbor& to);
  [[nodiscard]] bool good(const Neighbor& neighbor, Duration margin = {}) const;

  const Crypto& crypto_;
  Neighborhood& neighbors_;
  PerLink<State> states_;
  std::optional<ticket::PublicKeys> keys_;
  std::vector<ticket::PassKey> pass_keys_;  // The newest first.
  std::optional<ticket::SignedPass> own_;
  EventTime clock_;
  // The newest issue that we have seen: now, at the last step, and at the one before.
  std::optional<std::array<EventTime, 3>> newest_;
  EventTime latest_at_step_;
  Instant next_step_ = kLongAgo;
};

}  // namespace mixcast
