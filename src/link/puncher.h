#pragma once

#include <vector>

#include "link/outbox.h"
#include "link/table.h"

namespace mixcast::linking {

// Opens our NAT toward callers. The first punch does that even if it is lost on the way. The others are for a
// caller that must learn our port from them.
class Puncher {
 public:
  Puncher(PeerId self, Table& table, Outbox& outbox) : self_(self), table_(table), outbox_(outbox) {}

  void punch(Instant now, const Address& caller, const Adviser& adviser);
  [[nodiscard]] Adviser adviser_of(const Address& caller) const;
  void handle_wakeup(Instant now);
  [[nodiscard]] Instant next_wakeup() const;

 private:
  struct Series {
    Address to;
    Adviser adviser;
    int left = 0;
    Instant due;
  };

  PeerId self_;
  Table& table_;
  Outbox& outbox_;
  std::vector<Series> series_;
};

}  // namespace mixcast::linking
