#pragma once

#include <array>
#include <optional>
#include <utility>

#include "base/units.h"

namespace mixcast {

// Measures a viewer's downlink while it is full. A link that has a queue, or drops, delivers at exactly its
// bandwidth. So a hiccup, whose backlog drains fast, does not look like a narrow line. A sender's queue or an
// congestion window delays datagrams too, but lets them through unevenly, so only windows that agree are
// believed.
class DownlinkGauge {
 public:
  struct Arrival {
    Instant at;
    std::size_t bytes = 0;
    Duration queued{};  // How much longer it took than the fastest on its path.
    double loss = 0;    // The share of recent datagrams, from all neighbors.
  };

  struct Reading {
    Rate bandwidth;
    int windows = 0;     // In a row, that were full at about this rate. A flood counts twice.
    bool drops = false;  // Its buffer is too short for a queue.
  };

  // For each datagram from a neighbor.
  void note(const Arrival& arrival);
  // For any other. It is not known how long that waited.
  void note_stray(Instant at, std::size_t bytes);

  // One for each window through which the link was full.
  [[nodiscard]] std::optional<Reading> take() {
    return std::exchange(fresh_, false) ? std::optional{reading_} : std::nullopt;
  }
  // Whether a short queue has stood for a while. That is the first sign of a link that fills.
  [[nodiscard]] bool strained() const;
  // The most that it has delivered in the last half second or so. The bandwidth is at least that.
  [[nodiscard]] Rate peak() const;

 private:
  void read(Rate rate, bool drops, bool floods, bool overflows);
  void count(Instant at, std::size_t bytes);

  std::array<std::int64_t, 7> slots_{};  // Bytes, oldest first.
  Instant slot_ends_ = kLongAgo;
  Instant since_ = kNever;
  Instant last_ = kLongAgo;
  Instant relaxed_ = kLongAgo;
  Instant resumed_ = kLongAgo;  // After the last silence.
  Instant reopens_until_ = kLongAgo;
  Duration first_queued_{};  // At `since_`.
  std::int64_t bytes_ = 0;
  Reading reading_;
  Instant read_at_ = kLongAgo;
  bool fresh_ = false;
  bool has_strays_ = false;  // Since `since_`.
};

}  // namespace mixcast
