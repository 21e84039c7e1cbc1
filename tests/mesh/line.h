#pragma once

#include <deque>
#include <map>

#include "mesh/supply/exchange.h"

namespace mixcast {

// A viewer's uplink with a drop-tail buffer, and five neighbors 10 to 50 ms beyond it. All are real
// Exchanges, so probes, reports and echoes go as they do in a mesh; only the stream is filler.
class Line {
 public:
  static constexpr int kNeighbors = 5;

  struct Path {
    Duration delay;
    bool lies = false;  // Says that every train came in an instant.
    Instant last_arrival = kLongAgo;
  };

  Line(Rate rate, std::uint64_t seed);

  void run_for(Duration span);
  [[nodiscard]] Rate estimate() const { return hosts_[0].uplink.capacity(); }
  // Of the waits in the buffer since the last call.
  [[nodiscard]] Duration take_queue_p95();

  Rate rate;
  Duration buffer = 300ms;
  double load = 0.9;        // The share of its estimate that the viewer would send.
  Duration others_queue{};  // Another program keeps the buffer this full.
  double loss = 0;          // At random, after the buffer.
  std::vector<Path> paths;

 private:
  struct Flight {
    int from;
    int to;
    Bytes bytes;
  };

  void step();
  void deliver(Instant arrived, Flight& flight);
  void push_filler();
  void send(int from, const Transmit& transmit);
  [[nodiscard]] std::optional<Instant> leave_buffer(std::size_t bytes);

  Random random_;
  std::deque<Exchange> hosts_;  // The viewer is the first.
  Instant now_{1h};
  Instant idle_at_ = now_;
  Instant next_filler_ = now_;
  std::multimap<Instant, Flight> flights_;
  std::vector<Duration> waits_;
  std::array<std::uint8_t, kMaxDatagram> scratch_{};
};

}  // namespace mixcast
