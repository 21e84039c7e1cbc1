#include "origin/status/gauges.h"

namespace mixcast {
namespace {

// A segment waits for up to two commits, and viewers skip what is over a second late.
constexpr Duration kSlowestCommit = 700ms;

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
  return {sent(stats.bytes_sent),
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
          {"viewer_sent_packets_total", "Coded packets sent.", stats.coded_sent}};
}

}  // namespace

Vitals tracker_vitals(const Tracker& tracker, const AudienceSummary& all, const Pulse& pulse) {
  const TrackerStats stats = tracker.stats();
  const std::vector<tracking::EdgeReport> edges = tracker.edges().reports();
  Rate edges_sending;
  int edges_room = 0;
  for (const tracking::EdgeReport& edge : edges) {
    edges_sending.bits_per_second += edge.sending.bits_per_second;
    for (const int room : edge.rooms) edges_room += edge.serves.empty() ? room : 0;
  }
  Vitals vitals{
      {{"tracker_sent_bytes_total", "Whole IP packets sent.", stats.bytes_sent},
       {"tracker_dropped_datagrams_total", "Malformed, replayed and forged datagrams.", stats.dropped},
       {"tracker_requests_total", "Requests from viewers.", stats.requests},
       {"tracker_other_version_requests_total", "Requests in another version of the protocol.",
        stats.other_versions},
       {"tracker_joins_total", "Viewers admitted.", stats.joins},
       {"tracker_refusals_total", "Times that a viewer was told to retry.", stats.refusals},
       {"tracker_introductions_total", "Introductions sent.", stats.introductions},
       {"tracker_errands_total", "Signals and introductions given to browsers for other trackers.",
        stats.errands},
       {"tracker_browsers", "Browsers that keep to this tracker.", stats.browsers - stats.browsers_elsewhere},
       {"tracker_referrals_total", "Times that a joiner was sent to an edge.", stats.referrals},
       {"edges", "Edges that the tracker lists.", edges.size()},
       {"edges_room_viewers", "How many more joiners all edges would admit now.", edges_room},
       {"edges_sending_bytes_per_second", "What all edges send.", edges_sending},
       {"audience_receiving_viewers", "Viewers that have the stream, at most 8 of one address.",
        all.receiving},
       {"audience_relays", "Relays known to the tracker.", all.relays},
       {"audience_waiting_viewers", "Viewers that wait for a place, since upload is short.", all.shed},
       {"audience_decode_age_median_seconds", "The median viewer's decode age.", all.decode_age_p50},
       {"audience_decode_age_slowest_seconds", "The decode age that 99% of viewers beat.",
        all.decode_age_p99},
       {"audience_uplink_bytes_per_second", "What all viewers could send.", all.upload_capacity},
       {"audience_safety_net_bytes_per_second", "What all viewers take from the safety net.", all.net_rate},
       {"audience_upload_bytes_per_second", "What all viewers send.", all.upload_used}},
      unless(stats.knows_origin,
             stats.other_versions == 0
                 ? "no origin has announced itself"
                 : "no origin has announced itself, but a mixcast of another version has asked")};
  vitals.add(pulse.vitals());
  return vitals;
}

void ViewerGauge::note(Instant now, const ViewerEvent& event) {
  if (const auto* decoded = std::get_if<Decoded>(&event)) decode_ages_.add(decoded->age);
  if (const auto* played = std::get_if<Played>(&event)) play_ages_.add(played->age);
  if (const auto* retry = std::get_if<RetryLater>(&event)) {
    retry_ = *retry;
    told_to_retry_ = now;
  }
}

Vitals ViewerGauge::vitals(Instant now, const ViewerStats& stats) {
  Vitals vitals{viewer_metrics(stats),
                ailment(now, stats),
                {{"viewer_decode_age_seconds", "The age of each segment when it was decoded.", decode_ages_},
                 {"viewer_play_age_seconds", "The age of each segment when it was played.", play_ages_}}};
  played_ = stats.played;
  skipped_ = stats.skipped;
  return vitals;
}

std::optional<std::string> ViewerGauge::ailment(Instant now, const ViewerStats& stats) const {
  const std::uint64_t played = stats.played - played_;
  if (played > 0) return unless(stats.skipped - skipped_ < played, "most of the video comes too late");
  if (now < told_to_retry_ + retry_.after + 1s) return retry_.reason;
  return stats.neighbors == 0 ? "no neighbors" : "no video";
}

