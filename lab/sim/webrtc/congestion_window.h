#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/units.h"

namespace mixcast::lab::webrtc {

// What has come. Packets are numbered from 1.
struct Sack {
  // Chromium reports no more runs than these. What has come beyond them stays in the sender's window.
  static constexpr std::size_t kMostRuns = 20;

  struct Run {
    std::uint32_t first = 0;
    std::uint32_t last = 0;
  };

  std::uint32_t cumulative = 0;
  std::vector<Run> runs;  // Each lies behind a hole. The lowest is first.

  [[nodiscard]] bool has(std::uint32_t number) const {
    return number <= cumulative || std::ranges::any_of(runs, [&](const Run& run) {
             return run.first <= number && number <= run.last;
           });
  }
  [[nodiscard]] std::span<const Run> reported() const {
    return std::span{runs}.first(std::min(runs.size(), kMostRuns));
  }
  void add(std::uint32_t number);
  // Waits for nothing up to here.
  void skip_to(std::uint32_t number);
};

// SCTP's congestion control (RFC 9260, section 7) with the numbers of Chromium's dcSCTP, for a channel that
// resends nothing. It starts at ten packets, and grows only while it is full. A loss halves it, to no fewer
// than four. After a timeout it holds one. The receiver is told to pass only the first hole, so many holes
// take a round trip each.
class CongestionWindow {
 public:
  static constexpr int kMtu = 1191;

  [[nodiscard]] bool has_room(int bytes) const { return in_flight_ == 0 || in_flight_ + bytes <= window_; }
  // A small window asks for every packet to be acknowledged at once.
  [[nodiscard]] bool is_small() const { return window_ < kFirstWindow; }
  // The receiver is to wait for nothing up to here. Zero if it need not be told.
  [[nodiscard]] std::uint32_t abandoned() const;

  void note_sent(Instant now, std::uint32_t number, int bytes);
  void handle_sack(Instant now, const Sack& sack);
  // Whether it has timed out just now.
  bool tick(Instant now);

 private:
  static constexpr int kFirstWindow = 10 * kMtu;

  struct Sent {
    Instant at;
    std::uint32_t number = 0;
    int bytes = 0;  // Zero once it has been acknowledged or given up.
    int misses = 0;
    bool lost = false;
  };

  void grow(int acknowledged, bool was_full);
  void halve();
  [[nodiscard]] Duration timeout() const;

  std::vector<Sent> sent_;  // Beyond the cumulative acknowledgement.
  int in_flight_ = 0;
  int window_ = kFirstWindow;
  int threshold_ = 1 << 30;
  int credit_ = 0;
  std::uint32_t recovering_until_ = 0;
  Duration round_trip_{};
  int timeouts_ = 0;  // In a row.
  Instant times_out_ = kNever;
};

}  // namespace mixcast::lab::webrtc
