#pragma once

#include <deque>
#include <map>

#include "protocol/mesh/supply/exchange.h"
#include "protocol/mesh/supply/viewer_policy.h"

namespace mixcast {

// A viewer's uplink with a drop-tail buffer, and its neighbors 10 to 50 ms beyond it. All are real
// Exchanges, so probes, reports and echoes go as they do in a mesh; only the stream is filler.
class Line {
 public:
  struct Path {
    Duration delay;
    bool lies = false;         // Says that all of a second's datagrams came in one instant.
    bool hides_queue = false;  // Says that none has waited anywhere.
    double loss = 0;
    Instant last_left = kLongAgo;                            // The buffer.
    std::array<Instant, 2> last_passed{kLongAgo, kLongAgo};  // At each end.
  };

  Line(Rate rate, std::uint64_t seed, int neighbors = 5);

  void run_for(Duration span);
  [[nodiscard]] Rate estimate() const { return hosts_[0].exchange.uplink().capacity(); }
  // Of the waits in the buffer since the last call.
  [[nodiscard]] Duration take_queue_p95();
  [[nodiscard]] std::int64_t bytes_sent() const {
    return static_cast<std::int64_t>(hosts_[0].exchange.counters().bytes_sent);
  }
  // The line carries nothing for so long, and its buffer keeps what it is handed.
  void hiccup(Duration length) { idle_at_ = std::max(idle_at_, now_) + length; }

  Rate rate;
  Duration buffer = 300ms;
  // Like tbf: a datagram must fit into the buffer whole, so a small one passes where a large one is dropped.
  bool counts_bytes = false;
  bool fair = false;        // Like fq_codel: a small datagram waits only behind those of its own path.
  int receivers = INT_MAX;  // So many neighbors hold a seat, and get the stream.
  double load = 0.9;        // The share of its estimate that the viewer would send.
  Duration others_queue{};  // Another program keeps the buffer this full.
  double loss = 0;          // At random, after the buffer,
  int loss_burst = 1;       // so many in a row.
  Duration jitter{};        // The mean of an exponential extra at each end. A path keeps its order,
  double reorder = 0;       // but for this share, which is held for 10 ms.
  Duration batch = 1us;     // Neighbors read this often, and have no stamps from the kernel.
  std::vector<Path> paths;

 private:
  struct Host {
    Host(int max_links, ExchangeConfig config, const Seed& seed);

    Neighborhood neighbors;
    Store store;
    ViewerPolicy policy{false};
    Exchange exchange;
  };
  struct Flight {
    int from;
    int to;
    Bytes bytes;
    Instant sent;
  };

  void step();
  void deliver(Instant arrived, Flight& flight);
  void push_filler();
  void send(int from, const Transmit& transmit);
  [[nodiscard]] bool loses(const Path& path);
  [[nodiscard]] Instant cross(Path& path, Instant left);
  [[nodiscard]] std::optional<Instant> leave_buffer(Path& path, std::size_t bytes);

  Random random_;
  std::deque<Host> hosts_;  // The viewer is the first.
  Instant now_{1h};
  Instant idle_at_ = now_;
  Instant next_filler_ = now_;
  std::multimap<Instant, Flight> flights_;
  int losing_ = 0;
  std::vector<Duration> waits_;
  std::array<std::uint8_t, kMaxDatagram> scratch_{};
};

}  // namespace mixcast
