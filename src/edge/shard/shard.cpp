#include "edge/shard/shard.h"

namespace mixcast {
namespace {

// Orphans are admitted without room, and members may turn to the edge at any time. From here on, neither gets
// its lanes.
constexpr double kBusyAtLastLane = 0.8;
// The share of the viewers' uplinks that their seats let them give in a thin rung.
constexpr double kReachable = 0.4;
constexpr double kRoomInMesh = 16;
constexpr double kAmpleStreams = 8;

}  // namespace

Shard::Shard(Instant now, const Crypto& crypto, const ShardConfig& config, const Seed& seed)
    : max_viewers_(config.max_viewers),
      in_house_(config.in_house),
      relay_(now, {crypto, config.channel, config.omit_media}, config.uplink, config.max_viewers, seed),
      tracker_(now, crypto,
               {.channel = config.channel,
                .wall_clock = config.wall_clock,
                .max_viewers = config.max_viewers,
                .shard_relay = relay_.id(),
                .in_house = config.in_house,
                .registries = config.trackers},
               seed),
      cpu_(config.usual_cost) {}

void Shard::update(Instant now, const ShardConditions& conditions) {
  tracker_.set_wall_clock(now, conditions.wall_clock);
  if (conditions.event) {
    relay_.set_event(*conditions.event);
    relay_.update_lending(now, conditions.streams, conditions.stream_viewers, tracker_.audience().viewers);
    tracker_.follow(now, *conditions.event);
    steer(now, conditions.event->level);
  }
  if (conditions.drained && leave_at_ == kNever) handle_stop(now);
  tracker_.set_newest(now, conditions.newest);
  tracker_.set_edge_list(conditions.edge_list);
  tracker_.set_in_house(conditions.in_house);
  serves_ = conditions.serves;
  const AudienceSummary audience = tracker_.audience();
  cpu_.update(now, {conditions.busy, 1.0 * relay_.booked_lanes() / wire::kLanes, tracker_.stats().joins,
                    audience.viewers - audience.receiving, conditions.busy_beside});
  relay_.set_takes_receivers(cpu_.room(kBusyAtLastLane) > 0);
  tracker_.set_room(leave_at_ == kNever ? room() : 0, conditions.elsewhere, relay_.lending().is_full());
}

// The origin's level tells which rungs there are. Who may have them depends on this shard's own audience.
void Shard::steer(Instant now, const Level& origins) {
  Level level = origins;
  const Lending& lending = relay_.lending();
  base_ = kWholeStream;
  if (!level.rungs.empty()) {
    const Rate for_joiners = lending.takes_joiners(relay_.loads()) ? relay_.capacity() : Rate{};
    Level affordable = origins;
    for (Rung rung = kTopRung; rung < lending.top_rung(); ++rung)
      affordable.rungs[rung - kTopRung].live = false;
    tracker_.review_grants(now, [&](std::span<tracking::Applicant> applicants) {
      usher_.update(now, {affordable, relay_.loads(), lending.credit(), lending.lent_rung(), for_joiners},
                    applicants);
    });
    // HTTP streams follow joiners down in a crowd. But the top rung is theirs while the edge has it for
    // several, beside all who have no picture yet.
    const AudienceSummary audience = tracker_.audience();
    const double wanted = kAmpleStreams + audience.viewers - audience.receiving;
    const bool is_ample =
        usher_.base() == kTopRung && lending.credit() >= relay_.loads()[kTopRung].stream * wanted;
    base_ = std::max(is_ample ? kTopRung : usher_.entry(), lending.lent_rung());
  }
  for (std::size_t i = 0; i < level.rungs.size(); ++i) {
    Level::Terms& terms = level.rungs[i];
    terms = {.rate = terms.rate,
             .price = kTopRung + i < usher_.base() ? Level::kUnaffordable : Rate{},
             .live = terms.live};
  }
  // A page would step down if its viewer entered below its stream.
  tracker_.set_entry(std::min(base_, usher_.entry()), std::max(usher_.base(), lending.lent_rung()));
  tracker_.set_level(std::move(level), origins.rungs.empty() && relay_.has_one_quality());
}

void Shard::handle_datagram(Instant now, const Datagram& datagram) {
  // The link's trackers answer its claims of seats.
  const bool is_welcome =
      !in_house_ || tracking::is_in_house(serves_, datagram.from) || tracker_.claims_at(datagram.from);
  if (left_ || !is_welcome) return;
  is_tracker_datagram(datagram.bytes) ? tracker_.handle_datagram(now, datagram)
                                      : relay_.handle_datagram(now, datagram);
}

void Shard::handle_wakeup(Instant now) {
  // By then most have a link to their new edge, and the rest are served for as long as can be.
  if (now + tuning::kEvictionGrace >= leave_at_) relay_.retire();
  if (now >= leave_at_ && !std::exchange(left_, true)) relay_.leave();
  tracker_.handle_wakeup(now);
  relay_.handle_wakeup(now);
  if (const auto statement = relay_.poll_statement(now))
    relay_.handle_verdicts(now, statement->rung, tracker_.hear_shard_relay(now, *statement));
}

void Shard::handle_stop(Instant now) {
  leave_at_ = std::min(leave_at_, now + kDrain);
  tracker_.refer_all(now);
}

std::optional<Transmit> Shard::poll_transmit(Instant now, ByteSpan buffer) {
  if (const auto transmit = tracker_.poll_transmit(now, buffer)) {
    relay_.note_overhead(now, transmit->size + transmit->to.header_bytes());
    return transmit;
  }
  const auto transmit = relay_.poll_transmit(now, buffer);
  finished_ = left_ && !transmit;
  return transmit;
}

Instant Shard::next_wakeup() const { return std::min(tracker_.next_wakeup(), relay_.next_wakeup()); }

ShardStats Shard::stats() const {
  return {.audience = tracker_.audience(),
          .experience = tracker_.own_experience(),
          .tracker = tracker_.stats(),
          .room = tracker_.room(),
          .uplink_full = relay_.lending().is_full(),
          .lanes = relay_.booked_lanes(),
          .bytes_sent = relay_.bytes_sent(),
          .committed = relay_.lending().committed(),
          .base = base_,
          .lans = tracker_.own_lans()};
}

// Each joiner may need all its lanes from here. But most can do without, so a full uplink turns nobody away
// while the viewers have places for the lowest rung. It then has little room, so that other edges go first.
int Shard::room() const {
  const AudienceSummary audience = tracker_.audience();
  const Lending& lending = relay_.lending();
  // Viewers find more upload only as it is wanted, and higher rungs hold some that a step down would free.
  const double stream_kbps = relay_.loads()[lending.lowest_rung()].stream.to_kbps();
  const double places =
      std::max(1.0 * tracker_.spare_lanes() / wire::kLanes - cpu_.pending() / 2,
               audience.upload_capacity.to_kbps() * kReachable / stream_kbps - audience.viewers);
  const double by_uplink = std::max(lending.room() - cpu_.pending(), std::min(places, kRoomInMesh));
  const double streams = std::min(cpu_.room_for_joiners(kMostBusy), by_uplink);
  return std::clamp(static_cast<int>(streams), 0, std::max(max_viewers_ - audience.viewers, 0));
}

}  // namespace mixcast
