#pragma once

#include <span>

#include "protocol/mesh/neighbors/neighbor_id.h"
#include "protocol/wire/messages.h"

namespace mixcast {

// One measurement of the uplink: a load, sent faster than we believe the line to be, between two volleys of
// small pings.
//
//   lead-in | ping ping ping | load, to anyone: coded packets if any wait, or else padding | ping ping ping
//
// The lead-in uses up a shaper's burst allowance. The second ping to a neighbor takes longer than the first
// by as much as the load made our queue grow. So
//
//   delivery rate = bytes between the volleys / (time between the volleys + growth of the queue)
//
// which is the line's rate if the queue grew, and less than it otherwise. A packet train to one neighbor
// times that one path, with its jitter, its downlink and its honesty. Here each neighbor times the same queue
// over a path of its own: the median cancels them out, and their spread tells how good the result is.
//
// A router that queues each flow apart (fq_codel) lets pings overtake the load, except those to its carriers.
// So if the two largest carriers both saw clearly more growth than the median, they count.
class Probe {
 public:
  static constexpr std::size_t kMostWitnesses = 12;

  struct Ping {
    NeighborId to;
    std::uint8_t id = 0;
  };

  struct Result {
    std::int64_t bytes = 0;
    std::int64_t lost_bytes = 0;
    Duration sending{};  // Between the volleys.
    Duration growth{};   // Of the queue.
    Duration error{};    // The standard error of that.
    std::size_t witnesses = 0;
  };

  Probe(std::uint8_t number, std::span<const NeighborId> witnesses, std::int64_t load, Rate pace);

  [[nodiscard]] Rate pace() const { return pace_; }
  [[nodiscard]] bool loading() const {
    return pings_ == 0 ? lead_in_ > 0 : pings_ == witnesses_.size() && sent_ < load_;
  }
  [[nodiscard]] bool all_sent() const { return pings_ == 2 * witnesses_.size(); }

  [[nodiscard]] std::optional<Ping> poll_ping(Instant now);
  // The counter of its link, for the ping that was polled last.
  void note_ping_sent(std::uint16_t counter);
  // Every datagram, whatever it holds.
  void note_sent(std::size_t bytes);
  void handle_report(Instant now, NeighborId from, const wire::ProbeReport& report);

  [[nodiscard]] bool over(Instant now) const { return now >= over_at_; }
  // None if too few have answered. The usual loss happens beyond the line, and is not counted.
  [[nodiscard]] std::optional<Result> result(double usual_loss) const;
  // Whether the buffer dropped much of the load, or of the second volley.
  [[nodiscard]] bool overflowed() const;

 private:
  struct Witness {
    NeighborId id;
    std::array<std::uint16_t, 2> counters{};          // Of its link, at each volley.
    std::array<std::optional<wire::Echo>, 2> echoes;  // Of each volley.

    [[nodiscard]] bool answered() const { return echoes[0] && echoes[1]; }
    // In datagrams.
    [[nodiscard]] int load() const {
      return std::max(static_cast<std::int16_t>(counters[1] - counters[0]) - 1, 0);
    }
    [[nodiscard]] Duration growth() const;
  };

  [[nodiscard]] std::uint8_t ping_id(std::size_t volley) const { return 2 * number_ + volley; }

  // The two witnesses that were sent the most, if anything.
  [[nodiscard]] wire::Few<const Witness*, 2> carriers() const;
  // The lesser of those two. None if neither has answered.
  [[nodiscard]] std::optional<Duration> carriers_growth() const;
  [[nodiscard]] double lost_share() const;

  std::uint8_t number_;
  wire::Few<Witness, kMostWitnesses> witnesses_;
  std::int64_t load_;
  std::int64_t lead_in_;  // What is left of it.
  Rate pace_;
  std::size_t pings_ = 0;
  std::int64_t sent_ = 0;
  std::array<Instant, 2> volleys_;
  Instant over_at_ = kNever;
};

}  // namespace mixcast
