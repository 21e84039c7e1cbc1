#pragma once

#include "base/rate_meter.h"
#include "media/counter_joiner.h"
#include "viewer/player/feed.h"
#include "viewer/player/progress.h"

namespace mixcast {

// What a viewer gives its page: the video, and a status. `mixcast watch` serves both over HTTP, and a viewer
// that runs in the browser hands them over itself.
class Showing {
 public:
  // For its viewer: the page's players need the rest of the 6 s.
  static constexpr Duration kMostDelay = 5s;

  // The page's own players need no CounterJoiner, and so get the very bytes that were published.
  explicit Showing(std::optional<Rate> max_upload, bool joins_counters = true)
      : max_upload_(max_upload), joins_counters_(joins_counters) {}

  void set_max_upload(std::optional<Rate> most) { max_upload_ = most; }
  void set_ladder(const Ladder& ladder) { ladder_ = ladder; }
  // The name of the rung that the person has chosen, or empty.
  void set_wish(std::string name) { wish_ = std::move(name); }
  void note(Instant now, ViewerEvent event);
  // About once a second.
  void update(Instant now, const ViewerStats& stats);

  [[nodiscard]] const Ladder& ladder() const { return ladder_; }
  [[nodiscard]] PlayerFeed& feed() { return feed_; }
  [[nodiscard]] bool ended(Instant now) const { return progress_.state(now) == Progress::State::kEnded; }
  [[nodiscard]] std::string status_json(Instant now) const;

 private:
  [[nodiscard]] std::string rung_name() const;

  std::optional<Rate> max_upload_;
  bool joins_counters_;
  Ladder ladder_;
  std::string wish_;
  Rung rung_ = kWholeStream;  // Of the last played segment.
  CounterJoiner counters_;
  PlayerFeed feed_;
  Progress progress_;
  ViewerStats stats_;
  RateMeter upload_;
};

}  // namespace mixcast
