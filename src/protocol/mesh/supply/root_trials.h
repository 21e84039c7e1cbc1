#pragma once

#include <map>

#include "protocol/mesh/supply/credit.h"

namespace mixcast {

// The origin's check that its lanes spread: a few roots that pass nothing on would stop a lane for everyone.
//
// A new root is believed for a short trial. After that its bid counts only while it is vouched for, which is
// while a fair share of the audience tells the trackers that the lane reaches it that way. It is not thrown
// out, but any relay displaces it.
class RootTrials {
 public:
  // Counts `elapsed` against the host's trial, and sets its credit's ceiling. A host that is known to give is
  // on trial only while it is `serving` as a root. `host` has no id until there is a verdict on it.
  void review(Instant now, const Contact& host, bool serving, Duration elapsed, Credit& credit);
  void renew(const Contact& host, const Credit& credit);
  // Several neighbors of the origin have long gone without a picture.
  void note_starving(Instant now) { starved_ = now; }
  void forget_old(Instant now);

 private:
  struct Trial {
    Duration left;
    Instant forget_at;
    bool passed = false;        // It has been vouched for.
    Instant ran_on = kLongAgo;  // The last round that was counted against a whole site.
  };

  std::map<std::pair<Address, PeerId>, Trial> trials_;
  Instant starved_ = kLongAgo;
};

}  // namespace mixcast
