#pragma once

#include "protocol/mesh/demand/lanes.h"
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {

// Finds neighbors, and lets go of those that are of no use. It asks neighbors about their neighbors, so a
// viewer sees a few hundred hosts without a link to each, and needs the trackers only to join or when it is
// stranded.
class Scout {
 public:
  Scout(Neighborhood& neighbors, const Store& store, const Exchange& exchange, const ViewerPolicy& policy,
        const Lanes& lanes, TrackerClient& trackers, Random& random);

  void handle_candidates(Instant now, const Candidates& candidates);
  void handle_lead(Instant now, const Neighbor& from, const wire::Lead& lead);
  void tick(Instant now, const Situation& situation);
  // Whether the trackers keep naming hosts, and hardly any can be reached.
  [[nodiscard]] bool isolated() const;

 private:
  [[nodiscard]] Duration rest() const;
  [[nodiscard]] Duration search_period(Instant now, const Situation& situation) const;
  [[nodiscard]] wire::Lane neediest_lane(Instant now);
  void dial_edge(Instant now, const std::optional<Contact>& edge);
  void keep_backup_edge(Instant now);
  void leave_dry_edge(Instant now, const Neighbor* backup);
  [[nodiscard]] const Neighbor* edge() const { return neighbors_.edge(); }
  [[nodiscard]] bool needs_edge() const;
  void search(Instant now);
  void call_for_help(Instant now);
  [[nodiscard]] bool is_idle(Instant now, const Neighbor& neighbor) const;
  void prune(Instant now);

  Neighborhood& neighbors_;
  const Store& store_;
  const Exchange& exchange_;
  const ViewerPolicy& policy_;
  const Lanes& lanes_;
  TrackerClient& trackers_;
  Random& random_;
  Instant searched_ = kLongAgo;
  Instant asked_trackers_ = kLongAgo;
  Instant referred_ = kLongAgo;
  Instant content_ = kLongAgo;  // When all lanes last had a supplier worth keeping.
  Instant redialed_ = kLongAgo;
  Instant stood_by_ = kLongAgo;
  Instant edge_free_ = kNever;  // When it last took no lane from its edge.
  Instant dry_since_ = kNever;
  Instant needed_backup_ = kLongAgo;
  Instant dialed_backup_ = kLongAgo;
  int searches_ = 0;
  int fruitless_batches_ = 0;           // Of candidates, since there were last a handful of neighbors.
  int dials_left_ = 0;                  // In this search.
  wire::Few<PeerId, 16> tried_;         // Lately, and not worth another try yet.
  wire::Few<Contact, 16> old_friends_;  // Lost to silence.
};

}  // namespace mixcast
