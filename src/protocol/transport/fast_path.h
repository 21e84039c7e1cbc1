#pragma once

#include "protocol/transport/transport.h"

namespace mixcast {

// Whether one link's datagrams may go round its window, by a way that can stop working at any time.
//
//   sender -- knock, by the fast path --> receiver -- heard, by the usual one --> sender
//
// The sender knocks when the link opens, and then while it has bulk to send. It takes the fast path only for
// that bulk and what goes beside it, and only while its knocks are heard. So an idle link costs nothing, and
// does not depend on the fast path.
class FastPath {
 public:
  // Whether this datagram is to take it.
  [[nodiscard]] bool carries(Instant now, bool bulk);
  // Whether to knock now. Ask at least every 50 ms.
  [[nodiscard]] bool poll_knock(Instant now);
  void note_heard();
  // Whether we have just given it up, which the other end is to be told.
  [[nodiscard]] bool poll_left(Instant now, bool allowed);

  // Of the other direction: something has come by it, or the other end has given it up.
  void set_inbound(bool works) { bypass_.in = works; }
  [[nodiscard]] Bypass bypass() const { return bypass_; }

 private:
  Bypass bypass_;
  Instant busy_until_ = kLongAgo;
  Instant knocked_ = kLongAgo;
  Instant unanswered_since_ = kNever;
  int unanswered_ = 0;
};

}  // namespace mixcast
