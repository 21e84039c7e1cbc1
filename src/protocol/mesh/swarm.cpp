#include "protocol/mesh/swarm.h"

#include "protocol/mesh/demand/outlook.h"
#include "protocol/mesh/neighbors/poll.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxSamples = 256;
// An early repair cannot wait for the tick. Datagrams come about this often, so it takes no timer.
constexpr Duration kEarlyPlan = 5ms;
constexpr Duration kClockSlack = 500ms;
// After an outage, every tree grows again from its root. Until it has, all places look sold out.
constexpr Duration kRegrowth = 3s;
// Of a birth that is worked out from a neighbor's advert.
constexpr Duration kBirthDoubt = 200ms;
// Beyond a lane's usual age. To bridge every lane that merely comes last would make many packets dependent.
constexpr Duration kBridgeAfter = 50ms;
// With slack, there is time for a lost packet to be replaced first.
constexpr int kBridgeSlackPercent = 6;
constexpr Duration kBan = 24h;
// Silence, unlike poison, can have an honest cause.
constexpr Duration kShun = 2min;

ExchangeConfig with_orders(ExchangeConfig config, decltype(ExchangeConfig::add_orders) add_orders) {
  config.add_orders = std::move(add_orders);
  return config;
}

// The media that a simulation leaves out.
std::size_t omitted_bytes(const Channel& channel, const wire::Packet& packet) {
  const auto* coded = packet.messages.empty() ? nullptr : std::get_if<wire::Coded>(&packet.messages.back());
  if (!channel.omit_media || coded == nullptr) return 0;
  return shape_of(coded->header).block_bytes - channel.stored_shape(coded->header).block_bytes;
}

}  // namespace

Swarm::Swarm(Host& host, Player& player, Rung rung)
    : host_(host),
      player_(player),
      trackers_(host.trackers),
      neighbors_(host.table, rung),
      store_(host.stores[rung]),
      policy_(host.exchange.known_uplink.has_value()),
      exchange_(host.channel.crypto, neighbors_, store_, policy_,
                with_orders(host.exchange, [this](auto&&... arguments) { add_orders(arguments...); }),
                host.seed),
      assembler_(host.channel.in(rung), store_),
      admission_(host.random),
      lanes_(neighbors_, store_, exchange_, policy_, host.random),
      fetcher_(neighbors_, store_, exchange_.solver(), lanes_, assembler_),
      scout_(neighbors_, store_, exchange_, policy_, lanes_, trackers_, host.random),
      succession_(neighbors_, store_, exchange_.supplier(), policy_, lanes_, trackers_) {}

std::optional<DownlinkGauge::Arrival> Swarm::handle_datagram(Instant now, const Datagram& datagram) {
  wire::Packet packet;
  std::optional<Duration> queued;
  if (const Neighbor* from = exchange_.receive(now, datagram, packet)) {
    queued = from->path.liveness().queued();
    player_.note_datagram(datagram.arrived, *from);
    for (const wire::Message& message : packet.messages) handle_message(now, *from, message);
  }
  for (const PeerId culprit : assembler_.take_convicted()) ban(now, culprit);
  schedule_due_ = schedule_due_ || (store_.headroom().hedging && now - scheduled_ > kEarlyPlan);
  if (!queued || rung() == kWholeStream) return std::nullopt;
  const std::size_t bytes =
      datagram.from.header_bytes() + datagram.bytes.size() + omitted_bytes(host_.channel.in(rung()), packet);
  return DownlinkGauge::Arrival{datagram.arrived, bytes, *queued, neighbors_.inbound_loss()};
}

void Swarm::handle_whole(Instant now, Body body) {
  const auto clock = trackers_.event_time(now);
  if (!clock || *clock - body.born() > kMaxDelay) return;
  const Instant born = now - (*clock - body.born());
  const auto outcome = assembler_.take_whole(now, std::move(body), born);
  if (outcome.start_over) lanes_.start_over(now);
  if (!outcome.verified) return;
  fetcher_.note_verified(now, *outcome.segment);
  exchange_.release(now, *outcome.segment);
  handle_verified(now, *outcome.segment, {});
}

void Swarm::handle_verified(Instant now, const HeldSegment& segment, const wire::Coded& last) {
  // The neighbor that told us of the edge may have lied.
  const SegmentId id = segment.header().id;
  if (live_edge_ == 0 || id + store_.segments_in(kMaxDelay) < live_edge_) live_edge_ = id;
  const Duration flight = last.lane ? lanes_[*last.lane].usual_age() : store_.decode_age();
  player_.note_verified(now, *this, segment, {id, flight, last.holdup, now - segment.born(), rung(), id});
}

