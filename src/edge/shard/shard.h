#pragma once

#include "edge/shard/cpu_budget.h"
#include "edge/shard/shard_relay.h"
#include "edge/shard/usher.h"
#include "edge/tracker/tracker.h"

namespace mixcast {

struct ShardConfig {
  ChannelId channel{};
  EventTime wall_clock;  // This host's, at `now`.
  Rate uplink;
  int max_viewers = 2000;
  bool omit_media = false;        // For simulations.
  std::vector<Address> trackers;  // The link's.
  // See CpuBudget. By default that of a driver which sends each packet by itself.
  double usual_cost = 0.004;
  bool in_house = false;
};

// What a shard's host measures and knows. It tells the shard a few times a second.
struct ShardConditions {
  std::optional<EventState> event;
  EventTime wall_clock;
  double busy = 0;                 // The share of the time in which the shard's thread has not slept.
  double busy_beside = 0;          // What the web server adds to that on the same core.
  Rate streams;                    // Its part of what the web server sends,
  double stream_viewers = 0;       // and of those who stay on the HTTP stream.
  std::vector<Address> elsewhere;  // Shards of other edges that have room.
  tracking::EdgeList edge_list;
  bool drained = false;            // By the organizer. It counts as a stop.
  SegmentId newest = 0;            // That the edge has.
  tracking::InHouseList in_house;  // Other edges, to which their networks' viewers are sent.
  std::vector<Subnet> serves;      // If this edge is one of those.
};

struct ShardStats {
  AudienceSummary audience;
  Experience experience;
  TrackerStats tracker;
  int room = 0;  // For joiners.
  bool uplink_full = false;
  int lanes = 0;  // That it pushes itself.
  std::uint64_t bytes_sent = 0;
  Rate committed;            // The rest of what it sends gives way to HTTP streams.
  Rung base = kWholeStream;  // Where its joiners begin.
  std::vector<tracking::LanReport> lans;
};

// One core's part of an edge: the tracker and the relay of a mesh of its own, behind one port.
class Shard final : public Node {
 public:
  // From handle_stop() on, it serves for this long while its viewers move to other edges.
  static constexpr Duration kDrain = 1350ms;
  // The rest of a core is for keyframes, and for viewers who fall back on the edge.
  static constexpr double kMostBusy = 0.7;

  Shard(Instant now, const Crypto& crypto, const ShardConfig& config, const Seed& seed);

  void update(Instant now, const ShardConditions& conditions);
  // A verified segment, with the origin's signature of its seals, if that has come.
  void add(Instant now, const Body& body, const std::optional<Signature>& seal) {
    relay_.add(now, body, seal);
  }

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  void note_overhead(Instant now, std::size_t bytes) override { relay_.note_overhead(now, bytes); }
  void forward(Instant now, const Address& browser, ByteView message) override {
    tracker_.forward(now, browser, message);
  }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override { return finished_; }

  [[nodiscard]] bool counts_in(Instant now, const Address& host) { return tracker_.counts_in(now, host); }
  [[nodiscard]] ShardStats stats() const;

 private:
  void steer(Instant now, const Level& origins);
  [[nodiscard]] int room() const;

  int max_viewers_;
  bool in_house_;
  std::vector<Subnet> serves_;
  ShardRelay relay_;
  Tracker tracker_;
  Usher usher_;
  Rung base_ = kWholeStream;
  CpuBudget cpu_;
  Instant leave_at_ = kNever;
  bool left_ = false;
  bool finished_ = false;
};

}  // namespace mixcast
