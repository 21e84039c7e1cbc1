#pragma once

#include <vector>

#include "lab/record/histogram.h"
#include "lab/record/hot_memory.h"
#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// Datagrams are encrypted, so from outside only its size tells a coded packet. A thin stream has smaller
// blocks.
inline int least_coded_bytes(Rate bitrate) {
  return std::clamp(static_cast<int>(bitrate.to_kbps() / 2), 250, 400);
}

// The hosts that one viewer exchanged coded packets with, in any window of one second.
class NeighborCounter {
 public:
  // Returns how many there are if `host` is new among them, and 0 otherwise.
  int note(Duration at, int host) {
    const auto known = std::ranges::find(seen_, host, &Seen::host);
    if (known != seen_.end() && at - known->at < 1s) {
      known->at = at;
      return 0;
    }
    std::erase_if(seen_, [at](const Seen& seen) { return at - seen.at >= 1s; });
    seen_.push_back({at, host});
    return static_cast<int>(seen_.size());
  }
  void list_hot(HotMemory& hot) const { hot.add_all(seen_); }

 private:
  struct Seen {
    Duration at;
    int host;
  };
  std::vector<Seen> seen_;
};

// What the network saw, in whole IP packets. Bytes that a buffer drops still count as sent.
struct Traffic {
  struct Second {
    std::int64_t viewer_bytes = 0;
    std::int64_t server_bytes = 0;  // Origin, trackers, edges and static hosts.
  };

  void viewer_sent(Duration at, std::size_t bytes) { second(at).viewer_bytes += bytes; }
  void server_sent(Duration at, std::size_t bytes) { second(at).server_bytes += bytes; }
  void sent(Duration at, Role by, bool is_tcp, int bytes) {
    by == Role::kViewer ? viewer_sent(at, bytes) : server_sent(at, bytes);
    if (by == Role::kEdge) edge_bytes += bytes;
    if (by == Role::kEdge && is_tcp) stream_bytes += bytes;
    if (by == Role::kStaticHost) page_bytes += bytes;
  }
  // For each coded packet that a viewer sends or receives.
  void coded(NeighborCounter& viewer, Duration at, int other_host) {
    neighbors_max = std::max(neighbors_max, viewer.note(at, other_host));
  }
  void merge(const Traffic& other) {
    for (std::size_t i = 0; i < other.seconds.size(); ++i) {
      viewer_sent(1s * i, other.seconds[i].viewer_bytes);
      server_sent(1s * i, other.seconds[i].server_bytes);
    }
    edge_bytes += other.edge_bytes;
    stream_bytes += other.stream_bytes;
    page_bytes += other.page_bytes;
    relay_bytes += other.relay_bytes;
    uplink_queue.merge(other.uplink_queue);
    tab_cpu.merge(other.tab_cpu);
    neighbors_max = std::max(neighbors_max, other.neighbors_max);
  }

  std::vector<Second> seconds;
  std::int64_t edge_bytes = 0;        // Of the servers' bytes.
  std::int64_t stream_bytes = 0;      // Of the edges' bytes, those by HTTP.
  std::int64_t page_bytes = 0;        // Of the servers' bytes, the static hosts'.
  std::int64_t relay_bytes = 0;       // Of the viewers'.
  Histogram uplink_queue{100us, 2s};  // How long each packet waited in a viewer's uplink buffer.
  Histogram tab_cpu{10ms, 10s};       // What each simulated browser worked for the mesh, in each second.
  int neighbors_max = 0;

 private:
  Second& second(Duration at) {
    const std::size_t index = std::max(at, Duration::zero()) / 1s;
    if (index >= seconds.size()) seconds.resize(index + 1);
    return seconds[index];
  }
};

}  // namespace mixcast::lab