void Swarm::handle_message(Instant now, const Neighbor& from, const wire::Message& message) {
  if (const auto* packet = std::get_if<wire::Coded>(&message)) {
    handle_coded(now, from, *packet);
  } else if (const auto* status = std::get_if<wire::Status>(&message)) {
    handle_status(now, from, *status);
  } else if (const auto* refusal = std::get_if<wire::RepairRefusal>(&message)) {
    fetcher_.handle_refusal(now, from, refusal->segment);
    schedule_due_ = true;
  } else if (const auto* lead = std::get_if<wire::Lead>(&message)) {
    host_.introducers.note(lead->contact, neighbors_.contact(from).address);
    scout_.handle_lead(now, from, *lead);
  } else if (const auto* standby = std::get_if<wire::Standby>(&message)) {
    host_.introducers.note(standby->contact, neighbors_.contact(from).address);
    succession_.handle_standby(now, from, *standby);
  }
}

void Swarm::handle_coded(Instant now, const Neighbor& from, const wire::Coded& packet) {
  ++host_.stats.coded_received;
  ++host_.stats.coded_redundant;
  if (!packet.lane) ++host_.stats.coded_repairs;
  (trackers_.is_server(from.peer) ? host_.stats.server_bytes : host_.stats.peer_bytes) += packet.row.size();
  const bool ordered =
      packet.lane ? lanes_[*packet.lane].expects(now, from.id) : fetcher_.ordered(packet.header.id, from.id);
  const auto born = birth_of(now, packet.header);
  if (!ordered || !born || (only_relays_ && packet.seal.empty()))
    return intake_.note(neighbors_, from, packet, false);

  const auto outcome = assembler_.take(
      now, packet, {*born, from.peer, from.peer == trackers_.beacon()->origin, trackers_.event_time(*born)});
  intake_.note(neighbors_, from, packet, outcome.useful);
  if (outcome.start_over) lanes_.start_over(now);
  if (outcome.segment == nullptr) return;

  HeldSegment& segment = *outcome.segment;
  if (outcome.useful) --host_.stats.coded_redundant;
  if (outcome.useful && from.is_mate && !trackers_.is_server(from.peer))
    host_.stats.lan_bytes += packet.header.size / segment.blocks();
  neighbors_.note_delivery(from);
  if (outcome.first && packet.header.id >= player_.live_edge(*this)) lanes_.note_segment(segment);
  if (packet.lane) lanes_.note_packet(now, from.id, *packet.lane, segment);
  fetcher_.note_packet(now, from.id, packet, outcome);
  if (outcome.verified) complete_seals(segment);
  exchange_.release(now, segment);
  if (outcome.verified) handle_verified(now, segment, packet);
  schedule_due_ = schedule_due_ || !packet.lane || outcome.purged || (!segment.body() && !outcome.useful);
}

void Swarm::handle_status(Instant now, const Neighbor& from, const wire::Status& status) {
  if (status.alarm > assembler_.alarm().left(now)) assembler_.hear_alarm(now, polled_alarm(neighbors_.all()));
  if (!trackers_.beacon()) return;
  lanes_.handle_status(now, from, status, trackers_.beacon()->origin);
  if (!status.grants.empty() || from.has_stream())
    store_.hear_pace(status.offer.stream_rate, status.offer.interval);
  if (live_edge_ == 0 && from.has_stream()) {
    live_edge_ = from.holdings.newest + 1;
    edge_born_ = now - from.offer.decode_age - from.path.one_way() - from.path.liveness().queued();
    keyframe_lead_ = from.holdings.since_keyframe != UINT8_MAX ? from.holdings.since_keyframe + 1 : 0;
  }
  player_.note_holdings(now, *this, from);
  fetcher_.note_holdings(now, from, situation(now));
  schedule_due_ = schedule_due_ || lanes_.any_urgent(now) || player_.wants_backlog(*this);
}

void Swarm::add_orders(Instant now, NeighborId to, wire::Status& status) const {
  lanes_.add_orders(to, status);
  status.offer.captive = captive();
  status.offer.isolated = scout_.isolated();
  status.offer.plays = player_.playback().playing();
  status.offer.full = neighbors_.full();
  status.offer.peak_age = player_.playback().jitter_buffer().expected_peak();
  status.alarm = assembler_.alarm().left(now);
}

