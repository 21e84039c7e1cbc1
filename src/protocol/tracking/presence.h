#pragma once

#include <optional>

#include "base/address.h"
#include "base/units.h"
#include "protocol/tracking/level.h"

namespace mixcast {

// What a viewer tells the trackers about itself.
struct Presence {
  bool receiving = false;  // It has the stream, so others may be sent to it.
  int spare_lanes = 0;     // How many more standing orders it could take.
  // For the control room; all over the last few seconds.
  Rate upload_capacity;
  Rate upload_used;
  Duration decode_age{};
  double on_time_share = 1;
  bool waiting = false;  // It has no picture yet, or has been told to wait.
  bool relay = false;
  bool shed = false;  // It waits for a place, since upload is short.
  // Its page tells a web server how it fares, and is counted there. Or it is the relay of an edge.
  bool reports_elsewhere = false;
  int http_viewers = 0;  // Whom a relay serves by WebSocket, HLS or the HTTP stream.
  Duration play_age{};
  Rate net_rate;  // What it takes from the safety net, or would if it were let.
  RungPresence ladder;
  Rate from_lan;  // The video that it gets from other viewers behind its own line.
};

// Where a viewer is that may share a line with others.
struct Whereabouts {
  Address seen_as;
  bool in_house = false;   // Its shard is inside its own network.
  bool has_crowd = false;  // Many at its address feed each other.
};

// What a viewer has found out about its NAT. Those whom any one of them can talk to are a range of these.
enum class Reach : std::uint8_t {
  kBrowser,    // It can talk to other browsers, and to open hosts. Its address tells the tracker so.
  kOpen,       // A stranger's datagram has reached it.
  kGuarded,    // It may need to punch.
  kSymmetric,  // Two trackers see it at different addresses, so it can talk only to open hosts.
};

// The meshes, as one tracker sees them. Relays add only to the upload. The ages and the upload are over those
// that are receiving. The two shares are by the votes of the whole audience: see Headcount.
struct AudienceSummary {
  int viewers = 0;
  int receiving = 0;
  int shed = 0;
  // Percentiles over the viewers, of the age that each reports.
  Duration decode_age_p50{};
  Duration decode_age_p90{};
  Duration decode_age_p99{};
  double on_time_share = 1;
  Rate upload_capacity;  // In all.
  Rate upload_used;
  Rate upload_median;        // Of one viewer's capacity.
  double playing_share = 1;  // Of the viewers. `on_time_share` is over these.
  int relays = 0;
  int browsers = 0;     // Among the viewers.
  Rate net_rate;        // From the safety net, in all.
  LadderCensus ladder;  // Without rungs in an event with one quality.
  int everyone = 0;     // In the meshes or not.

  [[nodiscard]] double served_share() const { return playing_share * on_time_share; }
};

}  // namespace mixcast
