#pragma once

#include <deque>
#include <map>

#include "base/random.h"
#include "protocol/transport/guards.h"
#include "protocol/transport/overflow_detector.h"

namespace mixcast {

// A drop-tail buffer that a guarded video stream shares with a TCP upload. The stream never adapts by itself:
// what the guards hold back for a second is dropped.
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
    double stream_passed = 0;  // The guards, not the buffer.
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
    double owed = 0;   // Datagrams.
    int sent = 0;
    int next = 0;
    int missing = 0;
  };

  void make_frame();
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

  // CUBIC (RFC 9438), in segments.
  bool uploads_ = false;
  std::multimap<Instant, bool> in_flight_;  // When its fate is known, and whether it came.
  double window_ = 10;
  double peak_ = 0;
  double as_reno_ = 0;
  Instant backed_off_ = kLongAgo;
  double tcp_bytes_ = 0;
};

}  // namespace mixcast
