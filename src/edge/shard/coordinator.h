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
  std::string region;
  bool shares_cores = false;  // Each shard has its core together with a thread of the web server.
  bool in_house = false;
  std::vector<Subnet> serves;  // If so. By default, the address at which the trackers see the edge.

  // The feeder lends a little to the origin's own mesh. All shards wait for its one thread, so it must not
  // become the server of those whom they turn away.
  [[nodiscard]] Rate feeder_uplink() const { return std::min(uplink * 0.1, Rate::kbps(30'000)); }
  // An in-house edge's uplink is its LAN's. The network's line is not the event's to use.
  [[nodiscard]] std::optional<Rate> most_lent() const {
    return in_house ? std::optional{Rate{}} : std::nullopt;
  }
  // 1 where the line or the busiest core has no more to give to newcomers.
  [[nodiscard]] double load_of(Rate sending, double busy) const;
  [[nodiscard]] Rate shard_uplink() const { return uplink * (1.0 / shards); }
};

// Ties an edge's parts together: it adds up what they measure, for the trackers, and shares out what is left.
class Coordinator {
 public:
  struct ShardStatus {
    ShardStats stats;
    double busy = 0;
    Instant time = kLongAgo;
    double cpu = 0;  // `busy`, without the waits for a core.
  };
  struct Survey {
    EventTime wall_clock;
    std::vector<ShardStatus> shards;
    bool draining = false;
    // Of the web server.
    std::string url;
    int http_viewers = 0;  // Who stay on the stream, outside the mesh.
    std::uint64_t http_bytes = 0;
    double http_busy = 0;
    // Of that. Those who are refused cause it too, so it is no cost of the streams.
    double http_handshaking = 0;
    double http_waiting = 0;       // Of the rest, for a core.
    Rate http_booked;              // By the open streams. What is measured lags a second behind a crowd.
    std::uint64_t hls_bytes = 0;   // Asked for. A full line sends fewer.
    std::uint64_t past_bytes = 0;  // They are not among `http_bytes`.
    Experience http_experience;
  };
  struct Plan {
    ShardConditions conditions;  // For each shard.
    Rate stream_bandwidth;
    Rate bandwidth_to_resume;          // The most, for the lowest rung and for those who have had a picture.
    std::vector<Address> open_shards;  // Those with room.
    Rung base = kWholeStream;          // The lowest of the shards' base rungs.
    double shard_cpu = 0;              // On a core that the web server shares.
  };

  Coordinator(Instant now, EdgeConfig config, const Viewer& feeder, Registration& registration)
      : config_(std::move(config)), feeder_(feeder), registration_(registration), surveyed_(now) {}

  // Call it every kEdgeReportPeriod.
  Plan update(Instant now, const Survey& survey);
  [[nodiscard]] const tracking::EdgeReport& report() const { return report_; }
  [[nodiscard]] const tracking::Figures& figures() const { return figures_; }
  // What live viewers take. The past gives way to them.
  [[nodiscard]] Rate live_sending() const { return Rate::kbps(udp_.kbps + http_.kbps); }

 private:
  // Of a rising count, over about the last `memory_s`.
  struct Meter {
    std::uint64_t bytes = 0;
    double kbps = 0;
    double memory_s = 1;

    void note(Duration elapsed, std::uint64_t total);
  };

  [[nodiscard]] std::vector<Subnet> served_networks() const;
  [[nodiscard]] std::vector<tracking::LanReport> lans(const Survey& survey) const;
  // Returns what the streams may take in all.
  double share_cores(Instant now, const Survey& survey, Plan& plan);
  void write_report(Instant now, const Survey& survey, bool can_admit);
  void write_figures(const Survey& survey, bool can_admit);
  // Of the line, the busiest core or the seats, whichever is scarcest. At 1 the edge is full.
  [[nodiscard]] double load(const Survey& survey, bool can_admit) const;
  // How many viewers of the lowest rung would take as much as the HLS players do.
  [[nodiscard]] double hls_streams(const std::optional<EventState>& event) const;

  EdgeConfig config_;
  const Viewer& feeder_;
  Registration& registration_;
  Instant surveyed_;
  Meter udp_;
  Meter lent_;  // Of that, by the feeder.
  Meter http_;
  Meter hls_{.memory_s = 4};  // Players ask for a new chunk all at once.
  Meter past_;
  CpuBudget web_cpu_{CpuBudget::kHttpsCost};
  tracking::EdgeReport report_;
  tracking::Figures figures_;
};

}  // namespace mixcast
