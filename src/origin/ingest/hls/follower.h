#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "origin/ingest/hls/site.h"
#include "origin/ingest/hls/track_follower.h"

namespace mixcast::ingest::hls {

// Runs a TrackFollower for each of a lineup's tracks, on a thread of its own and over HTTP, until the master
// playlist has other tracks. What the organizer should know goes to tell().
class Follower {
 public:
  struct Handover {
    std::size_t track = 0;
    std::optional<Download> download;
    Account account;
  };

  // There is a start for each track. `lose` hears of listed segments that are given up, on any thread.
  Follower(Site site, Lineup lineup, const std::vector<TrackFollower::Start>& starts,
           std::function<void(std::string_view)> lose);

  // Each track's come in order.
  [[nodiscard]] std::optional<Handover> await(Instant until);
  // Whether every playlist has ended, and all of it has been taken.
  [[nodiscard]] bool has_ended();
  // Whether the master playlist has other tracks, and all that had come has been taken.
  [[nodiscard]] bool is_outdated();
  // See TrackFollower::overdue(). It is empty if no track has any.
  [[nodiscard]] std::string overdue();

 private:
  class Fetcher;
  struct State {
    Duration target{};
    std::string overdue;
    bool has_ended = false;
    bool is_done = false;
  };

  void run(std::size_t track, const TrackFollower::Start& start, const std::stop_token& stop);

  const Site site_;
  const Lineup lineup_;
  const std::function<void(std::string_view)> lose_;
  std::atomic<bool> has_other_tracks_ = false;
  std::mutex mutex_;  // For the next three.
  std::condition_variable_any changed_;
  std::deque<Handover> handovers_;
  std::vector<State> states_;  // By track.
  std::vector<std::jthread> threads_;
};

}  // namespace mixcast::ingest::hls
