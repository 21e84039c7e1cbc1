#pragma once

#include "edge/shard/registration.h"
#include "edge/shard/shard.h"

namespace mixcast {

class Viewer;

struct EdgeConfig {
  tracking::EdgeCredential credential;
  Rate uplink;
  int shards = 1;
  int viewers_per_shard = 2000;
  std::uint16_t first_port = 0;
  std::optional<Address> public_host;  // By default, where the trackers see the edge.

  // The feeder lends a little to the origin's own mesh. All shards wait for its one thread, so it must not
  // become the server of those whom they turn away.
  [[nodiscard]] Rate feeder_uplink() const { return std::min(uplink * 0.1, Rate::kbps(30'000)); }
  [[nodiscard]] Rate shard_uplink() const { return uplink * (1.0 / shards); }
};

// Ties an edge's parts together: it adds up what they measure, for the trackers, and shares out what is left.
class Coordinator {
 public:
  struct ShardStatus {
    ShardStats stats;
    double busy = 0;
    Instant time = kLongAgo;
  };
  struct Survey {
    EventTime wall_clock;
    std::vector<ShardStatus> shards;
    bool draining = false;
    // Of the web server.
    std::string url;
    int http_viewers = 0;
    std::uint64_t http_bytes = 0;
    double http_busy = 0;
    double http_handshaking =
        0;             // Of that. Those who are refused cause it too, so it is no cost of the streams.
    Rate http_booked;  // By the open streams. What is measured lags a second behind a crowd.
  };
  struct Plan {
    ShardConditions conditions;  // For each shard.
    Rate stream_bandwidth;
    Rate bandwidth_to_resume;          // The same, for viewers who have had a picture.
    std::vector<Address> open_shards;  // Those with room.
    Rung base = kWholeStream;          // The lowest of the shards' base rungs.
  };

  Coordinator(Instant now, EdgeConfig config, const Viewer& feeder, Registration& registration)
      : config_(std::move(config)), feeder_(feeder), registration_(registration), surveyed_(now) {}

  // Call it every kEdgeReportPeriod.
  Plan update(Instant now, const Survey& survey);
  [[nodiscard]] const tracking::EdgeReport& report() const { return report_; }

 private:
  // Of a rising count, over about the last second.
  struct Meter {
    std::uint64_t bytes = 0;
    double kbps = 0;

    void note(Duration elapsed, std::uint64_t total);
  };

  void write_report(Instant now, const Survey& survey, bool can_admit);

  EdgeConfig config_;
  const Viewer& feeder_;
  Registration& registration_;
  Instant surveyed_;
  Meter udp_;
  Meter lent_;  // Of that, by the feeder.
  Meter http_;
  tracking::EdgeReport report_;
};

}  // namespace mixcast
