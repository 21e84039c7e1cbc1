#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "origin/ingest/hls/download.h"
#include "origin/ingest/hls/lineup.h"

namespace mixcast::ingest::hls {

// Where a live stream is, and what is wanted of it.
struct Site {
  std::string url;
  Wishes wishes;
  std::shared_ptr<http::Session> session = std::make_shared<http::Session>(url);
};

struct Trouble {
  std::string why;
  bool is_refusal = false;  // It was understood, and is not supported. Anything else may pass.
};

// Its tracks have whole URLs.
tl::expected<Lineup, Trouble> fetch_lineup(http::Downloader& downloader, const Site& site);
// Fails for what cannot be followed, or not be used as the wishes say.
tl::expected<Playlist, Trouble> fetch_playlist(http::Downloader& downloader, const std::string& url,
                                               const Wishes& wishes, std::string& last_url);

// Fetches each new segment of a lineup's tracks, on a thread for each, whatever fails meanwhile.
// What the organizer should know goes to tell().
class Follower {
 public:
  // With `takes_newest` it begins with the segment that is newest now, and else with the next. Playlists are
  // never written at one instant, so that is the newest which all have.
  // `lose` hears of listed segments that are given up, on any thread.
  Follower(Site site, Lineup lineup, bool takes_newest, std::function<void(std::string_view)> lose);

  // Each track's come in order.
  [[nodiscard]] std::optional<Download> await(Instant until);
  // Whether every playlist has ended, and all of it has been taken.
  [[nodiscard]] bool has_ended();
  // Whether the master playlist now has other tracks.
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }

 private:
  class TrackFollower;

  void note_target(Duration target);
  void add(Download download, const std::stop_token& stop);

  const Site site_;
  const Lineup lineup_;
  const std::function<void(std::string_view)> lose_;
  std::atomic<bool> is_outdated_ = false;
  std::mutex mutex_;  // For the next four.
  std::condition_variable_any changed_;
  std::deque<Download> downloads_;
  std::vector<bool> ended_;
  Duration longest_target_{};
  std::vector<std::jthread> threads_;
};

}  // namespace mixcast::ingest::hls
