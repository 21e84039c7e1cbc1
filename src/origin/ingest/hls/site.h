#pragma once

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
// What cannot be followed, or not be used as the wishes say, fails it or its entry.
tl::expected<Playlist, Trouble> fetch_playlist(http::Downloader& downloader, const std::string& url,
                                               const Wishes& wishes, Judging judging, std::string& last_url);

}  // namespace mixcast::ingest::hls
