#pragma once

#include "edge/shared_port.h"
#include "lab/failover/world.h"
#include "origin/publish/publisher.h"

namespace mixcast::lab::failover {

// One life of an origin's process: a Publisher, and the queues that stand for its socket, input and disk.
class Server final : private CutSource {
 public:
  // What has come since its last turn.
  struct Inbox {
    struct Packet {
      Address from;
      Bytes bytes;
      Instant arrived;
    };
    std::vector<Packet> packets;
    std::vector<standby::Input> inputs;
    std::deque<Cut> cuts;
    std::vector<Segment> stored;
    bool reaches_viewers = false;
  };
  // What a turn has done.
  struct Outbox {
    std::vector<std::pair<Address, Bytes>> packets;
    std::vector<standby::Output> outputs;
    std::vector<Segment> to_store;
    std::vector<Segment> published;  // With a dealing, if it was pushed to viewers too.
    std::vector<std::string> news;
  };

  Server(Instant now, const Setup& setup, Host host, const Disk& disk, std::uint64_t luck);

  [[nodiscard]] Outbox turn(Instant now);

  // What is born later is dropped.
  void close_input(Instant now) { input_closed_ = std::min(input_closed_, now); }
  [[nodiscard]] Instant input_closed() const { return input_closed_; }
  [[nodiscard]] bool is_drained(Instant now) const { return publisher_.is_drained(now); }

  Inbox inbox;
  [[nodiscard]] Partnership& partnership() { return partnership_; }
  [[nodiscard]] std::optional<SegmentId> first_segment() const {
    return publisher_.origin().announcer().first_segment();
  }
  [[nodiscard]] const standby::State& state() { return partnership_.member().state(); }

 private:
  [[nodiscard]] Seed next_seed();
  [[nodiscard]] std::unique_ptr<SharedPort> share_port(Instant now, const Setup& setup, Host host);
  void transmit(Instant now, Outbox& outbox);
  [[nodiscard]] std::optional<Cut> poll_cut(Instant now) override;
  [[nodiscard]] Instant next_cut_at(Instant) const override { return inbox.cuts.empty() ? kNever : kLongAgo; }

  Random random_;
  Publisher publisher_;
  std::unique_ptr<SharedPort> shared_port_;
  Partnership& partnership_;
  Instant neighbor_heard_ = kLongAgo;
  Instant input_closed_ = kNever;
};

// The key that all of a simulation's servers have.
const EventKey& event_key();

}  // namespace mixcast::lab::failover