void Swarm::ban(Instant now, PeerId culprit) {
  ++host_.stats.banned;
  exchange_.note_cheat(now);
  const Neighbor* neighbor = neighbors_.find(culprit);
  if (neighbor != nullptr && host_.stats.convicts.size() < kMaxSamples)
    host_.stats.convicts.push_back(neighbors_.contact(*neighbor).address);
  neighbors_.avoid(now, culprit, kBan);
}

void Swarm::shun_liars(Instant now) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const Neighbor* liar = lanes_[lane].liar(neighbors_, store_);
    if (liar == nullptr || liar->peer == trackers_.beacon()->origin) continue;
    neighbors_.avoid(now, liar->peer, kShun);
    exchange_.note_cheat(now);
  }
}

void Swarm::tick(Instant now) {
  if (policy_.retired()) return hand_over(now);
  store_.drop_expired(now);
  store_.set_lean(lanes_.lean());
  neighbors_.set_place(trackers_.place());
  exchange_.tick(now);
  assembler_.tick(now);
  shun_liars(now);
  const Situation situation = this->situation(now);
  only_relays_ = situation.only_relays;
  neighbors_.lan().set_streamed(situation.shares_line);
  lanes_.tick(now, situation);
  if ((neighbors_.slack() > 0ms || store_.headroom().hedging) && !situation.wary) bridge_late_lanes(now);
  if (situation.playing && neighbors_.full()) lanes_.make_room(now, fetcher_.arrears(now, situation));
  schedule(now, situation);
  scout_.tick(now, situation);
  succession_.tick(now);
}

// A late lane would be late for all below us too, and each of them would repair it.
void Swarm::bridge_late_lanes(Instant now) {
  const wire::LaneSet relayed = relayed_lanes();
  if (relayed == 0) return;
  const Duration patience = kBridgeAfter + neighbors_.slack() * kBridgeSlackPercent / 100;
  for (const auto& [id, segment] :
       store_.from(store_.holdings().newest - store_.segments_in(tuning::kLiveAge))) {
    if (segment->body()) continue;
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
      const bool late = now - segment->born() > lanes_[lane].usual_age() + patience;
      if (late && wire::contains(relayed, lane)) segment->bridge(lane);
    }
    exchange_.release(now, *segment);
  }
}

void Swarm::hand_over(Instant now) {
  exchange_.tick(now);
  lanes_.tick(now, situation(now));
  succession_.tick(now);
}

// A captive viewer is not shed: its lanes are sold out long before the mesh is short of upload.
void Swarm::admit(Instant now, bool carried, bool may_wait) {
  const bool judged = admission_.waits() ? exchange_.stream_in_reach(now) : exchange_.stream_moves(now);
  if (player_.playback().playing() && (!judged || exchange_.stream_stands(now))) regrown_ = now + kRegrowth;
  const bool heard = judged && now - neighbors_.heard() < tuning::kStatusPeriod && !policy_.is_relay();
  const bool sheds = heard && ((may_wait && !captive() && now >= regrown_) || admission_.waits());
  const bool steps = heard && rung() != kWholeStream && now >= regrown_;
  const auto outlook = sheds || steps
                           ? outlook_of(now, neighbors_, store_, exchange_.supplier(), lanes_, carried)
                           : Admission::Outlook{};
  lacking_ = steps && outlook.sold_out;
  sheds ? admission_.update(now, outlook) : admission_.excuse(!judged);
  if (admission_.waits()) fetcher_.clear();
}

SegmentId Swarm::first_born_since(Instant time) const {
  if (live_edge_ == 0) return wire::kNoEnd;
  auto held = store_.from(live_edge_);
  // A number far beyond the last that is verified may be made up.
  const SegmentId newest = std::max(store_.holdings().newest, live_edge_) + store_.segments_in(2 * kMaxDelay);
  while (!held.empty() && (held.back().id > newest || held.back().segment->born() >= time))
    held = held.first(held.size() - 1);
  return held.empty() ? live_edge_ : held.back().id + 1;
}

SegmentId Swarm::first_keyframe(Instant born) const {
  if (live_edge_ == 0) return wire::kNoEnd;
  const Instant advertised = advertised_keyframe();
  if (born == kNever || (keyframe_lead_ > 0 && std::chrono::abs(advertised - born) < 2 * kBirthDoubt))
    return live_edge_ - keyframe_lead_;
  return live_edge_ - store_.segments_in(std::max<Duration>(edge_born_ - born + kBirthDoubt, 0ms));
}

Instant Swarm::last_keyframe() const {
  Instant born = keyframe_lead_ > 0 ? advertised_keyframe() - kBirthDoubt : kLongAgo;
  for (const Store::Entry& each : store_.from(0)) {
    if (each.segment->header().keyframe) born = std::max(born, each.segment->born());
  }
  return born;
}

