#pragma once

#include <deque>
#include <map>

#include "base/random.h"
#include "lab/network/cubic.h"
#include "protocol/transport/guards.h"
#include "protocol/transport/overflow_detector.h"

namespace mixcast {

// A drop-tail buffer that a guarded video stream shares with a TCP upload. The stream's lanes all have
// another way, which those beyond a link's limit take. They come back as they do in Lanes.
class Bottleneck {
 public:
  struct Setup {
    Rate line = Rate::kbps(5000);
    Duration buffer = 200ms;
    Duration round_trip = 60ms;
    Rate stream = Rate::kbps(4000);
    int links = 1;  // That share the stream evenly.
    double loss = 0;
    Duration jitter{};  // The mean of an exponential extra at each end. A path keeps its order.
    bool guarded = true;
    std::uint64_t seed = 1;
  };
  // Of what was sent in one run_for().
  struct Shares {
    double tcp_of_line = 0;
    double stream_passed = 0;  // What the guards have left on this path.
  };

  explicit Bottleneck(const Setup& setup);

  void set_upload(bool runs) { uploads_ = runs; }
  // The line carries nothing for so long.
  void hiccup(Duration length) { idle_at_ = std::max(idle_at_, now_) + length; }
  Shares run_for(Duration span);
  [[nodiscard]] const Guards& guards() const { return guards_; }

 private:
  struct Arrival {
    Instant at;
    Duration queued;
    int number;
  };
  struct Link {
    std::deque<Instant> waiting;
    std::deque<Arrival> flights;
    std::deque<std::pair<Instant, std::pair<std::uint8_t, Guard::Report>>> reports;
    OverflowDetector detector;
    Instant last_arrival = kLongAgo;
    Duration queue{};  // Smoothed, as a round trip is.
    int moved = 0;     // Lanes.
    Instant yielded = kLongAgo;
    double owed = 0;  // Datagrams.
    int sent = 0;
    int next = 0;
    int missing = 0;
  };

  void make_frame();
  void move_lanes(std::size_t index);
  void send(std::size_t index);
  void receive(std::size_t index);
  void run_tcp();
  [[nodiscard]] std::optional<Instant> pass(int bytes);

  Setup setup_;
  Random random_{setup_.seed};
  Guards guards_;
  std::vector<Link> links_;
  Instant now_{1h};
  Instant idle_at_ = now_;
  Instant pacer_ = now_;
  int frames_ = 0;
  double made_ = 0;
  double passed_ = 0;

  bool uploads_ = false;
  std::multimap<Instant, bool> in_flight_;  // When its fate is known, and whether it came.
  lab::Cubic window_;
  double tcp_bytes_ = 0;
};

}  // namespace mixcast
