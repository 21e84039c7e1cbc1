#pragma once

#include <vector>

#include "protocol/link/gate.h"
#include "protocol/link/noise.h"
#include "protocol/link/outbox.h"
#include "protocol/link/table.h"

namespace mixcast::linking {

// The called side of handshakes. A hello may be replayed, or name somebody else, so an answer disturbs no
// link: it waits beside it until a datagram comes that is sealed with the new keys.
class Answerer {
 public:
  struct Answer {
    Contact peer;
    Route route;
    Instant sent;
    Welcome welcome;
    Session session;
  };

  Answerer(bool in_browser, Noise& noise, Gate& gate, Table& table, Outbox& outbox)
      : in_browser_(in_browser),
        noise_(noise),
        gate_(gate),
        table_(table),
        outbox_(outbox),
        unfinished_(SIZE_MAX) {}

  // For a hello whose cookie is good. False if it is refused.
  bool handle_hello(Instant now, const Contact& caller, const Hello& hello);

  // The answer that the last hello was newly given, if any.
  [[nodiscard]] Answer* take_new() {
    return std::exchange(has_new_, false) && !answers_.empty() ? &answers_.back() : nullptr;
  }
  [[nodiscard]] Answer* find(Route route);
  // Makes that answer its slot's link.
  void confirm(Route route);
  void cancel(int slot);
  // Gives up the slot of the oldest answer, if that is overdue. Our owner cannot close what it does not know
  // of, so callers that never finish could otherwise keep it from dialing.
  void make_room(Instant now);

  void handle_wakeup(Instant now);
  [[nodiscard]] Instant next_wakeup() const;

 private:
  const Answer* answer(Instant now, const Contact& caller, const Hello& hello);
  void make_room_for(Instant now, const Address& caller);
  template <typename Predicate>
  void end_if(Predicate is_over);

  bool in_browser_;
  Noise& noise_;
  Gate& gate_;
  Table& table_;
  Outbox& outbox_;
  bool has_new_ = false;
  std::vector<Answer> answers_;  // Oldest first. The gate's rate and their lifetime bound their number.
  FairTable<Route> unfinished_;  // The same, by site. It is the table of links that fills up.
};

}  // namespace mixcast::linking
