#include "monitor/gauges.h"

namespace mixcast {
namespace {

Metric sent(std::uint64_t bytes) { return {"sent_bytes_total", "Whole IP packets sent to the mesh.", bytes}; }
Metric dropped(std::uint64_t count) {
  return {"dropped_datagrams_total", "Malformed, replayed and forged datagrams.", count};
}
Metric neighbors(int count) { return {"neighbors", "Hosts with an open link.", count}; }
Metric uplink(Rate rate) {
  return {"uplink_bytes_per_second", "What this host can send, as told or found.", rate};
}
Metric delay(Duration span) {
  return {"playback_delay_seconds",
          "How far behind live a viewer plays. At the origin: the most that any may.", span};
}

std::optional<std::string> unless(bool healthy, const char* ailment) {
  return healthy ? std::nullopt : std::optional<std::string>{ailment};
}

std::vector<Metric> viewer_metrics(const ViewerStats& stats) {
  return {
      sent(stats.bytes_sent),
      dropped(stats.dropped),
      neighbors(stats.neighbors),
      uplink(stats.uplink),
      delay(stats.delay),
      {"viewer_played_segments_total", "Segments played.", stats.played},
      {"viewer_skipped_segments_total", "Segments skipped.", stats.skipped},
      {"viewer_poisoned_segments_total", "Segments that failed verification.", stats.poisoned},
      {"viewer_banned_neighbors_total", "Neighbors banned.", stats.banned},
      {"viewer_received_packets_total", "Coded packets received.", stats.coded_received},
      {"viewer_redundant_packets_total", "Coded packets that raised no rank.", stats.coded_redundant},
      {"viewer_sent_packets_total", "Coded packets sent.", stats.coded_sent},
      {"viewer_decode_age_seconds", "The typical age of recent segments when decoded.", stats.decode_age}};
}

}  // namespace

Vitals tracker_vitals(const Tracker& tracker, const AudienceSummary& all) {
  const TrackerStats stats = tracker.stats();
  return {{{"tracker_sent_bytes_total", "Whole IP packets sent.", stats.bytes_sent},
           {"tracker_dropped_datagrams_total", "Malformed, replayed and forged datagrams.", stats.dropped},
           {"tracker_requests_total", "Requests from viewers.", stats.requests},
           {"tracker_joins_total", "Viewers admitted.", stats.joins},
           {"tracker_refusals_total", "Times that a viewer was told to retry.", stats.refusals},
           {"tracker_introductions_total", "Introductions sent.", stats.introductions},
           {"audience_viewers", "Viewers known to the tracker.", all.viewers},
           {"audience_receiving_viewers", "Viewers that have the stream.", all.receiving},
           {"audience_decode_age_median_seconds", "The median viewer's decode age.", all.decode_age_p50},
           {"audience_decode_age_slowest_seconds", "The decode age that 99% of viewers beat.",
            all.decode_age_p99},
           {"audience_on_time_ratio", "The share of segments played on time.", all.on_time_share},
           {"audience_uplink_bytes_per_second", "What all viewers could send.", all.upload_capacity},
           {"audience_upload_bytes_per_second", "What all viewers send.", all.upload_used}},
          unless(stats.knows_origin, "no origin has announced itself")};
}

std::function<void(const ViewerStats&)> report_viewer(Report report) {
  return [report = std::move(report), played = std::uint64_t{0}](const ViewerStats& stats) mutable {
    const bool playing = stats.played > std::exchange(played, stats.played);
    report({viewer_metrics(stats), unless(playing, stats.neighbors == 0 ? "no neighbors" : "no video")});
  };
}

Vitals OriginGauge::vitals(Instant now, const OriginStats& stats) const {
  return {{sent(stats.bytes_sent),
           dropped(stats.dropped),
           neighbors(stats.neighbors),
           uplink(uplink_),
           delay(delay_),
           {"origin_published_segments_total", "Segments stored and published.", stats.published},
           {"origin_sent_packets_total", "Coded packets sent.", stats.coded_sent},
           {"input_bytes_per_second", "The rate of the input.", input_.rate(now)},
           {"input_keyframe_interval_seconds", "The longest recent time between keyframes.",
            input_.keyframe_interval(now)}},
          unless(input_.live(now), "nothing is being published")};
}

}  // namespace mixcast
