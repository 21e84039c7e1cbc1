#include "origin/control/stocktaker.h"

#include <cmath>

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

}  // namespace

Stocktaker::Stock Stocktaker::take(Instant now, const OriginStats& stats, const Tracker& own,
                                   int http_viewers) {
  sent_.note(now, stats.bytes_sent);
  // Viewers who joined under another machine's address know only the other trackers.
  AudienceSummary audience = stats.audience.value_or(own.audience());
  audience.http_viewers += http_viewers;
  Stock stock{.has_input = gauge_.input().live(now), .vitals = gauge_.vitals(now, stats)};
  stock.conditions = conditions(now, stats, own, audience);
  if (const auto event = own.event_state(now); event && stock.has_input)
    add_rungs(event->level, stock.conditions);
  stock.sample = sample(audience, stock.conditions);
  // Nobody reports for viewers by HTTP, who play whatever there is.
  if (stock.has_input) stock.sample.playing += audience.http_viewers;
  stock.sample.browsers = own.audience().browsers;
  stock.vitals.add(tracker_vitals(own, audience));
  stock.vitals.add({metrics_of(stock.conditions)});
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
      .burst = gauge_.input().burst(now),
      .uplink = options_.config.uplink,
      .viewers = audience.viewers,
      .counted = audience.receiving + audience.shed,
      .shed = audience.shed,
      .viewers_upload = audience.upload_capacity,
      .rival = stats.rival,
      .uplink_assumed = options_.uplink_assumed,
      .format = gauge_.input().format(now),
      .playing_share = audience.playing_share,
      .on_time_share = audience.on_time_share,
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
  return {.viewers = audience.viewers + audience.http_viewers,
          .playing = std::lround(audience.viewers * audience.playing_share),
          .waiting = audience.shed,
          .relays = audience.relays,
          .decode_p50_ms = audience.decode_age_p50 / 1ms,
          .decode_p99_ms = audience.decode_age_p99 / 1ms,
          .on_time = audience.on_time_share,
          .supply_kbps = kbps(conditions.supply()),
          .need_kbps = kbps(conditions.need()),
          .origin_kbps = kbps(sent_.rate()),
          .stream_kbps = kbps(conditions.stream),
          .disk_free_mb = static_cast<std::int64_t>(gauge_.disk_free() / 1'000'000),
          .disk_lasts_s = conditions.disk_lasts.value_or(-1s) / 1s,
          .net_kbps = kbps(audience.net_rate)};
}

}  // namespace mixcast
