#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/rung.h"
#include "base/units.h"

namespace mixcast::lab::web {

// web/stream/downlink.js: the bandwidth of a downlink that the HTTP stream has filled.
class Downlink {
 public:
  void note_clock(Instant now, Instant sent);
  void note_bytes(Instant now, std::int64_t bytes);
  // None unless the line is full.
  [[nodiscard]] std::optional<Rate> bandwidth(Instant now) const;

 private:
  [[nodiscard]] Duration queued(Instant now) const;

  std::optional<Instant> clock_sent_;
  Duration queued_{};
  std::optional<Instant> counting_since_;
  std::int64_t bytes_ = 0;
};

// web/stream/rung_choice.js: which rung the page takes from the HTTP stream.
class RungChoice {
 public:
  struct Offer {
    std::string name;
    int height = 0;
    Rate rate;
    bool live = true;
  };

  explicit RungChoice(int max_height) : max_height_(max_height) {}

  void set_ladder(std::vector<Offer> rungs, Rung base);
  // Whether `rung` is too much for the downlink. Another rung would have `left` to come.
  bool note_bandwidth(Instant now, Rung rung, Rate bandwidth, Duration left);
  void cap_at(Instant now, Rung rung);
  // The rest before a climb begins anew.
  void hold(Instant now) { capped_ = now; }
  // With the rung that arrives.
  void advance(Instant now, Rung rung);

  [[nodiscard]] Rung wanted() const;
  // Those of a request for it.
  [[nodiscard]] std::string options() const;
  // Null for a rung that it does not know.
  [[nodiscard]] const Offer* find(Rung rung) const;

 private:
  [[nodiscard]] Rung highest(const auto& fits) const;

  int max_height_;
  std::vector<Offer> rungs_;
  Rung base_ = kTopRung;
  Rung cap_ = kMaxRungs;
  Instant capped_ = kLongAgo;
  Instant climbed_ = kLongAgo;
  Rung failed_ = kWholeStream;
  std::optional<Duration> rest_;  // Before the next try of that rung.
};

}  // namespace mixcast::lab::web