Instant Swarm::advertised_keyframe() const { return edge_born_ - (keyframe_lead_ - 1) * store_.interval(); }

wire::LaneSet Swarm::relayed_lanes() const {
  wire::LaneSet lanes = 0;
  for (const Neighbor* neighbor : neighbors_.all()) lanes |= exchange_.supplier().lanes_of(*neighbor);
  return lanes;
}

// A carrier of one lane takes only sealed rows, so whoever supplies it makes those anew that were lost on the
// way.
void Swarm::complete_seals(HeldSegment& segment) const {
  for (wire::Lane lane = 0; lane < wire::kLanes && rung() != kWholeStream; ++lane) {
    if (exchange_.supplier().wanted_sealed(lane)) segment.complete_seals(host_.channel.in(rung()), lane);
  }
}

void Swarm::forget_segments(Instant now) {
  store_.forget_holdings();
  store_.drop_born_before(now - tuning::kLease);
}

void Swarm::schedule(Instant now, const Situation& situation) {
  schedule_due_ = false;
  scheduled_ = now;
  if (!trackers_.beacon() || !exchange_.passes().ready() || policy_.retired()) return;
  const Duration began = host_.stopwatch != nullptr ? host_.stopwatch() : 0ms;
  const bool moved_lanes = lanes_.plan(now, situation);
  const bool repaired = !admission_.waits() && fetcher_.plan(now, situation);
  if ((moved_lanes || repaired) && host_.stopwatch != nullptr &&
      host_.stats.schedule_times.size() < kMaxSamples) {
    host_.stats.schedule_times.push_back(host_.stopwatch() - began);
  }
}

void Swarm::describe(ViewerStats& stats) const {
  stats.poisoned += assembler_.poisoned();
  stats.waiting = admission_.waits();
  stats.home_lane = lanes_.home();
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const auto& current = lanes_[lane].current();
    const Neighbor* supplier = current ? neighbors_.find(current->supplier) : nullptr;
    LaneStats& out = stats.lanes.emplace_back(LaneStats{.receivers = exchange_.supplier().receivers(lane)});
    if (supplier == nullptr) continue;
    out.supplier = neighbors_.contact(*supplier).address;
    out.hops = static_cast<int>(current->path.size()) + 1;
    out.age = lanes_[lane].usual_age();
  }
}

void Swarm::trace(Instant now, std::string_view part) {
  intake_.trace(rung(), part);
  const auto count = [&](auto counts) { return std::ranges::count_if(neighbors_.all(), counts); };
  MIXCAST_TRACE(
      "swarm.places", {"rung", rung()}, {"part", part}, {"uplink_kbps", exchange_.uplink().capacity()},
      {"booked", exchange_.supplier().booked()}, {"free", exchange_.supplier().free_places()},
      {"children", count([](const Neighbor* each) { return each->served_lanes != 0; })},
      {"parents", count([](const Neighbor* each) { return each->supplies(); })},
      {"seats", count([&](const Neighbor* each) { return neighbors_.seats().held_by(now, each->id); })},
      {"links", neighbors_.size()}, {"decode_age_ms", store_.decode_age()});
}

Situation Swarm::situation(Instant now) const {
  Situation situation = player_.situation(now, *this);
  situation.wary =
      situation.only_relays || assembler_.alarm().on(now) || !exchange_.mixes() || host_.wants_seals;
  situation.duty = succession_.duty(now);
  situation.bids_as_leaf = neighbors_.lan().bids_as_leaf();
  situation.captive = captive();
  situation.admission = admission_.state();
  return situation;
}

// None if no segment that is still of use can have such a header.
std::optional<Instant> Swarm::birth_of(Instant now, const wire::SegmentHeader& header) const {
  const auto clock = trackers_.event_time(now);
  if (!clock || store_.has_expired(header.id)) return std::nullopt;
  const std::int64_t clock_ms = clock->time_since_epoch() / 1ms;
  const Duration age = static_cast<std::int16_t>(clock_ms - header.born_ms) * 1ms;
  const Duration live =
      std::max(player_.playback().deadline(), player_.playback().playing() ? 0ms : Playback::kLongestWait);
  const Duration oldest = header.id < player_.live_edge(*this) ? kMaxDelay : live;
  // If our clock is slow, segments seem to come from the future, and their births set it right.
  const Duration slack = kClockSlack + std::min(trackers_.clock_doubt(now), kMaxDelay);
  if (age < -slack || age > oldest + tuning::kOverdue) return std::nullopt;
  return now - age;
}

}  // namespace mixcast
