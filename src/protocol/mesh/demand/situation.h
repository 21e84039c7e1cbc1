#pragma once

#include "protocol/mesh/demand/admission.h"
#include "protocol/mesh/neighbors/seats.h"
#include "protocol/mesh/tuning.h"
#include "protocol/wire/messages.h"

namespace mixcast {

// What the rest of the viewer knows, and a new order depends on.
struct Situation {
  Duration deadline{};  // The age at which a segment is given up.
  Duration playout{};   // The age at which it is due to be played. The picture stands still from then on.
  bool playing = false;
  bool in_step = false;  // With all others, at the event's delay.
  Duration waited{};     // For its first picture, for lack of upload.
  bool wary = false;
  SegmentId first_wanted = 0;      // Nothing before it will be played.
  SegmentId live_edge = 0;         // Where the lanes begin.
  bool shares_line = false;        // With a page's HTTP stream.
  std::optional<wire::Lane> duty;  // The lane in which it stands by.
  bool bids_as_leaf = false;       // See Lan.
  bool captive = false;            // It can reach only open hosts, or hardly anybody.
  Admission::State admission = Admission::State::kWatching;
  // A ladder narrows these, for a rung that the viewer carries, tries out or leaves.
  wire::LaneSet lanes = (1 << wire::kLanes) - 1;  // Those that it orders.
  int most_suppliers = wire::kLanes;
  SeatUse broken_lane = SeatUse::kBrokenLane;  // What a lane without a supplier may take a seat as.
  SegmentId end_wanted = wire::kNoEnd;         // Nothing from this on is repaired.
  bool only_relays = false;                    // It decodes nothing, so it takes only sealed rows.

  [[nodiscard]] Duration overdue() const { return waited - tuning::kLongWait; }
};

}  // namespace mixcast
