#pragma once

#include "protocol/mesh/demand/lanes.h"
#include "protocol/mesh/demand/order_pacer.h"
#include "protocol/mesh/demand/repair_timer.h"
#include "protocol/mesh/poison/assembler.h"
#include "protocol/schedule/repair_plan.h"

namespace mixcast {

// Orders every packet that the lanes do not bring: a lost one, a broken lane's, or a joiner's whole backlog.
// With no lanes at all, it carries the stream by itself, slowly.
//
// It keeps one *want* for each segment that is of use and not yet verified. For each it counts on the packets
// that lanes still owe, until they are overdue, and on open orders, until they run out. What the deficit
// exceeds that count by is ordered, with the time that is left, from the neighbors that min-cost flow picks.
// A neighbor need not have decoded: whatever it has of the lanes that we lack is new to us.
//
// The oldest goes first, within a congestion window that arrivals clock, so a large hole cannot flood a
// narrow downlink. Only the few wants that the picture waits for pass the window: head-of-line blocking costs
// more than they do. While the downlink drops packets, all orders are paced too: see OrderPacer.
class Fetcher {
 public:
  Fetcher(Neighborhood& neighbors, const Store& store, schedule::Solver solver, const Lanes& lanes,
          const Assembler& assembler);

  // Learns of segments of which no packet has come.
  void note_holdings(Instant now, const Neighbor& from, const Situation& situation);
  void note_packet(Instant now, NeighborId from, const wire::Coded& packet,
                   const Assembler::Outcome& outcome);
  void note_verified(Instant now, const HeldSegment& segment);
  void handle_refusal(Instant now, const Neighbor& from, SegmentId segment);
  void clear() { wants_.clear(); }
  // Whether it ran the solver.
  bool plan(Instant now, const Situation& situation);

  [[nodiscard]] bool ordered(SegmentId segment, NeighborId from) const;
  // How much of the stream is older than kLiveAge and still missing.
  [[nodiscard]] Duration arrears(Instant now, const Situation& situation) const;

 private:
  struct Order {
    NeighborId supplier;
    int count = 0;  // Still to come.
    Instant expires;
  };
  struct Want {
    SegmentId id = 0;
    Instant born;  // A guess, until a packet has come.
    // When each lane last brought a packet of this segment or an earlier one, and so was still on its way.
    std::array<Instant, wire::kLanes> lane_moved{};
    wire::Few<Order, 8> orders;
    bool repaired = false;
    bool stored = false;  // So if the store no longer has it, it was made up.

    [[nodiscard]] int on_order(Instant now) const;
  };
  // A want that nothing is counted on to fill.
  struct Shortfall {
    Want* want = nullptr;
    int packets = 0;
    wire::LaneSet late_lanes = 0;   // Those that owe packets and are no longer counted on.
    bool mixes = false;             // Rows of a segment that the sender has not verified will do.
    bool blocking = false;          // The picture waits for it, or soon will.
    std::optional<Duration> slack;  // Until it is due. None for a joiner's backlog.
    Instant stalls_at = kNever;     // The picture, if it is still missing then.

    [[nodiscard]] SeatUse seat_use() const;
  };

  [[nodiscard]] Want* find(SegmentId id);
  Want* add(SegmentId id, Instant born);
  void close(Instant now, Want& want, const HeldSegment& segment);
  [[nodiscard]] int window(Instant now, Instant clock, bool playing) const;
  [[nodiscard]] double lanes_share(Instant now) const;
  [[nodiscard]] int deficit(SegmentId id, const Situation& situation) const;
  [[nodiscard]] int packets_in(Duration span) const;
  [[nodiscard]] bool counts_on(Instant clock, const Want& want, wire::Lane lane, Duration patience);
  [[nodiscard]] Duration patience(Instant clock, const Want& want, wire::Lane lane,
                                  const Situation& situation) const;
  [[nodiscard]] Shortfall shortfall(Instant clock, Want& want, const Situation& situation, bool blocking);
  // How long its first packet would take, if the neighbor can be asked.
  [[nodiscard]] std::optional<Duration> wait_for(Instant now, const Neighbor& neighbor,
                                                 const Shortfall& shortfall) const;
  [[nodiscard]] std::optional<Duration> guess_wait(Instant now, const Neighbor& neighbor,
                                                   const Shortfall& shortfall) const;
  [[nodiscard]] std::vector<schedule::RepairSnapshot::Neighbor> rooms(Instant clock, bool blocking) const;
  void order(Instant now, const Neighbor& supplier, const Shortfall& shortfall, int count, Duration wait);

  Neighborhood& neighbors_;
  const Store& store_;
  schedule::Solver solver_;
  const Lanes& lanes_;
  const Assembler& assembler_;
  std::vector<Want> wants_;  // In the order of their numbers.
  std::array<Instant, wire::kLanes> lane_moved_{};
  wire::LaneSet stalled_ = 0;  // Overdue for one segment, and silent since, so not waited for again.
  RepairTimer timer_;
  OrderPacer pacer_;
  Instant next_plan_ = kLongAgo;
};

}  // namespace mixcast
