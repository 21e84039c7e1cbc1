#pragma once

#include "protocol/tracking/presence.h"

namespace mixcast::tracking {

// What a shard allows one of its viewers. Its tracker tells it so as a Level of its own.
struct Grant {
  Rung watch = kWholeStream;  // The highest.
  Rung carry = kWholeStream;  // A lower one that it is to pass on, if any.
  bool hurries = false;       // The higher rungs are short, so it is to leave them without an overlap.
  Rate usual_uplink;          // Over the last seconds.
  Instant joined = kLongAgo;
  Instant in_place = kLongAgo;  // When it last watched what it should, or `watch` changed.
};

// A member of a shard, as steering sees it.
struct Applicant {
  RungPresence ladder;
  Rate uplink;  // As far as it is believed.
  Reach reach = Reach::kBrowser;
  bool captive = false;
  bool plays = false;
  bool votes = true;  // Only a few of a site are heeded.
  Grant grant;
};

}  // namespace mixcast::tracking
