#pragma once

#include <vector>

#include "protocol/link/outbox.h"

namespace mixcast::linking {

// Opens our NAT toward callers. The first punch does that even if it is lost on the way. The others are for a
// caller that must learn our port from them.
class Puncher {
 public:
  Puncher(PeerId self, Outbox& outbox) : self_(self), outbox_(outbox) {}

  void punch(Instant now, const Address& caller);
  void handle_wakeup(Instant now);
  [[nodiscard]] Instant next_wakeup() const;

 private:
  struct Series {
    Address to;
    int left = 0;
    Instant due;
  };

  PeerId self_;
  Outbox& outbox_;
  std::vector<Series> series_;
};

}  // namespace mixcast::linking
