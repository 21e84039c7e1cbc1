// stand_in_edge LINK CREDENTIAL SHARDS VIEWERS: all that an origin sees of a large, busy edge. Its feeder,
// its coordinator and its signed reports are an edge's own. Only the shards' figures are made up. For each
// piece that it has verified, it prints the rung, the first segment, one past the last, and the time in ms.
#include <fmt/format.h>

#include "edge/credential_text.h"
#include "edge/shard/coordinator.h"
#include "edge/shard/feeder.h"
#include "host/event_link.h"
#include "platform/net/loop.h"
#include "platform/os/stop.h"
#include "protocol/mesh/viewer.h"
#include "viewer/run_viewer.h"

namespace mixcast {
namespace {

// Its viewers are spread evenly over the rungs.
ShardStats shard_with(int viewers, std::size_t rungs, Duration age) {
  ShardStats stats{.audience = {.viewers = viewers,
                                .receiving = viewers,
                                .decode_age_p50 = 600ms,
                                .decode_age_p90 = 900ms,
                                .decode_age_p99 = 1500ms,
                                .upload_capacity = Rate::kbps(3000.0 * viewers),
                                .upload_used = Rate::kbps(1500.0 * viewers),
                                .upload_median = Rate::kbps(1500),
                                .browsers = viewers},
                   .room = 50,
                   .bytes_sent = static_cast<std::uint64_t>(to_seconds(age) * 75'000 * viewers)};
  Headcount& heads = stats.experience.heads;
  heads.playing = viewers;
  heads.on_time_ppm = heads.votes = heads.playing_votes = heads.on_time_votes = viewers * Headcount::kMillion;
  const auto usage_of = [&](std::int64_t count) {
    const std::int64_t ms = count * (age / 1ms);
    return Usage{.played_ms = ms,
                 .minutes = ms / 60'000,
                 .delay_ms_s = 2 * ms,
                 .played_kb = ms / 2,
                 .server_kb = ms / 10,
                 .peer_kb = ms / 2};
  };
  for (std::size_t i = 0; i < rungs; ++i) {
    stats.audience.ladder.rungs.push_back({.viewers = static_cast<int>((viewers + i) / rungs)});
    heads.rungs[kTopRung + i] = stats.audience.ladder.rungs.back().viewers;
    stats.experience.totals.rungs[kTopRung + i] = usage_of(heads.rungs[kTopRung + i]);
  }
  for (std::size_t i = 0; i < heads.devices.size(); ++i) {
    heads.devices[i] = static_cast<std::int64_t>((viewers + i) / heads.devices.size());
    stats.experience.totals.devices[i] = usage_of(heads.devices[i]);
  }
  return stats;
}

Result<> run(const EventLink& link, const EdgeConfig& config, int viewers) {
  ViewerConfig feeder{.channel = link.channel, .trackers = link.resolve_trackers().value()};
  feeder.relay_uplink = config.feeder_uplink();
  feeder.wants_seals = true;
  feeder.all_rungs = true;
  feeder.reports_elsewhere = true;
  Registration registration{real_crypto(), link.channel, config.credential, feeder.trackers, fresh_seed()};
  std::optional<Coordinator> coordinator;
  const Instant began = host_now();
  ViewerOptions options{.listen = any_address_for(feeder.trackers)};
  options.on_verified = [](const HeldSegment& segment) {
    const PieceIndex index = segment.body()->index();
    fmt::print("{} {} {} {}\n", int{segment.body()->rung()}, index.first, index.end(),
               std::chrono::system_clock::now().time_since_epoch() / 1ms);
  };
  options.wrap = [&](Viewer& viewer) {
    coordinator.emplace(began, config, viewer, registration);
    return std::make_unique<Feeder>(viewer, registration, [&](Instant now, bool draining) {
      Coordinator::Survey survey{.wall_clock = wall_clock(), .draining = draining};
      survey.url = fmt::format("https://{}.edges.invalid/", config.credential.certificate.name);
      const std::size_t rungs = viewer.trackers().level().ladder.size();
      for (int i = 0; i < config.shards; ++i)
        survey.shards.push_back({shard_with((viewers + i) / config.shards, rungs, now - began), 0.5, now});
      coordinator->update(now, survey);
    });
  };
  return run_viewer(options, feeder);
}

}  // namespace
}  // namespace mixcast

int main(int count, char** words) {
  using namespace mixcast;
  MIXCAST_CHECK(count == 5);
  handle_signals();
  const EventLink link = EventLink::parse(words[1]).value();
  const EdgeConfig config{.credential = read_credential(link.channel, words[2]).value(),
                          .uplink = Rate::kbps(40e6),
                          .shards = std::stoi(words[3]),
                          .first_port = 7800};
  const Result<> outcome = run(link, config, std::stoi(words[4]));
  if (!outcome) fmt::print(stderr, "{}\n", outcome.error());
  return outcome ? 0 : 1;
}
