#include "origin/control/stocktaker.h"

#include "host/metrics/resting.h"
#include "platform/net/route.h"

namespace mixcast {
namespace {

using DoorState = Conditions::Door::State;

// Two heartbeats of a lone viewer, and some more.
constexpr Duration kLongestSilence = 5s;

std::int64_t kbps(Rate rate) { return rate.bits_per_second / 1000; }

std::vector<Metric> metrics_of(const Conditions& now) {
  return {
      resting(false),
      {"upload_supply_bytes_per_second",
       "What the origin, relays and viewers could send. At most 8 of one address count.", now.supply()},
      {"upload_need_bytes_per_second", "What the audience needs, with slack. At most 8 of one address count.",
       now.need()},
      {"upload_shortfall_bytes_per_second", "The relays that would let in all who wait.", now.shortfall()},
      {"reached_from_outside", "1 if viewers have come in from outside, and not fallen silent.",
       now.door.state == DoorState::kReached},
      {"full_regions", "Regions whose edges are nearly full. Edges without a region make one.",
       full_regions(now).size()},
      {"missing_relays", "Relays that were named with --relay, and are not there.",
       now.missing_relays.size()}};
}

void add_rungs(const Level& level, Conditions& conditions) {
  for (std::size_t i = 0; i < level.ladder.size(); ++i) {
    if (is_audio(level.ladder[i])) continue;
    if (level.rungs[i].live)
      conditions.rungs.push_back(level.rungs[i].rate);
    else
      conditions.closed_rungs.push_back(level.ladder[i].name);
  }
}

std::vector<Conditions::Edge> serving_edges(const Distribution& distribution) {
  std::vector<Conditions::Edge> edges;
  for (const tracking::EdgeReport& edge : distribution.edges) {
    const tracking::Figures figures = distribution.figures_of(edge.certificate.name);
    if (!edge.rooms.empty() && edge.serves.empty()) edges.push_back({figures.region, figures.load});
  }
  return edges;
}

}  // namespace

void Stocktaker::tell_tracker(Instant now, Tracker& own, const WatchPage& page) {
  const http::Load web = page.load();
  const std::uint64_t bytes = mesh_bytes_ + web.bytes_sent + web.bulk_bytes;
  sent_.note(now, bytes);
  ++site_.serial;
  site_.experience = page.stream_stats().experience;
  site_.experience.totals.sent_kb = static_cast<std::int64_t>(bytes / 1000);
  site_.experience.totals.unmeasured_kb += static_cast<std::int64_t>(web.bulk_bytes / 1000);
  own.set_site_figures(now, site_);
}

Stocktaker::Stock Stocktaker::take(Instant now, const OriginStats& stats, Tracker& own,
                                   const WatchPage& page) {
  mesh_sent_.note(now, mesh_bytes_ = stats.bytes_sent);
  tell_tracker(now, own, page);
  // Viewers who joined under another machine's address know only the other trackers.
  const AudienceSummary audience = stats.audience.value_or(own.audience());
  std::vector<tracking::NamedFigures> figures = own.figures();
  pulse_.note(now, figures, audience.everyone - own.headcount().viewers());
  Stock stock{.has_input = gauge_.input().live(now),
              .mesh_rate = mesh_sent_.rate(),
              .vitals = gauge_.vitals(now, stats)};
  stock.conditions = conditions(now, stats, own, audience);
  const auto event = own.event_state(now);
  if (event && stock.has_input) add_rungs(event->level, stock.conditions);
  stock.sample = sample(audience, stock.conditions);
  stock.distribution = {.level = event ? event->level : Level{},
                        .meshes = audience,
                        .heads = pulse_.heads(),
                        .edges = own.edges().reports(),
                        .figures = std::move(figures),
                        .from_origin = sent_.rate(),
                        .unmeasured = pulse_.unmeasured_rate(),
                        .input = stock.conditions.stream};
  stock.conditions.edges = serving_edges(stock.distribution);
  stock.vitals.add(tracker_vitals(own, audience, pulse_));
  stock.vitals.add({metrics_of(stock.conditions)});
  stock.vitals.add({stock.distribution.metrics()});
  return stock;
}

Conditions Stocktaker::conditions(Instant now, const OriginStats& stats, const Tracker& own,
                                  const AudienceSummary& audience) const {
  std::vector<Address> missing_relays = options_.config.relays;
  std::erase_if(missing_relays, [&](const Address& relay) { return own.has_relay_at(relay); });
  std::vector<Address> silent_trackers = stats.silent_trackers;
  for (const Address& partner : options_.origin.standby.partners) std::erase(silent_trackers, partner);
  return {
      .stream = gauge_.input().rate(now),
      .keyframe_interval = gauge_.input().keyframe_interval(now),
      .burst = options_.sources.front().kind == "carry" ? Duration{} : gauge_.input().burst(now),
      .uplink = options_.config.uplink,
      .viewers = audience.viewers,
      .counted = audience.receiving + audience.shed,
      .shed = audience.shed,
      .viewers_upload = audience.upload_capacity,
      .rival = stats.rival,
      .uplink_assumed = options_.uplink_assumed,
      .format = gauge_.input().format(now),
      .heads = pulse_.heads(),
      .origin_has_neighbors = stats.neighbors > 0,
      .door = door(now, own),
      .silent_trackers = silent_trackers,
      .missing_relays = missing_relays,
      .data = options_.origin.data.string(),
      .disk_lasts = gauge_.disk_lasts(now),
      .certificate_expired = options_.page.web.certificate && options_.page.web.certificate->has_expired(),
      .standby = standby_,
      .holdup = gauge_.holdup(now),
      .ladder_refusal = gauge_.ladder_refusal()};
}

Conditions::Door Stocktaker::door(Instant now, const Tracker& own) const {
  if (identity_.address.is_loopback()) return {};
  const std::optional<Visit> last = own.stats().last_from_outside;
  // A tab that is closed, or a phone that is locked, often says no goodbye.
  const bool left =
      last && (last->goodbye || (last->browser && last->viewers < Conditions::Door::kTooManyToVanish));
  const bool silent = last && !left && now - last->time > kLongestSilence;
  return {.state = own_addresses().empty() ? DoorState::kNoNetwork
                   : !last                 ? DoorState::kNeverReached
                   : silent                ? DoorState::kFallenSilent
                                           : DoorState::kReached,
          .name = identity_.link.trackers.front(),
          .port = options_.origin.listen.port,
          .last_viewers = last ? last->viewers : own.audience().viewers - own.stats().browsers_elsewhere,
          .mapping = identity_.mapping.story()};
}

Sample Stocktaker::sample(const AudienceSummary& audience, const Conditions& conditions) const {
  const Headcount& heads = pulse_.heads();
  return {.viewers = heads.viewers(),
          .playing = heads.playing,
          .stalled = heads.stalled,
          .waiting = audience.shed,
          .relays = audience.relays,
          .browsers = heads.browsers(),
          .decode_p50_ms = audience.decode_age_p50 / 1ms,
          .decode_p99_ms = audience.decode_age_p99 / 1ms,
          .on_time = heads.on_time_share(),
          .supply_kbps = kbps(conditions.supply()),
          .need_kbps = kbps(conditions.need()),
          .origin_kbps = kbps(sent_.rate()),
          .stream_kbps = kbps(conditions.stream),
          .disk_free_mb = static_cast<std::int64_t>(gauge_.disk_free() / 1'000'000),
          .disk_lasts_s = conditions.disk_lasts.value_or(-1s) / 1s,
          .net_kbps = kbps(audience.net_rate)};
}

}  // namespace mixcast
