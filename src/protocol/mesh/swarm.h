#pragma once

#include "protocol/mesh/demand/fetcher.h"
#include "protocol/mesh/demand/intake.h"
#include "protocol/mesh/demand/scout.h"
#include "protocol/mesh/demand/succession.h"
#include "protocol/mesh/ladder/downlink_gauge.h"
#include "protocol/mesh/neighbors/introducers.h"
#include "protocol/mesh/playback/playback.h"
#include "protocol/mesh/supply/viewer_policy.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// A viewer's part in the mesh of one rung: it fetches that rung's segments into a store, and passes them on.
// It only connects the parts: each of them owns its state and its rules.
class Swarm {
 public:
  // What a viewer's swarms share.
  struct Host {
    Channel channel;
    Seed seed{};
    Duration (*stopwatch)() = nullptr;
    bool wants_seals = false;
    Random random;
    std::shared_ptr<LinkTable> table;
    ExchangeConfig exchange;  // It holds the uplink.
    TrackerClient trackers;
    Introducers introducers;
    ViewerStats stats;
    std::array<Store, kMaxRungs + 1> stores;  // By rung. Playback may read one after its swarm has gone.
  };
  // Whom the segments are for.
  class Player {
   public:
    virtual ~Player() = default;
    [[nodiscard]] virtual const Playback& playback() const = 0;
    // As far as playback decides it. The swarm fills in the rest.
    [[nodiscard]] virtual Situation situation(Instant now, const Swarm& swarm) const = 0;
    [[nodiscard]] virtual SegmentId live_edge(const Swarm& swarm) const = 0;
    [[nodiscard]] virtual bool wants_backlog(const Swarm& swarm) const = 0;
    virtual void note_datagram(Instant arrived, const Neighbor& from) = 0;
    virtual void note_holdings(Instant now, const Swarm& swarm, const Neighbor& from) = 0;
    virtual void note_verified(Instant now, const Swarm& swarm, const HeldSegment& segment,
                               const Decoded& decoded) = 0;
  };

  Swarm(Host& host, Player& player, Rung rung);

  // In a ladder, it tells how a datagram from a neighbor came.
  std::optional<DownlinkGauge::Arrival> handle_datagram(Instant now, const Datagram& datagram);
  void handle_whole(Instant now, Body body);
  void handle_candidates(Instant now, const Candidates& candidates) {
    scout_.handle_candidates(now, candidates);
  }
  // Decides whether it waits for a place. `carried`: much of the stream comes from outside the mesh.
  void admit(Instant now, bool carried, bool may_wait);
  // For a viewer that has stopped decoding.
  void forget_segments(Instant now);
  void tick(Instant now);
  // Once for all the datagrams that came together, so that a host that is behind plans less, not more.
  void schedule_if_due(Instant now) {
    if (schedule_due_) schedule(now, situation(now));
  }
  // From now on it only relays, until its receivers have moved.
  void retire() { policy_.retire(); }
  void limit_receivers(int granted, int crowded) { policy_.limit_receivers(granted, crowded); }

  [[nodiscard]] Rung rung() const { return neighbors_.rung(); }
  [[nodiscard]] bool waits() const { return admission_.waits(); }
  // Whether a lane has no supplier, and is sold out.
  [[nodiscard]] bool lacking() const { return lacking_; }
  // The first segment that no neighbor had when it joined. 0 until one has the stream.
  [[nodiscard]] SegmentId live_edge() const { return live_edge_; }
  // The keyframe that was born then, or a little before it while that is a guess. With kNever: the last one
  // before the live edge, or else the edge.
  [[nodiscard]] SegmentId first_keyframe(Instant born) const;
  // The birth of the newest keyframe that it knows of.
  [[nodiscard]] Instant last_keyframe() const;
  // Those that have receivers.
  [[nodiscard]] wire::LaneSet relayed_lanes() const;
  // Not before the live edge.
  [[nodiscard]] SegmentId first_born_since(Instant time) const;
  [[nodiscard]] bool captive() const { return trackers_.reach() == Reach::kSymmetric || scout_.isolated(); }
  void describe(ViewerStats& stats) const;
  // Once a second, with the part that the viewer has in this rung.
  void trace(Instant now, std::string_view part);
  [[nodiscard]] Neighborhood& neighbors() { return neighbors_; }
  [[nodiscard]] Exchange& exchange() { return exchange_; }
  [[nodiscard]] const Store& store() const { return store_; }
  [[nodiscard]] const Lanes& lanes() const { return lanes_; }

 private:
  [[nodiscard]] Instant advertised_keyframe() const;
  void handle_message(Instant now, const Neighbor& from, const wire::Message& message);
  void handle_coded(Instant now, const Neighbor& from, const wire::Coded& packet);
  void handle_status(Instant now, const Neighbor& from, const wire::Status& status);
  void handle_verified(Instant now, const HeldSegment& segment, const wire::Coded& last);
  void complete_seals(HeldSegment& segment) const;
  void add_orders(Instant now, NeighborId to, wire::Status& status) const;
  void ban(Instant now, PeerId culprit);
  void shun_liars(Instant now);
  void bridge_late_lanes(Instant now);
  void hand_over(Instant now);
  void schedule(Instant now, const Situation& situation);

  [[nodiscard]] Situation situation(Instant now) const;
  [[nodiscard]] std::optional<Instant> birth_of(Instant now, const wire::SegmentHeader& header) const;

  Host& host_;
  Player& player_;
  TrackerClient& trackers_;
  Neighborhood neighbors_;
  Store& store_;
  ViewerPolicy policy_;
  Exchange exchange_;
  Assembler assembler_;
  Admission admission_;
  Lanes lanes_;
  Fetcher fetcher_;
  Scout scout_;
  Succession succession_;
  Intake intake_;

  Instant scheduled_ = kLongAgo;
  Instant regrown_ = kLongAgo;  // When the trees should be, after the last outage.
  SegmentId live_edge_ = 0;
  Instant edge_born_ = kLongAgo;
  int keyframe_lead_ = 0;
  bool only_relays_ = false;  // It decodes nothing, and so can check only sealed rows.
  bool lacking_ = false;
  bool schedule_due_ = false;
};

}  // namespace mixcast