Result<> run_gauged_viewer(ViewerOptions options, ViewerConfig config, const Report& report) {
  ViewerGauge gauge;
  options.on_event = [&, also = options.on_event](const ViewerEvent& event) {
    gauge.note(host_now(), event);
    if (also) also(event);
  };
  options.on_stats = [&, also = options.on_stats](const ViewerStats& stats) {
    report(gauge.vitals(host_now(), stats));
    if (also) also(stats);
  };
  return run_viewer(options, std::move(config));
}

Vitals OriginGauge::vitals(Instant now, const OriginStats& stats) {
  disk_.refresh();
  if (standby_) copies_.note(now, standby_->copied.bytes, standby_->copied.born);
  const auto lasts = disk_lasts(now);
  const InputFormat format = input_.format(now);
  Vitals vitals{
      {sent(stats.bytes_sent),
       dropped(stats.dropped),
       neighbors(stats.neighbors),
       uplink(uplink_),
       delay(delay_),
       {"origin_published_segments_total", "Segments stored and published.", stats.published},
       {"origin_sent_packets_total", "Coded packets sent.", stats.coded_sent},
       {"origin_silent_trackers", "Trackers that do not answer.", stats.silent_trackers.size()},
       {"origin_acting", "1 if this origin publishes, 0 if it stands by.", !standby_ || standby_->acting},
       {"origin_term", "The latest term. It rises with every election.", standby_ ? standby_->term : 0},
       {"failover_missing", "1 if there should be a standby, and none could take over.",
        standby_ && standby_->no_failover},
       {"input_bytes_per_second", "The rate of the input.", input_.rate(now)},
       {"input_keyframe_interval_seconds", "The longest recent time between keyframes.",
        input_.keyframe_interval(now)},
       {"input_audio_tracks", "Audio tracks that the input declares.", format.audio_tracks},
       {"input_missing_audio_tracks", "Those of them on which nothing has come for 2 s.",
        format.missing_audio.size()},
       {"disk_time_left_seconds", "Until the archive fills its disk; infinite if it will not.",
        lasts ? to_seconds(*lasts) : std::numeric_limits<double>::infinity()}},
      ailment(now, stats)};
  if (const auto free = disk_.free_bytes())
    vitals.metrics.emplace_back("disk_free_bytes", "Room on the archive's disk.", *free);
  if (standby_) {
    vitals.metrics.emplace_back("origin_one_disk", "1 if what it publishes, or some input, is on one disk.",
                                standby_->one_disk || standby_->input_on_one_disk);
  }
  return vitals;
}

std::optional<Holdup> OriginGauge::holdup(Instant now) const {
  if (wait_.storing >= kSlowestCommit) {
    return Holdup{"Disk too slow",
                  fmt::format("The disk takes {:.1f} s for a write, and nothing is sent before it is stored. "
                              "Stop whatever else uses it, or give --data a faster one.",
                              to_seconds(wait_.storing))};
  }
  if (wait_.waits_for_number)
    return Holdup{"Waiting for a number",
                  "Video comes in, but nothing is being published: it waits for a safe segment number. The "
                  "log says why."};
  if (!input_.lacks_pictures(now)) return wait_.flaw;
  return Holdup{"No picture",
                "The input goes on, but its picture has stopped. Check the encoder's video source.", true};
}

std::optional<std::string> OriginGauge::ailment(Instant now, const OriginStats& stats) const {
  if (standby_ && !standby_->acting) {
    if (standby_->no_fit_server) return standby_->no_fit_server;
    if (standby_->no_failover) return "there is no failover: " + *standby_->no_failover;
    if (standby_->not_ready) return standby_->not_ready;
    return unless(standby_->partner_acts, "no origin has been elected");
  }
  if (standby_ && standby_->withheld) return standby_->withheld;
  if (const auto held = holdup(now); held && !held->is_only_possible) return held->text;
  if (!input_.live(now)) return "nothing is being published";
  if (const InputFormat format = input_.format(now); format.lacks_parameter_sets || format.lacks_tables)
    return fmt::format("joiners cannot decode the video: the input lacks {}",
                       format.lacks_tables ? "a PAT and PMT" : "parameter sets in its keyframes");
  if (stats.silent_trackers.size() == trackers_) return "no tracker answers, so nobody can join";
  return unless(!stats.audience || stats.audience->served_share() >= Headcount::kLeastServed,
                "few viewers play on time");
}

}  // namespace mixcast
