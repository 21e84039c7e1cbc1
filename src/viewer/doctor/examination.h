#pragma once

#include <optional>

#include "host/event_link.h"
#include "protocol/mesh/viewer_types.h"
#include "protocol/tracking/messages.h"

namespace mixcast {

struct TrackerFindings {
  std::string name;
  Result<Address> address;
  int asked = 0;
  int answered = 0;
  Duration round_trip = Duration::max();  // The shortest.
  std::optional<tracking::Reply> reply;   // The last.
  std::optional<int> other_version;
  bool other_event = false;  // Its beacon is not signed with the link's key.
};

// What came of joining as a viewer for a few seconds.
struct Trial {
  std::optional<Duration> first_played;
  std::string retry_reason;
  int most_neighbors = 0;
  ViewerStats stats;
};

struct Findings {
  Result<> socket;
  std::vector<TrackerFindings> trackers;
  std::optional<Trial> trial;  // Made only if a tracker knows of a running event.
};

// Takes up to about ten seconds.
Findings examine(const EventLink& link);

// Whether its last answer tells of an event that is running.
bool knows_running_event(const TrackerFindings& tracker);

}  // namespace mixcast
