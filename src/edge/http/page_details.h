#pragma once

#include <memory>
#include <string>

#include "base/result.h"

namespace mixcast {

// A picture that the watch page shows while there is no video.
struct Poster {
  // Everyone who comes early fetches it, over a server's uplink.
  static constexpr std::size_t kMaxBytes = 300'000;

  std::string bytes;
  std::string type;
  std::string sha256;  // In hex.
};
using SharedPoster = std::shared_ptr<const Poster>;

Result<SharedPoster> make_poster(std::string bytes);

// What the organizer has the watch page say. Each may be empty.
struct PageDetails {
  std::string title;
  std::string starts_at;  // RFC 3339.
  SharedPoster poster;
  // For edges: that of `broadcast --web`, if it serves the past.
  std::uint16_t past_port = 0;
  std::uint32_t event = 0;  // The API's id.
  int mesh_percent = 100;   // The share of pages that may join the mesh.
  bool browser_rtp = true;  // Pages may send to each other that way.
  bool is_carried = false;  // The video is a site's own HLS, which only that site's player can play.

  bool operator==(const PageDetails&) const = default;
};

}  // namespace mixcast
