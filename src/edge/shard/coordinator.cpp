#include "edge/shard/coordinator.h"

#include "protocol/mesh/viewer.h"

namespace mixcast {
namespace {

// The rest of the uplink is for keyframes, and for viewers who fall back on the edge.
constexpr double kMostOfUplink = 0.85;
// Of what is free. Each joiner also draws a backlog, and then has both the stream and lanes for a while.
constexpr double kJoinersShare = 0.88;
// Whoever has had a picture may come back to the stream while the uplink carries less than this.
constexpr double kMostToResume = 0.95;
// HTTP streams may take this much of it however many loans and repairs there are, so that joiners get a
// picture.
constexpr double kStreamsShare = 0.35;
// A shard that has not answered for so long is overloaded.
constexpr Duration kStale = 1s;
// What CpuBudget takes for one stream.
constexpr double kUsualStreamKbps = 2500;

// In a ladder, the store counts in serials.
SegmentId newest_segment(const Store& store) {
  const HeldSegment* held = store.find(store.holdings().newest);
  return held != nullptr && held->body() ? held->body()->index().end() - 1 : 0;
}

}  // namespace

double EdgeConfig::load_of(Rate sending, double busy) const {
  return std::max(sending.to_kbps() / (uplink.to_kbps() * kMostOfUplink), busy / Shard::kMostBusy);
}

void Coordinator::Meter::note(Duration elapsed, std::uint64_t total) {
  const double kbit = static_cast<double>(total - std::exchange(bytes, total)) / 125;
  kbps += (kbit - kbps * to_seconds(elapsed)) / std::max(to_seconds(elapsed), memory_s);
}

Coordinator::Plan Coordinator::update(Instant now, const Survey& survey) {
  std::uint64_t udp_bytes = feeder_.exchange().counters().bytes_sent;
  lent_.note(now - surveyed_, udp_bytes);
  for (const ShardStatus& shard : survey.shards) udp_bytes += shard.stats.bytes_sent;
  udp_.note(now - surveyed_, udp_bytes);
  hls_.note(now - surveyed_, survey.hls_bytes);
  past_.note(now - surveyed_, survey.past_bytes);
  const double fresh_kbps =
      static_cast<double>(survey.http_bytes - http_.bytes) / 125 / std::max(to_seconds(now - surveyed_), 0.1);
  http_.note(now - std::exchange(surveyed_, now), survey.http_bytes);

  const std::optional<EventState> event = feeder_.trackers().event_state(now);
  const bool lacks_secrets = event && event->beacon.beacon.tickets && !event->secrets;
  write_report(now, survey, !survey.draining && !lacks_secrets);
  write_figures(survey, !survey.draining && !lacks_secrets);
  registration_.set_report(report_);
  registration_.set_figures(figures_);
  registration_.set_lans(lans(survey));

  const double most = config_.uplink.to_kbps() * kMostOfUplink;
  double uncommitted = most;
  for (const ShardStatus& shard : survey.shards) uncommitted -= shard.stats.committed.to_kbps();
  const double beside_udp =
      kJoinersShare *
      std::min(std::max(most - udp_.kbps, config_.uplink.to_kbps() * kStreamsShare), uncommitted);
  const double beside_shards = std::max({http_.kbps, fresh_kbps, survey.http_booked.to_kbps()}) + lent_.kbps;
  Plan plan{.conditions = {.event = event,
                           .wall_clock = survey.wall_clock,
                           .streams = Rate::kbps(beside_shards / config_.shards),
                           .stream_viewers = (survey.http_viewers + hls_streams(event)) / config_.shards,
                           .elsewhere = registration_.neighboring_shards(),
                           .edge_list = registration_.edge_list(),
                           .newest = report_.newest,
                           .in_house = registration_.in_house(now),
                           .serves = report_.serves}};
  const double by_cpu = share_cores(now, survey, plan);
  plan.stream_bandwidth = Rate::kbps(std::min(beside_udp, by_cpu));
  plan.bandwidth_to_resume = Rate::kbps(
      std::min(std::max({config_.uplink.to_kbps() * kMostToResume - udp_.kbps, uncommitted, 0.0}), by_cpu));
  for (std::size_t i = 0; i < report_.rooms.size(); ++i) {
    if (report_.rooms[i] > 0) plan.open_shards.push_back(tracking::shard_at(report_.first_shard, i));
    plan.base = std::max(plan.base, survey.shards[i].stats.base);
  }
  return plan;
}

double Coordinator::share_cores(Instant now, const Survey& survey, Plan& plan) {
  const double serving = survey.http_busy - survey.http_handshaking;
  for (const ShardStatus& shard : survey.shards) {
    if (config_.shares_cores) plan.shard_cpu += shard.cpu / config_.shards;
  }
  // The budget is that of one of the web server's threads.
  const double stream_kbps = kUsualStreamKbps * config_.shards;
  const double booked = survey.http_booked.to_kbps() / stream_kbps;
  web_cpu_.update(now, {.busy = serving,
                        .streams = booked + hls_.kbps / stream_kbps,
                        .busy_beside = not_waited_for(plan.shard_cpu, survey.http_waiting),
                        .worked = http_.kbps / stream_kbps});
  if (config_.shares_cores && survey.http_booked.to_kbps() + http_.kbps > 0)
    plan.conditions.busy_beside = std::max(web_cpu_.claim(), serving) - survey.http_waiting;
  return std::max(booked + web_cpu_.room(Shard::kMostBusy), 0.0) * stream_kbps;
}

std::vector<Subnet> Coordinator::served_networks() const {
  if (!config_.in_house || !config_.serves.empty()) return config_.serves;
  // Until a tracker has told it, that is nobody's. With none, it would pass for a public edge.
  return {Subnet::of_site(registration_.seen_as().value_or(Address::v4(0, 0)))};
}

std::vector<tracking::LanReport> Coordinator::lans(const Survey& survey) const {
  if (config_.in_house) return {};
  std::vector<tracking::LanReport> all;
  for (int index = 0; const ShardStatus& shard : survey.shards) {
    for (tracking::LanReport lan : shard.stats.lans) all.emplace_back(lan).shard = index;
    ++index;
  }
  tracking::keep_largest(all);
  return all;
}

void Coordinator::write_report(Instant now, const Survey& survey, bool can_admit) {
  const std::optional<Address> host = config_.public_host ? config_.public_host : registration_.seen_as();
  report_ = {.first_shard = {host.value_or(Address{}).ip, config_.first_port},
             .url = survey.url,
             .feeder = feeder_.neighbors().self(),
             .newest = std::max(report_.newest, newest_segment(feeder_.store())),
             .audience = {.upload_capacity = config_.uplink * kMostOfUplink},
             .sending = Rate::kbps(udp_.kbps + http_.kbps + past_.kbps),
             .busy = survey.http_busy,
             .serves = served_networks()};
  const double web_cpu = survey.http_busy - survey.http_handshaking - survey.http_waiting;
  for (const ShardStatus& shard : survey.shards) {
    report_.rooms.push_back(host && can_admit && now - shard.time < kStale ? shard.stats.room : 0);
    report_.uplink_full = report_.uplink_full || shard.stats.uplink_full;
    report_.audience = tracking::sum(report_.audience, shard.stats.audience);
    report_.busy = std::max({report_.busy, shard.busy, config_.shares_cores ? shard.cpu + web_cpu : 0});
  }
}

void Coordinator::write_figures(const Survey& survey, bool can_admit) {
  figures_ = {.region = config_.region, .experience = survey.http_experience};
  for (const ShardStatus& shard : survey.shards) figures_.experience += shard.stats.experience;
  figures_.experience.totals.sent_kb =
      static_cast<std::int64_t>((udp_.bytes + http_.bytes + past_.bytes) / 1000);
  figures_.experience.totals.unmeasured_kb += static_cast<std::int64_t>(past_.bytes / 1000);
  figures_.load = load(survey, can_admit);
}

double Coordinator::load(const Survey& survey, bool can_admit) const {
  // An edge at rest still takes the stream, and passes some of it on to other edges.
  if (report_.audience.viewers + figures_.experience.heads.viewers() == 0 && survey.http_booked == Rate{} &&
      past_.kbps < 1)
    return 0;
  const double wanted_kbps =
      udp_.kbps + std::max(http_.kbps, hls_.kbps + survey.http_booked.to_kbps()) + past_.kbps;
  const bool is_full =
      can_admit && (report_.uplink_full || std::ranges::count(report_.rooms, 0) == std::ssize(report_.rooms));
  return std::max({config_.load_of(Rate::kbps(wanted_kbps), report_.busy),
                   1.0 * report_.audience.viewers / config_.shards / config_.viewers_per_shard,
                   is_full ? 1.0 : 0.0});
}

double Coordinator::hls_streams(const std::optional<EventState>& event) const {
  Rate lowest = feeder_.store().stream_rate();
  if (event) {
    for (auto rung = event->level.below(kWholeStream); rung; rung = event->level.below(*rung))
      lowest = event->level[*rung].rate;
  }
  return lowest > Rate{} ? hls_.kbps / lowest.to_kbps() : 0;
}

}  // namespace mixcast
