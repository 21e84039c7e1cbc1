#pragma once

#include <map>

#include "origin/failover/io.h"

namespace mixcast::standby {

// Whether a server may leave after the event's end, as far as the copies of kept input go. Only a word shows
// that an asker has all. Silence may be a pause or a cut, and must last long.
class Parting {
 public:
  static constexpr Duration kPatience = 10s;
  // A partner that cannot store what it is sent asks for it again for ever.
  static constexpr Duration kLongestStay = 2min;

  void note_heard(Instant now, LinkId link);
  // These two, whether sent or received.
  void note_piece(Instant now, LinkId link);
  void note_no_more(Instant now, LinkId link);
  // Whether all copies are level, and only partners that have no part in this end still add input.
  void note_only_live_input(Instant now, bool only_live);
  // The first call begins the stay. Unless it `expects_none`, partners get a moment to call.
  [[nodiscard]] bool is_done(Instant now, bool expects_none);

 private:
  struct Link {
    Instant heard = kLongAgo;
    Instant done_at = kNever;
  };

  std::map<LinkId, Link> links_;  // Also those that broke, since their partner may call again.
  Instant last_piece_ = kLongAgo;
  Instant leaving_since_ = kNever;
  Instant only_live_since_ = kNever;
};

}  // namespace mixcast::standby
