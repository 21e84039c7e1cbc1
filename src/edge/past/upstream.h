#pragma once

#include "edge/past/source.h"
#include "platform/os/system.h"

namespace mixcast::past {

struct UpstreamOptions {
  std::vector<std::string> origins;  // The URLs of their web servers, without a path.
  // Those are the hosts of the link's trackers, where an edge may answer too: even this very one.
  bool are_guessed = false;
  Path cache_folder = "/var/tmp";
  std::uint64_t cache_mb = 50'000;
  double share = 1;  // This stage's, of the disk.
};

// If it names none: where `broadcast` has its web server by default, for each of a link's trackers.
void guess_origins(UpstreamOptions& options, const std::vector<std::string>& trackers);

// Takes the past from the origin whose archive is furthest ahead, verifies it, and keeps it on disk.
// Unless `web_port` is 0, each origin's host is asked there too. It must outlive the source.
[[nodiscard]] std::shared_ptr<Source> make_upstream(const ChannelId& channel, UpstreamOptions options,
                                                    const std::atomic<std::uint16_t>& web_port);

}  // namespace mixcast::past
